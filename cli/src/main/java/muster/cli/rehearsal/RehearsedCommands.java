package muster.cli.rehearsal;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import muster.cli.Commands;
import muster.cli.Main;
import muster.cli.cluster.ClusterFolder;
import muster.cli.shell.Exit;
import muster.cli.shell.Jvm;
import muster.client.read.HubClient;

/**
 * The everyday commands and some load, in a JVM that writes the commands' start-up archive. It runs
 * no hub, since every command takes time to link each class in that archive.
 */
public final class RehearsedCommands {
  private static final int LEDGER_ROWS = 30_000;

  private static final String RECORDS =
      """
      {"kind": "road", "key": "R12", "op": "set", "value": {"state": "open"}}
      {"kind": "road", "key": "R12/tolls", "op": "add", "value": 4, "id": "one"}
      {"kind": "road", "key": "R12/notes", "op": "log", "value": "clear"}
      """;

  private RehearsedCommands() {}

  static void record(Path cluster, Path archive) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(Jvm.forCommand(RehearsedCommands.class));
    builder.command().add(1, "-XX:AOTCacheOutput=" + archive);
    builder.command().add(cluster.toString());
    if (builder.inheritIO().start().onExit().join().exitValue() != 0) {
      throw new IOException("The commands left no archive.");
    }
  }

  /** The argument is the folder of a running cluster. */
  public static void main(String[] arguments)
      throws IOException, ExecutionException, InterruptedException {
    Path work = Path.of(arguments[0]);
    ClusterFolder cluster = new ClusterFolder(work);
    Path records = Files.writeString(work.resolve("records"), RECORDS);
    Path proof = work.resolve("proof");
    Path export = work.resolve("export");
    run("--help");
    run("append", cluster.unit(0), records, "--json");
    run("query", cluster.hub(0), "--kind=road", "--fresh=60s", "-o", proof);
    run("query", cluster.hub(0), "--kind=road", "--key=R12", "--json");
    run("query", cluster.hub(0), "--unit=u0");
    run("prove", cluster.hub(0), "-o", work.resolve("bare"));
    run("verify", proof, "--trust", cluster.trust(), "--audit", cluster.hub(0), "--full");
    run("status", cluster.hub(0));
    decide(cluster, work.resolve("token"));
    run("export", cluster.hub(0), "-o", export);
    run("query", export, "--kind=road", "--key=R12");
    importLedger(work.resolve("ledger.csv"), cluster.unit(0));
    RehearsedLoad.play(cluster, Rehearsal.UNITS);
    // On a busy machine the verdict may be at_risk, for which the command would fail.
    HubClient.open(cluster.hub(0)).sample(null, 8);
  }

  /** Beside a hub, and with a cluster token. */
  private static void decide(ClusterFolder cluster, Path token) throws IOException {
    run("token", "add", cluster.authority(), "--name=desk", "--all-kinds", "-o", token);
    for (Path hub : List.of(cluster.hub(0), token)) {
      run(
          "decide",
          cluster.unit(1),
          "--hub",
          hub,
          "--ref=" + hub.getFileName(),
          "--require=road:R12:state=open",
          "--require=road:R12:@age<=6h",
          "--take=road:R12/tolls=1",
          "--fresh=60s");
    }
  }

  /** Once, and again when it has grown. */
  private static void importLedger(Path file, Path unit) throws IOException {
    StringBuilder ledger = new StringBuilder("number,depot,item,amount,time,note\n");
    for (int row = 0; row <= LEDGER_ROWS; row++) {
      ledger.append(
          "W-%d,depot %d,item %d,%d,%s,by road\n"
              .formatted(row, row % 7, row % 101, 1000 + row % 89, Instant.ofEpochSecond(row)));
      if (row >= LEDGER_ROWS - 1) {
        run(
            "import",
            unit,
            Files.writeString(file, ledger),
            "--sheet=ledger",
            "--kind=supply",
            "--op=add",
            "--key=depot,item",
            "--value=amount",
            "--time=time",
            "--wait=10m");
      }
    }
  }

  static void run(Object... words) throws IOException {
    String[] arguments = Stream.of(words).map(String::valueOf).toArray(String[]::new);
    int exitCode = Main.run(Commands.product(), arguments);
    if (exitCode != Exit.DONE) {
      throw new IOException("`" + String.join(" ", arguments) + "` gave exit code " + exitCode);
    }
  }
}
