package muster.lab.demo;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import muster.cli.Commands;
import muster.cli.Main;
import muster.cli.cluster.ClusterFolder;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.client.read.ApiAccess;
import muster.io.json.CanonicalJson;
import muster.proof.crypto.Hash;
import muster.proof.roster.Quorum;

/** Tells the demo's story by running the real commands, and stops if one does not do as told. */
final class Story {
  /** Units u0 and u1 belong to the story, which drives them by {@code append}. */
  static final int UNITS = 2;

  private static final String PATIENCE = "60s";
  private static final Duration LABEL_WAIT = Duration.ofSeconds(60);

  private final DemoCluster cluster;
  private final ClusterFolder folder;
  private final Quorum quorum;
  private final Output output;
  private final int far;

  private record Said(String says) {}

  private record Ran(String command, int exitCode, List<String> printed) {}

  Story(DemoCluster cluster, Quorum quorum, Output output) {
    this.cluster = cluster;
    this.folder = cluster.folder();
    this.quorum = quorum;
    this.output = output;
    this.far = quorum.hubs().getLast();
  }

  void tell() throws IOException, InterruptedException {
    saveProveAndCheck();
    cutOff();
    heal();
    photo();
    seal();
    mirror();
    pouch();
  }

  void say(String text) {
    output.result(new Said(text), "\n" + text);
    output.out().flush();
  }

  private void saveProveAndCheck() throws IOException {
    Path proof = folder.path().resolve("r12.proof");
    say(
        "1. SAVED. A unit reports road R12 open, and checks receipts from "
            + quorum.receipts()
            + " hubs itself.");
    show(Exit.DONE, "append", folder.unit(0), road("open"), "--wait", PATIENCE);
    say(
        "2. PROVED. Hub h"
            + far
            + " answers, and proves from its own copy that no unit's record is missing.");
    show(Exit.DONE, ask("road", "R12", "--fresh", PATIENCE, "-o", proof));
    say(
        "3. CHECKED FROM OUTSIDE. Knowing only the cluster id, a checker recomputes the root and"
            + " the answer.");
    show(
        Exit.DONE,
        "verify",
        proof,
        "--trust",
        folder.trust(),
        "--audit",
        folder.hub(far),
        "--full");
  }

  private void cutOff() throws IOException, InterruptedException {
    say(
        "4. CUT OFF. Hub h"
            + far
            + " loses its links. The bridge on R12 falls, and the other hubs save that.");
    cluster.setCut(far, true);
    show(Exit.DONE, "append", folder.unit(0), road("closed"), "--wait", PATIENCE, "--via", "h0");
    say("Hub h" + far + " still takes writes, but nothing that it holds alone is called saved.");
    Path water =
        file(
            "water.jsonl",
            "{\"kind\": \"supply\", \"key\": \"depot-9/water\", \"op\": \"add\", \"value\": 500}");
    show(Exit.NOT_YET, "append", folder.unit(1), water, "--via", "h" + far, "--wait", "3s");
    say(
        "It still has R12 open. Once its evidence is "
            + DemoCluster.MAX_AGE.toSeconds()
            + " s old, it no longer calls its copy complete.");
    awaitProvisional();
    show(Exit.NOT_YET, ask("road", "R12"));
  }

  private void heal() throws IOException {
    say(
        "5. HEALED. The links return. Hub h"
            + far
            + " catches up by itself, and the waiting record is saved.");
    cluster.setCut(far, false);
    show(Exit.DONE, ask("road", "R12", "--fresh", PATIENCE));
    show(Exit.DONE, "flush", folder.unit(1), "--wait", PATIENCE);
  }

  private void photo() throws IOException {
    byte[] picture = BridgePicture.png();
    Path photo = Files.write(folder.path().resolve("bridge.png"), picture);
    Path report =
        file(
            "bridge.jsonl",
            "{\"kind\": \"road-report\", \"key\": \"R12\", \"op\": \"log\", \"value\": \"bridge down\", \"attach\": [%s]}"
                .formatted(CanonicalJson.string(photo.toAbsolutePath().toString())));
    say("6. A PHOTO. It travels behind the records, and each hub keeps only a share of it.");
    show(Exit.DONE, "append", folder.unit(0), report, "--wait", PATIENCE);
    show(Exit.DONE, "query", folder.hub(far), "--kind", "road-report", "--fresh", PATIENCE);
    show(
        Exit.DONE,
        "fetch",
        folder.hub(far),
        Hash.of(picture).hex(),
        "-o",
        folder.path().resolve("fetched.png"));
    say("See it at " + ApiAccess.read(folder.hub(far)).consoleLink() + "&kind=road-report&key=R12");
  }

  private void seal() throws IOException {
    Path report =
        file(
            "casualty.jsonl",
            "{\"kind\": \"casualty\", \"key\": \"C-17\", \"op\": \"set\", \"value\": {\"name\": \"A NAME\"}}");
    say(
        "7. SEALED. A unit encrypts a casualty's name. Hubs save and prove it, and only a reader's key opens it.");
    show(Exit.DONE, "append", folder.unit(0), report, "--wait", PATIENCE);
    show(Exit.DONE, ask("casualty", "C-17", "--fresh", PATIENCE));
    show(Exit.DONE, ask("casualty", "C-17", "--fresh", PATIENCE, "--reader", folder.reader()));
  }

  private void mirror() throws IOException {
    Path depot = folder.unit(1);
    Path proof = folder.path().resolve("mirrored.proof");
    say(
        "8. A MIRROR. Depot u1 keeps the roads' answers, signed by hubs. Then its district is cut off.");
    Path token = folder.path().resolve("depot.json");
    show(Exit.DONE, "token", "add", folder.authority(), "--name=depot", "--kind=road", "-o", token);
    show(Exit.DONE, "mirror", depot, "--hub", token, "--scope", "road");
    cluster.setCut(far, true);
    show(Exit.NOT_YET, "append", depot, road("passable"), "--via", "h" + far, "--wait", "1s");
    say(
        "It reads R12 from its own disk, with its later report beside it. An outsider can check that.");
    show(Exit.NOT_YET, "query", depot, "--kind", "road", "--key", "R12", "-o", proof);
    show(Exit.DONE, "verify", proof, "--trust", folder.trust());
  }

  /** The depot's hub is still cut off. */
  private void pouch() throws IOException {
    Path stick = folder.path().resolve("stick");
    Path driver = folder.path().resolve("driver.json");
    say(
        "9. A POUCH. A driver takes the depot's report to another hub on a stick, and can read none of it.");
    show(
        Exit.DONE,
        "token",
        "add",
        folder.authority(),
        "--name=driver",
        "--role=courier",
        "--home=h0",
        "-o",
        driver);
    show(Exit.DONE, "pouch", "put", folder.unit(1), stick);
    show(Exit.DONE, "pouch", "deliver", stick, "--hub", driver);
    say(
        "Back at the depot, the unit checks the receipts itself. Its new mirror has both teams' reports.");
    show(Exit.DONE, "pouch", "take", folder.unit(1), stick);
    show(Exit.NOT_YET, "query", folder.unit(1), "--kind", "road", "--key", "R12");
    cluster.setCut(far, false);
  }

  private void awaitProvisional() throws InterruptedException {
    long deadline = System.nanoTime() + LABEL_WAIT.toNanos();
    while (run(ask("road", "R12")).exitCode() == Exit.DONE && deadline - System.nanoTime() > 0) {
      Thread.sleep(500);
    }
  }

  private Object[] ask(String kind, String key, Object... more) {
    Stream<Object> query = Stream.of("query", folder.hub(far), "--kind", kind, "--key", key);
    return Stream.concat(query, Stream.of(more)).toArray();
  }

  private Path road(String state) throws IOException {
    return file(
        "r12-" + state + ".jsonl",
        "{\"kind\": \"road\", \"key\": \"R12\", \"op\": \"set\", \"value\": {\"state\": \""
            + state
            + "\"}}");
  }

  private Path file(String name, String line) throws IOException {
    return Files.writeString(folder.path().resolve(name), line + "\n");
  }

  private void show(int expectedExitCode, Object... words) {
    Ran ran = run(words);
    output.result(ran, "  $ " + ran.command() + "\n" + String.join("\n", ran.printed()).indent(4));
    output.out().flush();
    if (ran.exitCode() != expectedExitCode) {
      throw CommandFailure.failed(
          "That command gave exit code "
              + ran.exitCode()
              + ", and the story needs "
              + expectedExitCode
              + ".",
          "If this machine is busy, try fewer hubs: muster demo --hubs 5 --units 50");
    }
  }

  /** Paths are shown as they would be typed in the cluster's folder. */
  private Ran run(Object... words) {
    String[] arguments = Stream.of(words).map(String::valueOf).toArray(String[]::new);
    StringWriter printed = new StringWriter();
    PrintWriter both = new PrintWriter(printed);
    int exitCode = Main.run(Commands.product(), both, both, arguments);
    String prefix = folder.path() + "/";
    return new Ran(
        "muster " + String.join(" ", arguments).replace(prefix, ""),
        exitCode,
        printed.toString().replace(prefix, "").lines().toList());
  }
}
