package muster.cli.admin;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import muster.api.secret.KeyState;
import muster.api.secret.WantedKey;
import muster.cli.read.RunningCluster.Ran;
import muster.cli.source.ExportedAttachments;
import muster.client.read.ApiAccess;
import muster.client.read.HubClient;
import muster.client.unit.Unit;
import muster.io.disk.FolderDisk;
import muster.io.folder.NodeFolder;
import muster.proof.log.Attachment;
import muster.proof.log.FieldRecord;
import muster.proof.log.KeySlot;
import muster.proof.log.RecordId;
import muster.testkit.KeyedRecords;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

/** {@code erase} and {@code erased} on real hubs. */
class EraseTest extends OnAFreshCluster {
  private final SplittableRandom random = new SplittableRandom(1);

  private record Written(RecordId id, FieldRecord record) {
    WantedKey wanted() {
      return new WantedKey(
          id, record.recordKey().hash(), record.kind(), record.key(), record.timeMillis());
    }
  }

  @BeforeEach
  void start() throws IOException {
    site.start("h0", "h1", "h2").total("h0");
    site.sign("kind", "casualty", "--erasable").exitedWith(0);
    site.submit("h0").exitedWith(0);
  }

  @Test
  void aRequestAndAnOrderLeaveNoKeyAnywhereAndOldProofsStillPass() throws IOException {
    Written gone = write("C-1", System.currentTimeMillis());
    Written stays = write("C-2", System.currentTimeMillis());
    Path proof = root.resolve("proof");
    muster("query", site.dir("h2"), "--kind=casualty", "--fresh=60s", "-o", proof).exitedWith(0);
    site.total("h0");
    site.stop("h2");

    Path request = root.resolve("request");
    assertThat(
            muster("erase", site.dir("h0"), "--kind=casualty", "--key=C-1", "-o", request)
                .exitedWith(0)
                .out())
        .contains("1 record and 1 attachment");
    muster("erased", site.dir("h0"), "--request", request).exitedWith(1);
    order("--request", request).exitedWith(0);
    site.submit("h0").exitedWith(0);
    assertThat(
            muster("erased", site.dir("h0"), "--json")
                .exitedWith(3)
                .json()
                .path("no_answer")
                .toString())
        .isEqualTo("[\"h2\"]");
    site.start("h2");
    muster("erased", site.dir("h0"), "--request", request, "--wait=60s").exitedWith(0);
    muster("flush", site.dir("u0")).exitedWith(0);

    Path export = Files.createDirectory(root.resolve("exports")).resolve("later");
    muster("export", site.dir("h2"), "-o", export).exitedWith(0);
    for (String folder : List.of("h0/data", "h1/data", "h2/data", "u0/data", "exports")) {
      assertThat(
              KeyedRecords.withKeysOn(
                  FolderDisk.at(root.resolve(folder)), List.of(gone.record, stays.record)))
          .as(folder)
          .containsExactly(stays.record);
    }
    assertThat(keysAt("h1", gone.wanted(), stays.wanted()))
        .containsExactly(new KeyState.Erased(), new KeyState.Held(stays.record.recordKey()));
    assertThat(filesOf(gone)).isEmpty();
    assertThat(filesOf(stays)).isNotEmpty();
    muster("verify", export, "--trust", site.trust).exitedWith(0);
    muster("verify", proof, "--trust", site.trust, "--audit", site.dir("h2")).exitedWith(0);
    muster("verify", proof, "--trust", site.trust, "--audit", site.dir("h2"), "--full")
        .exitedWith(0);
    muster("verify", proof, "--trust", site.trust, "--audit", export, "--full").exitedWith(0);
    muster("sample", site.dir("h1")).exitedWith(0);
    assertThatThrownBy(() -> write("C-1", System.currentTimeMillis()))
        .hasMessageContaining("erased casualty:C-1");
  }

  @Test
  void anOrderWaitsForAHubThatLacksASavedLookAlike() throws IOException {
    String line = "{'kind':'casualty','key':'%s','op':'set','value':'Jane'}";
    site.append("u0", "60s", line.formatted("C-1")).exitedWith(0);
    site.total("h2");
    site.stop("h2");
    site.append("u0", "60s", line.formatted("c-1")).exitedWith(0);
    site.stop("h0", "h1");
    site.start("h2");
    ApiProxy.Route route =
        request -> {
          if (request.toString().contains("fresh_ms") && site.runningHubs() == 1) {
            site.start("h0").total("h2");
          }
          return site.dir("h2");
        };

    try (var proxy = new ApiProxy(root, route)) {
      assertThat(
              muster("erase", proxy.access, "--kind=casualty", "--key=C-1", "--dry-run")
                  .exitedWith(2)
                  .err())
          .contains("casualty:c-1");
    }
  }

  @Test
  void anExpiryErasesOldRecordsAndNoOldExportBringsThemBack() throws IOException {
    Written old = write("C-1", System.currentTimeMillis() - Duration.ofDays(31).toMillis());
    Written recent = write("C-1", System.currentTimeMillis() - Duration.ofDays(29).toMillis());
    Path export = root.resolve("earlier");
    site.total("h0");
    muster("export", site.dir("h0"), "-o", export).exitedWith(0);
    order("--kind=casualty", "--keep=30d").exitedWith(0);
    site.submit("h0").exitedWith(0);
    muster("erased", site.dir("h1"), site.dir("h0"), "--wait=60s").exitedWith(0);
    muster("ingest", site.dir("h1"), export).exitedWith(0);

    assertThat(keysAt("h1", old.wanted(), recent.wanted()))
        .containsExactly(new KeyState.Erased(), new KeyState.Held(recent.record.recordKey()));
    Path beside = ExportedAttachments.folderOf(export);
    assertThat(filesOf(old)).allMatch(file -> file.startsWith(beside));
  }

  @Test
  void aKeyThatIsWipedWithNoOrderIsCalledWithheld() throws IOException {
    Written held = write("C-1", System.currentTimeMillis());
    Path proof = root.resolve("proof");
    muster("query", site.dir("h2"), "--kind=casualty", "--fresh=60s", "-o", proof).exitedWith(0);
    site.stop("h2");
    String slot = new String(KeySlot.of(held.record.recordKey()), StandardCharsets.ISO_8859_1);
    Path segment = site.firstSegment("h2");
    Files.writeString(
        segment,
        Files.readString(segment, StandardCharsets.ISO_8859_1)
            .replace(slot, "\0".repeat(KeySlot.BYTES)),
        StandardCharsets.ISO_8859_1);
    site.start("h2").total("h2");

    assertThatThrownBy(() -> keysAt("h2", held.wanted())).hasMessageContaining("ask another hub");
    assertThat(
            muster("verify", proof, "--trust", site.trust, "--audit", site.dir("h2"))
                .exitedWith(1)
                .out())
        .contains("withheld");
  }

  @Test
  void otherSpellingsOfTheKindAreErasedAndThoseOfTheKeyMustBeDecided() throws IOException {
    String line = "{'kind':'%s','key':'%s','op':'%s','value':'Jane'%s}";
    site.append(
            "u0",
            "60s",
            line.formatted("casualty", "C-1", "log", ""),
            line.formatted("Casualty", "C-1", "log", ""),
            line.formatted("casualty", "c-1 ", "log", ""),
            line.formatted("casualty", "c-1", "set", ""),
            line.formatted("Casualty", "old", "log", ",'time':'2020-01-01T00:00:00Z'"))
        .exitedWith(0);
    site.total("h0");

    assertThat(order("--kind=casualty", "--key=C-1").exitedWith(2).err())
        .contains("\"casualty:c-1 \"", "\"casualty:c-1\"");
    assertThat(order("--kind=casualty", "--key=C-1", "--no-look-alikes").exitedWith(0).out())
        .contains("holds 2 records");
    order("--kind=casualty", "--key=C-1", "--look-alikes").exitedWith(0);
    order("--kind=casualty", "--keep=30d").exitedWith(0);
    site.submit("h0").exitedWith(0);
    for (String kind : List.of("casualty", "Casualty")) {
      assertThat(muster("query", site.dir("h0"), "--kind", kind).out())
          .contains("erased")
          .doesNotContain("Jane");
    }
  }

  @Test
  void anExpiryGoesByNoLaterTimeThanHubsHaveProved() throws IOException {
    Path proof = root.resolve("proof");
    muster("query", site.dir("h0"), "--kind=casualty", "--fresh=60s", "-o", proof).exitedWith(0);
    Written later = write("C-1", System.currentTimeMillis());

    muster("erase", site.authority, "--kind=casualty", "--keep=1ms", "-o", site.change)
        .exitedWith(2);
    site.sign("kind", "casualty", "--keep=1ms").exitedWith(2);
    muster(
            "erase",
            site.authority,
            "--kind=casualty",
            "--keep=1ms",
            "--seen",
            proof,
            "-o",
            site.change)
        .exitedWith(0);
    assertThat(NodeFolder.open(site.authority).roster().erasures().covers(later.record)).isFalse();
  }

  @Test
  void mistakesSignNothing() throws IOException {
    write("C-1", System.currentTimeMillis());
    site.total("h0");
    assertThat(order("--kind=casualty", "--key=C-9").exitedWith(2).err())
        .contains("no record of casualty:C-9");
    order("--kind=casualty").exitedWith(2);
    order("--key=C-1").exitedWith(2);
    order("--keep=30d").exitedWith(2);
    assertThat(order("--kind=road", "--keep=30d").exitedWith(2).err())
        .contains("neither erasable nor sealed");
    order("--kind=casualty", "--key=C-1", "--keep=30d").exitedWith(2);
    order("--request", Files.writeString(root.resolve("bad"), "C-1")).exitedWith(2);
    assertThat(NodeFolder.open(site.authority).roster().orders()).isEmpty();

    order("--kind=casualty", "--key=C-1").exitedWith(0);
    assertThat(order("--kind=casualty", "--key=C-1").exitedWith(2).err())
        .contains("an earlier order");
  }

  @Test
  void aLookAlikeThatWasSettledIsFoundAndAPlainRecordIsNotCalledErased() throws IOException {
    String line = "{'kind':'patient','key':'%s','op':'set','value':'Jane'}";
    site.append("u0", "60s", line.formatted("c-1"), line.formatted("C-1")).exitedWith(0);
    muster(
            "resolve",
            site.dir("u0"),
            "--hub",
            site.dir("h0"),
            "--kind=patient",
            "--key=C-1",
            "--value=true")
        .exitedWith(0);
    site.sign("kind", "patient", "--erasable").exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.total("h0");

    assertThat(order("--kind=patient", "--key=C-1").exitedWith(2).err()).contains("patient:c-1");
    order("--kind=patient", "--key=C-1", "--look-alikes").exitedWith(0);
    site.submit("h0").exitedWith(0);
    assertThat(
            muster("erased", site.dir("h0"), "--kind=patient", "--key=C-1", "--wait=60s")
                .exitedWith(3)
                .out())
        .contains("patient:C-1 were written in the clear");
  }

  @Test
  void soIsOneWhoseKindIsSpeltOtherwiseToo() throws IOException {
    String line = "{'kind':'%s','key':'%s','op':'set','value':'Jane'}";
    site.append(
            "u0",
            "60s",
            line.formatted("Patient", "c-1"),
            line.formatted("patient", "C-1"),
            line.formatted("PATIENT", "C-2"))
        .exitedWith(0);
    Path hub = site.dir("h0");
    muster("resolve", site.dir("u0"), "--hub", hub, "--kind=patient", "--key=C-1", "--value=1")
        .exitedWith(0);
    site.sign("kind", "patient", "--erasable").exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.total("h0");

    assertThat(order("--kind=patient", "--key=C-1").exitedWith(2).err()).contains("Patient:c-1");
    order("--kind=patient", "--key=C-2", "--unseen").exitedWith(0);
    site.submit("h0").exitedWith(0);
    assertThat(
            muster("erased", hub, "--kind=patient", "--key=C-2", "--wait=60s").exitedWith(3).out())
        .contains("PATIENT:C-2 were written in the clear");
  }

  @Test
  void aPlainBlobAndADecisionInAnotherSpellingAreNotPassedOver() throws IOException {
    site.append("u0", "60s", "{'kind':'person','key':'P5','op':'add','value':1,'blob':'AAAA'}")
        .exitedWith(0);
    site.sign("kind", "person", "--erasable").exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.append("u0", "60s", "{'kind':'person','key':'P5','op':'set','value':{'name':'Jane'}}")
        .exitedWith(0);
    muster(
        "decide",
        site.dir("u0"),
        "--hub",
        site.dir("h0"),
        "--ref=CAR-1",
        "--require=person:p5:name=Jane");

    assertThat(order("--kind=person", "--key=P5").exitedWith(0).out()).contains("CAR-1");
    site.submit("h0").exitedWith(0);
    assertThat(
            muster("erased", site.dir("h0"), "--kind=person", "--key=P5", "--wait=60s")
                .exitedWith(3)
                .out())
        .contains("person:P5 were written in the clear");
  }

  @Test
  void theKeysThatACorrectedRecordHadBeforeAreNamed() throws IOException {
    List<RecordId> earlier = List.of();
    try (Unit unit = Unit.open(site.dir("u0"))) {
      for (String key : List.of("C-71", "C-77", "C-17")) {
        earlier =
            List.of(
                unit.append(KeyedRecords.entry("casualty", key, 1, 40, random).listing(earlier)));
      }
      assertThat(unit.flush(Duration.ofMinutes(1)).unsaved()).isZero();
    }
    write("C-18", 1);
    site.total("h0");

    assertThat(order("--kind=casualty", "--key=C-17").exitedWith(0).out())
        .contains("NOT INCLUDED", "casualty:C-77", "casualty:C-71")
        .doesNotContain("C-18");
  }

  @Test
  void aLostHubGivesRawRecordsOnlyToAnAdminWhoSaysThatTheyAreTheLastCopy() throws Exception {
    RecordId id = write("C-1", 1).id();
    site.total("h0");
    site.stop("h0", "h1", "h2");
    site.startRestored("h0");
    Path auditor = root.resolve("auditor");
    Path file = root.resolve("export");
    muster("token", "add", site.dir("h0"), "--name=a", "--role=audit", "-o", auditor).exitedWith(0);

    assertThat(muster("export", site.dir("h0"), "-o", file).err()).contains("--last-copy");
    muster("export", auditor, "-o", file, "--last-copy");
    assertThat(file).doesNotExist();
    String entry = "?entry=%x-1-%s".formatted(id.unit(), id.root().hex());
    for (String route : List.of("sample%s&position=0", "records%s&from=0&to=1")) {
      assertThat(statusOf("/v1/audit/" + route.formatted(entry), ApiAccess.read(auditor).token()))
          .isEqualTo(503);
    }
    muster("export", site.dir("h0"), "-o", file, "--last-copy").exitedWith(3);
    assertThat(file).exists();
  }

  @Test
  void aRestoredFolderHasANewOwnTokenAndRestoredDataKeepsIt() throws Exception {
    String leaked = ApiAccess.read(site.dir("h0")).token();
    site.stop("h0");
    Path backup = site.copy("h0", "backup");
    Path oldData = site.copy("h0", "second").resolve("data");
    site.start("h0");
    site.add("u0", "60s", 1).exitedWith(0);
    site.total("h0");
    site.stop("h0");
    Files.move(site.dir("h0").resolve("data"), oldData.resolveSibling("newer"));
    Files.move(oldData, site.dir("h0").resolve("data"));
    site.startRestored("h0");
    assertThat(statusOf("/v1/status", leaked)).isEqualTo(200);

    muster("token", "revoke", site.dir("h0"), "--name=hub").exitedWith(0);
    site.stop("h0");
    Files.move(site.dir("h0"), site.dir("aside"));
    Files.move(backup, site.dir("h0"));
    site.startRestored("h0");
    assertThat(statusOf("/v1/status", leaked)).isEqualTo(401);
    assertThat(statusOf("/v1/status", ApiAccess.read(site.dir("h0")).token())).isEqualTo(200);
  }

  /** A copy of a running hub reads {@code last-write} a moment after {@code data/}. */
  @Test
  void aFolderThatWasCopiedWhileItRanHasANewOwnToken() throws Exception {
    String leaked = ApiAccess.read(site.dir("h0")).token();
    site.stop("h0");
    Path oldData = site.copy("h0", "earlier").resolve("data");
    site.start("h0");
    site.add("u0", "60s", 1).exitedWith(0);
    site.total("h0");
    site.stop("h0");
    Path backup = site.copy("h0", "backup");
    Files.move(backup.resolve("data"), oldData.resolveSibling("newer"));
    Files.move(oldData, backup.resolve("data"));

    muster("token", "revoke", site.dir("h0"), "--name=hub").exitedWith(0);
    Files.move(site.dir("h0"), site.dir("aside"));
    Files.move(backup, site.dir("h0"));
    site.startRestored("h0");
    assertThat(statusOf("/v1/status", leaked)).isEqualTo(401);
    assertThat(statusOf("/v1/status", ApiAccess.read(site.dir("h0")).token())).isEqualTo(200);
  }

  static final class InMemory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext test)
        throws IOException {
      Path memory = Path.of("/dev/shm");
      return Files.isWritable(memory)
          ? Files.createTempDirectory(memory, "muster")
          : Files.createTempDirectory("muster");
    }
  }

  /** The folder has the very files that the hub stopped with, and {@code data/} is older still. */
  @Test
  void soHasAFolderWhoseTwoVolumesWentBackToDifferentMoments(
      @TempDir(factory = InMemory.class) Path volume) throws Exception {
    assumeThat(Files.getFileStore(volume)).isNotEqualTo(Files.getFileStore(root));
    String leaked = ApiAccess.read(site.dir("h0")).token();
    site.stop("h0");
    Path oldData = site.copy("h0", "earlier").resolve("data");
    site.start("h0");
    site.add("u0", "60s", 1).exitedWith(0);
    site.total("h0");
    site.stop("h0");
    try (Stream<Path> files = Files.walk(oldData)) {
      for (Path file : files.toList()) {
        Files.copy(file, volume.resolve("data").resolve(oldData.relativize(file)));
      }
    }
    Files.move(site.dir("h0").resolve("data"), oldData.resolveSibling("newer"));
    Files.createSymbolicLink(site.dir("h0").resolve("data"), volume.resolve("data"));
    site.startRestored("h0");
    int status = statusOf("/v1/status", leaked);
    site.stop("h0");

    assertThat(status).isEqualTo(401);
  }

  /** A snapshot that is rolled back has the very files that the hub once stopped with. */
  @Test
  void aRolledBackSnapshotHasANewOwnToken() throws Exception {
    String leaked = ApiAccess.read(site.dir("h0")).token();
    site.stop("h0");
    site.startRestored("h0");

    assertThat(statusOf("/v1/status", leaked)).isEqualTo(401);
  }

  @Test
  void aRestoredHubOpensNothingWhileItIsLostAndDropsItsOldTokens() throws Exception {
    site.append("u0", "60s", "{'kind':'casualty','key':'C-1','op':'set','value':'Jane Doe'}")
        .exitedWith(0);
    muster("token", "add", site.dir("h0"), "--name=desk", "-o", root.resolve("desk")).exitedWith(0);
    site.total("h0");
    site.stop("h0", "h1", "h2");

    site.startRestored("h0");

    URLConnection query = get("/v1/query?kind=casualty", ApiAccess.read(site.dir("h0")).token());
    try (InputStream reply = query.getInputStream()) {
      assertThat(reply).asString(StandardCharsets.UTF_8).contains("C-1").doesNotContain("Jane Doe");
    }
    assertThat(muster("token", "list", site.dir("h0")).out()).doesNotContain("desk");
  }

  private HttpURLConnection get(String path, String token) throws IOException {
    URI uri = URI.create(ApiAccess.read(site.dir("h0")).url() + path);
    HttpURLConnection request = (HttpURLConnection) uri.toURL().openConnection();
    request.setRequestProperty("Authorization", "Bearer " + token);
    return request;
  }

  private int statusOf(String path, String token) throws IOException {
    HttpURLConnection request = get(path, token);
    try {
      return request.getResponseCode();
    } finally {
      request.disconnect();
    }
  }

  private Ran order(Object... arguments) {
    return muster(
        Stream.concat(
                Stream.of("erase", site.authority, "--hub", site.dir("h0"), "-o", site.change),
                Stream.of(arguments))
            .toArray());
  }

  /** Saves a record with an attachment. */
  private Written write(String key, long timeMillis) throws IOException {
    byte[] photo = new byte[10_000];
    random.nextBytes(photo);
    try (Unit unit = Unit.open(site.dir("u0"))) {
      List<Attachment> files =
          List.of(unit.attachments().add(new ByteArrayInputStream(photo), null));
      FieldRecord bare = KeyedRecords.entry("casualty", key, timeMillis, 40, random);
      FieldRecord record = bare.with(bare.details().withAttachments(files));
      RecordId id = unit.append(record);
      assertThat(unit.attachments().awaitSaved(files, Duration.ofMinutes(1))).isTrue();
      return new Written(id, record);
    }
  }

  private List<KeyState> keysAt(String hub, WantedKey... wanted) throws IOException {
    return HubClient.open(site.dir(hub))
        .recordKeys(site.view(hub).roster().cluster(), List.of(wanted));
  }

  private List<Path> filesOf(Written written) throws IOException {
    String hash = written.record.details().attachments().getFirst().hash().hex();
    try (Stream<Path> all = Files.walk(root)) {
      return all.filter(file -> file.toString().contains(hash)).toList();
    }
  }
}
