package muster.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import muster.client.input.RecordJson;
import muster.client.unit.Unit;
import muster.client.unit.UnitOptions;
import muster.io.disk.FolderDisk;
import muster.proof.log.Attachment;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.UnitId;
import muster.testkit.ByteSearch;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Writes about one person in every way, under faults, and searches all folders, backups and exports
 * for the name, the photo, their hashes and, once the person is erased, the record keys.
 */
class NoTraceTest extends OnAFreshCluster {
  private static final String NAME = "Asha-MARKED-Thapa";
  private static final String VALUE = "{\"name\":\"" + NAME + "\"}";
  private static final String PHOTO = "the-MARKED-face-of-a-person";
  private static final String SHEET = "case,name\nC-1," + NAME + "\n";

  @TempDir Path outside;

  @ParameterizedTest
  @ValueSource(strings = {"--erasable", "--seal=u1"})
  void nothingOfAPersonIsLeft(String protection) throws IOException {
    site.start("h0", "h1", "h2").total("h0");
    site.sign("kind", "casualty", protection).exitedWith(0);
    publish();

    try (Unit away = Unit.open(site.dir("u0"), UnitOptions.defaults().withHubs(List.of()))) {
      report(away);
    }
    underEachFault(unit -> unit.flush(Duration.ofMillis(300)));
    flush("u0");
    underEachFault(NoTraceTest::report);
    importSheets();
    flush("u0");
    carryToASuccessor();
    backUpAll("before");
    assertThat(muster("query", site.dir("h0"), "--kind=casualty", "--reader", site.authority).out())
        .contains(NAME);
    List<byte[]> keys = recordKeys();
    List<byte[]> secrets = new ArrayList<>();
    Stream.of(NAME, VALUE, PHOTO, SHEET).forEach(text -> secrets.add(text.getBytes(UTF_8)));

    site.stop("h0", "h1", "h2");
    assertThat(ByteSearch.filesWithTraceOf(secrets, root)).isEmpty();
    assertThat(ByteSearch.filesWithAnyOf(keys, root)).hasSizeGreaterThan(5);
    site.copy("h2", "before/h2");

    site.start("h0", "h1", "h2").total("h0");
    muster("erase", site.authority, "--kind=casualty", "--key=C-1", "-o", site.change)
        .exitedWith(0);
    publish();
    site.stop("h2");
    restore("h2");
    restore("u0");
    Files.move(site.dir("before"), outside.resolve("destroyed backups"));
    site.startRestored("h2");
    underEachFault(Unit::awaitHubs);
    Stream.of("u0", "successor").forEach(this::flush);
    muster("erased", site.dir("h0"), "--kind=casualty", "--key=C-1", "--wait=60s").exitedWith(0);
    backUpAll("after");

    site.stop("h0", "h1", "h2");
    assertThat(ByteSearch.filesWithTraceOf(secrets, root)).isEmpty();
    assertThat(ByteSearch.filesWithAnyOf(keys, root)).isEmpty();
  }

  private interface Work {
    void at(Unit unit) throws IOException;
  }

  /** The disk fails from ever later calls on, and the unit is killed each time. */
  private void underEachFault(Work work) throws IOException {
    for (int calls = 0; calls < 16; calls++) {
      FailingDisk disk = new FailingDisk(FolderDisk.at(site.dir("u0").resolve("data")));
      Unit unit =
          Unit.open(
              site.dir("u0"), UnitOptions.defaults().withDisk(disk.disk()).withHubs(List.of()));
      try {
        disk.failChangesAfter(calls);
        unit.useHubs(List.of(0));
        work.at(unit);
      } catch (IOException | UncheckedIOException expected) {
        assertThat(disk.hasFailed()).as("%s", expected).isTrue();
      } finally {
        unit.abort();
      }
    }
  }

  private static void report(Unit unit) throws IOException {
    Attachment face = unit.attachments().add(new ByteArrayInputStream(PHOTO.getBytes(UTF_8)), null);
    String line = "{'kind':'casualty','key':'C-1','op':'log','value':%s}".replace('\'', '"');
    unit.append(
        RecordJson.parse(line.formatted(VALUE)).with(Details.NONE.withAttachments(List.of(face))));
  }

  private void importSheets() throws IOException {
    Path sheet = Files.writeString(outside.resolve("ward.csv"), SHEET);
    for (String op : List.of("set", "log")) {
      muster(
              "import",
              site.dir("u0"),
              sheet,
              "--kind=casualty",
              "--key=case",
              "--op=" + op,
              "--sheet=" + op,
              "--wait=60s")
          .exitedWith(0);
    }
  }

  /** The old unit never hears of the protection, so its own folder has the name. */
  private void carryToASuccessor() throws IOException {
    Path old = Files.move(site.dir("u1"), outside.resolve("u1"));
    try (Unit away = Unit.open(old, UnitOptions.defaults().withHubs(List.of()))) {
      report(away);
    }
    site.sign("revoke", "u1", "--keep=0", "--hub", site.dir("h0")).exitedWith(0);
    site.sign("add", "--name=u1", "--request", site.keygen("successor")).exitedWith(0);
    publish();
    site.join("successor", 0).exitedWith(0);
    muster("carry", old, site.dir("successor"), "--wait=60s").exitedWith(0);
  }

  private void backUpAll(String name) throws IOException {
    Path folder = Files.createDirectory(site.dir(name));
    site.total("h2");
    muster("backup", site.dir("u0"), "-o", folder.resolve("u0")).exitedWith(0);
    for (String node : List.of("h2", "u0")) {
      muster("export", site.dir(node), "-o", folder.resolve(node + ".export")).exitedWith(0);
    }
  }

  private List<byte[]> recordKeys() {
    var held = site.view("h2").holdings();
    List<byte[]> keys = new ArrayList<>();
    for (var log : held.frontier().entries()) {
      for (long at = 0; log.unit() != UnitId.ROSTER && at < log.size(); at++) {
        FieldRecord record = held.branchWith(log).read(at, at + 1, 1).getFirst();
        if (record.isProtected()) {
          keys.add(record.recordKey().toArray());
        }
      }
    }
    return keys;
  }

  private void restore(String node) throws IOException {
    Files.move(site.dir(node), outside.resolve("destroyed " + node));
    Files.move(site.dir("before").resolve(node), site.dir(node));
  }

  private void flush(String unit) {
    muster("flush", site.dir(unit), "--wait=60s").exitedWith(0);
  }

  private void publish() {
    site.submit("h0").exitedWith(0);
    Stream.of("h1", "h2").forEach(site::total);
  }
}
