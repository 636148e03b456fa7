package muster.cli.write;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import muster.api.pouch.ParcelReply;
import muster.cli.read.RunningCluster;
import muster.client.attach.AttachmentFolder;
import muster.client.input.RecordJson;
import muster.client.read.HubClient;
import muster.client.unit.Unit;
import muster.client.unit.UnitOptions;
import muster.depot.pouch.Courier;
import muster.depot.pouch.Pouch;
import muster.io.disk.FolderDisk;
import muster.proof.log.Attachment;
import muster.proof.log.FieldRecord;
import muster.protocol.share.Attached;
import muster.testkit.ByteSearch;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Pouches between real units and hubs. {@code PouchModelTest} has the liars and the faults. */
class PouchCommandsTest {
  private static final String NOTE =
      "{\"kind\":\"%s\",\"key\":\"k\",\"op\":\"log\",\"value\":\"%s\"}";
  private static final UnitOptions NO_LINK = UnitOptions.defaults().withHubs(List.of());

  @TempDir static Path temp;

  private static RunningCluster cluster;
  private static Path hub;
  private static Path courier;

  @TempDir private Path stick;

  @BeforeAll
  static void start() throws IOException {
    cluster = new RunningCluster(temp, 13);
    hub = cluster.folder.hub(0);
    courier = token("driver", "--role=courier");
    cluster.awaitCurrent(0);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void onePouchSavesTheRecordsAndFilesOfSeveralUnitsAndBringsAMirror() throws IOException {
    Path depot = cluster.folder.unit(0);
    Path team = cluster.folder.unit(1);
    muster("mirror", depot, "--hub", token("depot", "--kind=first"), "--scope=first").exitedWith(0);
    byte[] photo = new byte[1_300_000];
    new Random(1).nextBytes(photo);
    Attachment file;
    try (Unit unit = Unit.open(depot, NO_LINK)) {
      file = unit.attachments().add(new ByteArrayInputStream(photo), null);
      FieldRecord report = RecordJson.parse(NOTE.formatted("first", "PRIVATE WORDS"));
      unit.append(report.with(report.details().withAttachments(List.of(file))));
    }
    queue(team, "bulk", "x".repeat(1_000), 1_500);
    muster("pouch", "put", depot, stick).exitedWith(0);
    muster("pouch", "put", team, stick).exitedWith(0);
    assertThat(ByteSearch.filesWith("PRIVATE WORDS", stick)).isEmpty();
    assertThat(muster("pouch", "take", team, stick).exitedWith(3).err())
        .contains("NOT SAVED: 1,500 records");

    muster("pouch", "deliver", stick, "--hub", courier).exitedWith(0);

    assertThat(parcels()).as("only the order of a mirror is left").hasSize(1);
    assertThat(ByteSearch.filesWith("PRIVATE WORDS", stick)).isEmpty();
    assertThat(muster("pouch", "take", depot, stick).exitedWith(0).out())
        .contains("1 record and 1 file saved");
    assertThat(muster("pouch", "take", team, stick).exitedWith(0).out()).contains("1,500 records");
    assertThat(muster("query", depot, "--kind=first").out())
        .contains("PRIVATE WORDS")
        .doesNotContain("unmerged");
    assertThat(muster("status", depot, "--json").json().path("unsaved_attachments").asInt())
        .isZero();
    muster("fetch", hub, file.hash().hex(), "-o", temp.resolve("fetched")).exitedWith(0);
    assertThat(temp.resolve("fetched")).hasBinaryContent(photo);
  }

  @Test
  void aCourierReadsNothing() {
    Path own = temp.resolve("own.json");
    muster("token", "add", hub, "--name=driver", "--role=courier", "-o", own).exitedWith(0);
    for (Path token : List.of(courier, own)) {
      for (String command : List.of("status", "kinds")) {
        assertThat(muster(command, token).exitedWith(1).err()).contains("role read");
      }
      muster("query", token, "--kind=first").exitedWith(1);
      muster("prove", token, "-o", stick.resolve("proof")).exitedWith(1);
    }
  }

  @Test
  void aDamagedOrRepeatedPouchDoesNoHarm() throws IOException {
    Path unit = cluster.folder.unit(2);
    queue(unit, "again", "a", 3);
    muster("pouch", "put", unit, stick).exitedWith(0);
    Path parcel = parcels().getFirst();
    byte[] sound = Files.readAllBytes(parcel);
    Files.write(parcel, Arrays.copyOf(sound, sound.length - 1));
    assertThat(muster("pouch", "deliver", stick, "--hub", courier).exitedWith(1).out())
        .contains("DAMAGED");

    for (int hubIndex = 0; hubIndex < 3; hubIndex++) {
      Files.write(parcel, sound);
      muster("pouch", "deliver", stick, "--hub", cluster.folder.hub(hubIndex)).exitedWith(0);
      muster("pouch", "put", unit, stick).exitedWith(0);
      muster("pouch", "deliver", stick, "--hub", cluster.folder.hub(hubIndex)).exitedWith(0);
    }

    muster("pouch", "take", unit, stick).exitedWith(0);
    assertThat(muster("query", hub, "--kind=again", "--count", "--fresh=60s").out())
        .contains("3 rows");
  }

  @Test
  void aPeerWithBadReceiptsStopsNoPouch() throws IOException {
    Path unit = cluster.folder.unit(5);
    try {
      for (int peer = 1; peer < 3; peer++) {
        cluster.spoilReceiptsOf(peer);
        queue(unit, "bulk", "x".repeat(1_000), 1_500);
        muster("pouch", "put", unit, stick).exitedWith(0);
        muster("pouch", "deliver", stick, "--hub", hub).exitedWith(0);
        muster("pouch", "take", unit, stick).exitedWith(0);
      }
    } finally {
      cluster.spoilReceiptsOf(-1);
    }
  }

  @Test
  void aRevokedUnitIsRefusedAndLearnsOfIt() throws IOException {
    Path unit = cluster.folder.unit(3);
    queue(unit, "late", "a", 1);
    muster("pouch", "put", unit, stick).exitedWith(0);
    change("revoke", "u3", "--hub", hub, "--keep=0");

    assertThat(muster("pouch", "deliver", stick, "--hub", hub).exitedWith(3).out())
        .contains("revoked");

    assertThat(muster("pouch", "take", unit, stick).exitedWith(1).err()).contains("REVOKED");
    assertThat(muster("query", hub, "--unit=u3", "--fresh=60s").out()).contains("No records");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/pouch-brings-no-ruling-on-a-grant.md",
      withExceptions = AssertionError.class)
  void aLimitedUnitLearnsFromItsPouchThatItsRecordsCount() throws IOException {
    Path unit = cluster.folder.unit(12);
    change("set", "u12", "--writes=allowed", "--keep=0");
    queue(unit, "allowed", "a", 1);
    muster("pouch", "put", unit, stick).exitedWith(0);
    muster("pouch", "deliver", stick, "--hub", courier).exitedWith(0);

    muster("pouch", "take", unit, stick).exitedWith(0);
  }

  @Test
  void aMirrorComesOnlyWhileItsTokenIsGood() throws IOException {
    Path unit = cluster.folder.unit(4);
    muster("mirror", unit, "--hub", hub, "--scope=first").exitedWith(0);
    assertThat(muster("pouch", "put", unit, stick).exitedWith(3).err()).contains("cluster token");
    muster("mirror", unit, "--hub", token("lost", "--kind=first")).exitedWith(0);
    muster("pouch", "put", unit, stick).exitedWith(0);
    change("revoke-token", "lost");

    assertThat(muster("pouch", "deliver", stick, "--hub", hub).exitedWith(3).out())
        .contains("revoked");

    assertThat(muster("pouch", "put", unit, stick).exitedWith(3).err()).contains("revoked");
    muster("pouch", "deliver", stick, "--hub", hub).exitedWith(0);
  }

  @Test
  void aLinkOnTheStickHarmsNoFileElsewhere() throws IOException {
    Path unit = cluster.folder.unit(6);
    queueWithFile(unit, "linked");
    muster("pouch", "put", unit, stick).exitedWith(0);
    Path elsewhere = Files.createDirectory(temp.resolve("elsewhere"));
    Path precious = Files.writeString(elsewhere.resolve("roster"), "precious");
    Path part = parcels().stream().sorted().toList().getLast();
    Files.createSymbolicLink(Path.of(part.toString().replace("0.parcel", "7.parcel")), precious);
    Files.createSymbolicLink(Path.of(part + ".tmp"), precious);

    muster("pouch", "deliver", stick, "--hub", courier).exitedWith(0);
    Files.move(part.getParent(), stick.resolve("aside"));
    Files.createSymbolicLink(part.getParent(), elsewhere);
    muster("pouch", "deliver", stick, "--hub", courier).exitedWith(1);
    muster("pouch", "put", unit, stick).exitedWith(1);

    assertThat(precious).hasContent("precious");
  }

  @Test
  void aStickThatIsNoLongerMountedIsRefused() throws IOException {
    Path unit = cluster.folder.unit(4);
    Path mount = stick.toRealPath().resolve("RELIEF");
    Files.writeString(
        Files.createDirectories(unit.resolve("data")).resolve("pouch-mounts"), mount.toString());

    assertThat(muster("pouch", "put", unit, mount).exitedWith(2).err()).contains("none is now");
    assertThat(mount).doesNotExist();
    Files.createDirectory(mount);
    muster("pouch", "put", unit, mount.resolve("pouch")).exitedWith(2);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/pouch-goes-beside-unmounted-stick.md",
      withExceptions = AssertionError.class)
  void aFirstPouchDoesNotGoBesideAStickThatIsNotMounted() throws IOException {
    Path absent = Files.createDirectories(stick.resolve("media/clerk")).resolve("RELIEF");

    muster("pouch", "put", cluster.folder.unit(6), absent);

    assertThat(absent).doesNotExist();
  }

  @Test
  void statusShowsAFileThatIsNotSaved() throws IOException {
    Path unit = cluster.folder.unit(7);
    queueWithFile(unit, "shown");

    assertThat(muster("status", unit).out()).contains("NOT SAVED: 1 attached file");
  }

  @Test
  void aRosterThatComesWithNoEditionWarnsOfARevokedWriter() throws IOException {
    Path depot = cluster.folder.unit(8);
    cluster.save(9, "{'kind':'stolen','key':'R1','op':'set','value':'open'}");
    muster("mirror", depot, "--hub", hub, "--scope=stolen").exitedWith(0);
    muster("pouch", "put", depot, stick).exitedWith(3);
    change("revoke", "u9", "--hub", hub, "--keep=0");
    muster("pouch", "deliver", stick, "--hub", hub).exitedWith(0);
    muster("pouch", "take", depot, stick).exitedWith(0);

    assertThat(muster("query", depot, "--kind=stolen").out()).contains("u9 here MAY NO LONGER");
  }

  @Test
  void aUnitHearsOfAProtectedKindWhenItsMirrorIsRenewed() throws IOException {
    Path depot = cluster.folder.unit(10);
    change("kind", "hidden", "--erasable");
    muster("mirror", depot, "--hub", hub, "--scope=hidden").exitedWith(0);

    queue(depot, "hidden", "PRIVATE WORDS", 1);

    assertThat(ByteSearch.filesWith("PRIVATE WORDS", depot)).isEmpty();
  }

  @Test
  void theFileOfAnErasedRecordLeavesThePouchAndALiarWipesNoOther() throws IOException {
    Path unit = cluster.folder.unit(11);
    change("kind", "gone", "--erasable");
    muster("flush", unit, "--wait=60s");
    queueWithFile(unit, "gone");
    muster("pouch", "put", unit, stick);
    Path order = temp.resolve("order");
    muster(
        "erase",
        cluster.folder.authority(),
        "--kind=gone",
        "--key=k",
        "--unseen",
        "--hub",
        hub,
        "-o",
        order);
    muster("roster", "submit", hub, order);

    Attached erased = new AttachmentFolder(unit).unsaved().files().getFirst();
    assertThat(muster("pouch", "deliver", stick, "--hub", hub).exitedWith(0).out())
        .contains("1 erased file wiped");

    assertThat(parcels()).isEmpty();
    muster("pouch", "take", unit, stick).exitedWith(0);

    queueWithFile(unit, "stays");
    muster("pouch", "put", unit, stick).exitedWith(0);
    List<Path> before = parcels();
    Pouch pouch = new Pouch(FolderDisk.untrusted(before.getFirst().getParent()));
    for (Attached claimed :
        List.of(erased, new AttachmentFolder(unit).unsaved().files().getFirst())) {
      Courier.Post liar = (_, _) -> new ParcelReply.FileErased(claimed);
      new Courier(pouch, liar, HubClient.open(hub)::roster).deliver(_ -> {});
    }
    assertThat(parcels()).hasSize(2).hasSameElementsAs(before);
  }

  private static void queueWithFile(Path folder, String kind) throws IOException {
    try (Unit unit = Unit.open(folder, NO_LINK)) {
      Attachment file = unit.attachments().add(new ByteArrayInputStream(new byte[100]), null);
      FieldRecord report = RecordJson.parse(NOTE.formatted(kind, "a"));
      unit.append(report.with(report.details().withAttachments(List.of(file))));
    }
  }

  private static void change(String verb, Object... more) {
    Path change = temp.resolve(verb);
    muster(
            Stream.concat(
                    Stream.of("roster", verb, cluster.folder.authority(), "-o", change),
                    Stream.of(more))
                .toArray())
        .exitedWith(0);
    muster("roster", "submit", hub, change).exitedWith(0);
  }

  private static Path token(String name, String option) {
    Path file = temp.resolve(name + ".json");
    muster("token", "add", cluster.folder.authority(), "--name=" + name, option, "-o", file)
        .exitedWith(0);
    return file;
  }

  private static void queue(Path folder, String kind, String value, int count) throws IOException {
    try (Unit unit = Unit.open(folder, NO_LINK)) {
      unit.append(Collections.nCopies(count, RecordJson.parse(NOTE.formatted(kind, value))));
    }
  }

  private List<Path> parcels() throws IOException {
    try (Stream<Path> all = Files.walk(stick)) {
      return all.filter(file -> file.toString().endsWith(".parcel")).toList();
    }
  }
}
