package muster.cli.admin;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import muster.cli.Main;
import muster.cli.cluster.HubProcess;
import muster.cli.read.RunningCluster.Ran;
import muster.client.outbox.KeptRecords;
import muster.io.disk.FolderDisk;
import muster.proof.log.FieldRecord;
import muster.testkit.ByteSearch;
import muster.testkit.DiskCopies;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants marked names in a cluster of processes, and searches every byte that it leaves. */
class MarkedNamesTest extends OnAFreshCluster {
  private static final String MARK = "MARKED-NAME";

  /** The first is sealed, and the second only erasable. */
  private static final List<String> KINDS = List.of("casualty", "missing");

  @TempDir Path outside;
  private final Map<String, Process> running = new HashMap<>();

  @AfterEach
  void killAll() {
    List.copyOf(running.keySet()).forEach(this::kill);
  }

  @Test
  void noNameIsEverOnADiskAndNoErasedKeyOutlivesKillsRestoresAndAChangeOfHubs() throws Exception {
    start("hub", "h0", "h1", "h2");
    site.total("h0");
    site.sign("kind", "casualty", "--seal", site.keygen("medic")).exitedWith(0);
    site.sign("kind", "missing", "--erasable").exitedWith(0);
    site.submit("h0").exitedWith(0);
    for (String hub : List.of("h1", "h2")) {
      site.total(hub);
    }
    start("unit", "u0");
    report("u0", "60s").exitedWith(0);
    report("u1", "60s").exitedWith(0);
    Path proof = root.resolve("proof");
    muster("query", site.dir("h2"), "--kind=missing", "--fresh=60s", "-o", proof).exitedWith(0);
    site.total("h1");
    muster("export", site.dir("h1"), "-o", outside.resolve("earlier.export")).exitedWith(0);
    muster("backup", site.dir("u0"), "-o", outside.resolve("u0")).exitedWith(0);

    // u1 writes more while no hub runs, and is away with h2 when the order comes.
    List.of("h0", "h1", "h2").forEach(this::kill);
    report("u1", "0s").exitedWith(3);
    DiskCopies.copy(site.dir("h1").resolve("data"), outside.resolve("h1"));
    List<FieldRecord> gone = recordsOf("gone");
    assertThat(gone).hasSize(6).allMatch(record -> !filesWithKeyOf(record).isEmpty());
    assertThat(ByteSearch.filesWith(MARK, root)).isEmpty();
    assertThat(ByteSearch.filesWith(MARK, outside)).isEmpty();

    start("hub", "h0", "h1");
    site.total("h0");
    for (String kind : KINDS) {
      muster(
              "erase",
              site.authority,
              "--kind",
              kind,
              "--key=gone",
              "--hub",
              site.dir("h0"),
              "-o",
              site.change)
          .exitedWith(0);
    }
    site.submit("h0").exitedWith(0);
    killAll();

    DiskCopies.copy(outside.resolve("h1"), site.dir("h1").resolve("data"));
    DiskCopies.copy(outside.resolve("u0"), site.dir("u0"));
    start("hub", "h2", "h1", "h0");
    site.total("h1");
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);
    muster("flush", site.dir("u1"), "--wait=60s").exitedWith(0);
    muster("ingest", site.dir("h2"), outside.resolve("earlier.export")).exitedWith(0);
    site.sign(
            "replace-hub",
            "h0",
            "--request",
            site.keygen("h3"),
            "--address",
            site.address(3),
            "--hub",
            site.dir("h1"))
        .exitedWith(0);
    muster("join", site.dir("h3"), "--trust", site.trust, "--roster", site.change).exitedWith(0);
    start("hub", "h3");
    site.submit("h1").exitedWith(0);
    site.total("h3");
    muster("erased", site.dir("h3"), "--wait=60s").exitedWith(0);
    muster("export", site.dir("h3"), "-o", root.resolve("later.export")).exitedWith(0);

    for (String kind : KINDS) {
      for (Path source : List.of(site.dir("h1"), site.dir("h3"), root.resolve("later.export"))) {
        assertThat(muster("query", source, "--kind", kind, "--reader", site.dir("medic")).out())
            .contains(MARK + "-stays", "erased")
            .doesNotContain(MARK + "-gone");
      }
    }
    muster("verify", proof, "--trust", site.trust, "--audit", site.dir("h2"), "--full")
        .exitedWith(0);

    killAll();
    assertThat(ByteSearch.filesWith(MARK, root)).isEmpty();
    for (FieldRecord record : gone) {
      assertThat(filesWithKeyOf(record)).as("%s", record).isEmpty();
      try (Stream<Path> all = Files.walk(root)) {
        assertThat(all)
            .noneMatch(file ->
                file.toString().contains(record.details().attachments().getFirst().hash().hex()));
      }
    }
  }

  /** Reports two people of each kind, with their names in a value and in a photo. */
  private Ran report(String unit, String wait) throws IOException {
    Path photo = Files.writeString(outside.resolve("face.jpg"), MARK.repeat(2_000));
    List<String> lines = new ArrayList<>();
    for (String kind : KINDS) {
      for (String key : List.of("gone", "stays")) {
        lines.add(
            "{'kind':'%s','key':'%s','op':'log','value':{'name':'%s-%s'},'attach':['%s']}"
                .formatted(kind, key, MARK, key, photo)
                .replace('\'', '"'));
      }
    }
    Path input = Files.write(outside.resolve("input"), lines);
    Ran appended = muster("append", site.dir(unit), input, "--wait", wait);
    Files.delete(input);
    Files.delete(photo);
    return appended;
  }

  private List<FieldRecord> recordsOf(String key) throws IOException {
    List<FieldRecord> records = new ArrayList<>();
    for (String unit : List.of("u0", "u1")) {
      KeptRecords.visitLastFile(
          FolderDisk.at(site.dir(unit).resolve("data")), (record, _) -> records.add(record));
    }
    return records.stream().filter(record -> record.key().equals(key)).toList();
  }

  private List<Path> filesWithKeyOf(FieldRecord record) {
    try {
      return ByteSearch.filesWithAnyOf(List.of(record.recordKey().toArray()), root);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void start(String role, String... names) throws IOException, InterruptedException {
    for (String name : names) {
      Files.deleteIfExists(site.dir(name).resolve("api.json"));
      running.put(
          name,
          HubProcess.builder(Main.class, role, site.dir(name).toString())
              .redirectErrorStream(true)
              .redirectOutput(
                  ProcessBuilder.Redirect.appendTo(root.resolve(name + ".log").toFile()))
              .start());
    }
    for (String name : names) {
      while (!Files.exists(site.dir(name).resolve("api.json"))) {
        assertThat(running.get(name).waitFor(Duration.ofMillis(50)))
            .as("%s has ended", name)
            .isFalse();
      }
    }
  }

  private void kill(String name) {
    running.remove(name).destroyForcibly().onExit().join();
  }
}
