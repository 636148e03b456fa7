package muster.cli.admin;

import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import muster.cli.read.RunningCluster;
import muster.client.read.HubClient;
import muster.client.read.HubStatus;
import muster.hub.HubOptions;
import muster.proof.crypto.Hash;
import muster.proof.log.Attachment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Attachments on real hubs, through the commands and the APIs. */
class AttachmentsTest extends OnAFreshCluster {
  private static final String REPORT =
      "{'kind':'road','key':'R1','op':'set','value':'closed','attach':[%s]}";

  /** What commands say when a peer or a disk has not answered in time. */
  private static final Pattern LATE =
      Pattern.compile(
          "a hub did not answer|hubs gave their shares|busy with attachments|only just found"
              + "|too few hubs|hub has no record that names|copy is provisional|NOT SAVED:");

  @Test
  void aPhotoIsListedAndFetchedAtAnyHubByTokensOfItsKind() throws Exception {
    site.start("h0", "h1", "h2");
    Path photo = photo("bridge.jpg", 3_000_000);
    attach("u0", "60s", photo).exitedWith(0);
    attach("u1", "60s", photo("other.png", 10)).exitedWith(0);
    assertThat(site.dir("u0").resolve("attachments")).isEmptyDirectory();

    JsonNode row =
        muster("query", site.dir("h2"), "--kind=road", "--fresh=60s", "--json")
            .exitedWith(0)
            .json()
            .at("/results/0");
    assertThat(row.path("contested").asBoolean(true)).isFalse();
    assertThat(row.at("/candidates/0/attachments/0").toString())
        .isEqualTo(
            "{\"sha256\":\"%s\",\"size\":3000000,\"type\":\"image/jpeg\"}"
                .formatted(hashOf(photo)));
    String sampled =
        eventually(
            () -> muster("sample", site.dir("h1")).out(),
            out -> out.contains("of u0 seq 0: ") && !out.contains("of u0 seq 0: at_risk"));
    assertThat(sampled).contains("attachment of u0 seq 0: available");
    inTime("fetch", site.dir("h2"), hashOf(photo)).exitedWith(0);
    muster("fetch", site.dir("h2"), Hash.ZERO).exitedWith(3);

    site.stop("h0");
    site.total("h2");
    assertFetched(token("road"), photo);
    Path refused = root.resolve("refused");
    assertThat(inTime("fetch", token("supply"), hashOf(photo), "-o", refused).exitedWith(1).err())
        .contains("another kind");
    assertThat(refused).doesNotExist();
  }

  @Test
  void badAttachmentsWriteNothing() throws IOException {
    Path huge = root.resolve("huge");
    try (RandomAccessFile file = new RandomAccessFile(huge.toFile(), "rw")) {
      file.setLength(Attachment.MAX_BYTES + 1L);
    }
    assertThat(attach("u0", "0s", huge).exitedWith(2).err()).contains("100 MiB");
    assertThat(attach("u0", "0s", root.resolve("absent")).exitedWith(2).err()).contains("line 1");
    site.append(
            "u0",
            "0s",
            REPORT.formatted("'" + photo("a", 1) + "'"),
            REPORT.formatted("{'sha256':'" + Hash.ZERO + "','size':1}"))
        .exitedWith(2);
    JsonNode status = muster("status", site.dir("u0"), "--json").json();
    assertThat(status.path("queued").asInt(-1)).isZero();
    assertThat(status.path("unsaved_attachments").asInt(-1)).isZero();
  }

  @Test
  void anUnsentPhotoIsInABackupAndPassesToASuccessor() throws Exception {
    Path photo = photo("bridge.jpg", 200_000);
    attach("u0", "0s", photo).exitedWith(3);
    muster("backup", site.dir("u0"), "-o", site.dir("copy")).exitedWith(0);
    enrolSuccessor();

    muster("carry", site.dir("copy"), site.dir("new"), "--wait=60s").exitedWith(0);
    assertFetched("h1", photo);
  }

  @Test
  void aCarryNamesThePhotoThatIsDamagedAndTakesTheRest() throws Exception {
    Path sound = photo("sound.jpg", 2_000);
    Path rotten = photo("rotten.jpg", 3_000);
    attach("u0", "0s", rotten).exitedWith(3);
    attach("u0", "0s", sound).exitedWith(3);
    Files.write(site.dir("u0").resolve("attachments/" + hashOf(rotten)), new byte[3_000]);
    enrolSuccessor();

    assertThat(muster("carry", site.dir("u0"), site.dir("new"), "--wait=60s").exitedWith(1).err())
        .contains("NOT CARRIED", "" + hashOf(rotten));

    assertFetched("h1", sound);
  }

  private void enrolSuccessor() throws IOException {
    site.start("h0", "h1", "h2").total("h0");
    site.sign("revoke", "u0", "--keep", 0, "--hub", site.dir("h0")).exitedWith(0);
    site.sign("add", "--name", "u0", "--request", site.keygen("new")).exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.join("new", 0).exitedWith(0);
  }

  @Test
  void aPhotoThatIsLateSurvivesTheLossOfTheOutboxAndReachesALaterExport() throws Exception {
    Path photo = photo("bridge.jpg", 200_000);
    attach("u0", "0s", photo).exitedWith(3);
    muster("export", site.dir("u0"), "-o", root.resolve("stick")).exitedWith(0);
    site.start("h0", "h1", "h2").total("h0");
    muster("ingest", site.dir("h0"), Files.copy(root.resolve("stick"), root.resolve("alone")))
        .exitedWith(3);
    site.total("h1");
    muster("export", site.dir("h0"), "-o", root.resolve("1")).exitedWith(3);
    muster("verify", root.resolve("1"), "--trust", site.trust).exitedWith(3);
    muster("export", site.dir("h0"), "-o", root.resolve("2"), "--since", root.resolve("1"))
        .exitedWith(3);

    Files.move(site.dir("u0").resolve("data"), root.resolve("aside"));
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);
    inTime("export", site.dir("h0"), "-o", root.resolve("3"), "--since", root.resolve("2"))
        .exitedWith(0);
    assertThat(root.resolve("3.attachments/" + hashOf(photo))).hasSameBinaryContentAs(photo);
  }

  @Test
  void aPhotoThatIsLateFailsNoSample() throws Exception {
    attach("u0", "0s", photo("bridge.jpg", 2_000)).exitedWith(3);
    muster("export", site.dir("u0"), "-o", root.resolve("stick")).exitedWith(0);
    site.start("h0", "h1", "h2").total("h0");
    muster("ingest", site.dir("h0"), Files.copy(root.resolve("stick"), root.resolve("alone")))
        .exitedWith(3);
    List.of("h1", "h2", "h0").forEach(site::total);

    assertThat(muster("sample", site.dir("h0")).exitedWith(0).out())
        .contains("attachment of u0 seq 0: unsaved");

    site.stop("h1", "h2");
    assertThat(muster("sample", site.dir("h0")).out()).contains("attachment of u0 seq 0: at_risk");
  }

  @Test
  void aPhotoWhoseSharesWereDeletedAtEveryHubFailsASample() throws Exception {
    site.start("h0", "h1", "h2");
    attach("u0", "60s", photo("bridge.jpg", 2_000)).exitedWith(0);
    List.of("h1", "h2", "h0").forEach(site::total);
    site.stop("h0", "h1", "h2");
    for (String hub : List.of("h0", "h1", "h2")) {
      Files.move(site.dir(hub).resolve("data/shares"), root.resolve("shares-of-" + hub));
    }
    site.start("h0", "h1", "h2");
    List.of("h1", "h2", "h0").forEach(site::total);

    assertThat(muster("sample", site.dir("h0")).exitedWith(3).out())
        .contains("attachment of u0 seq 0: at_risk");
  }

  @Test
  void andIsCarriedFromABranchOfTheSameUnit() throws Exception {
    site.copy("u0", "clone");
    Path photo = photo("bridge.jpg", 200_000);
    attach("clone", "0s", photo).exitedWith(3);
    site.start("h0", "h1", "h2").add("u0", "60s", 1).exitedWith(0);

    muster("carry", site.dir("clone"), "--wait=60s").exitedWith(0);
    assertFetched("h1", photo);
  }

  @Test
  void exportsOfUnitsAndHubsHaveTheFilesAndIngestSavesThem() throws Exception {
    Path photo = photo("bridge.jpg", 2_500_000);
    attach("u0", "0s", photo).exitedWith(3);
    muster("export", site.dir("u0"), "-o", root.resolve("stick")).exitedWith(0);
    site.start("h0", "h1", "h2").total("h0");

    Path alone = Files.copy(root.resolve("stick"), root.resolve("alone"));
    assertThat(muster("ingest", site.dir("h0"), alone).exitedWith(3).err())
        .contains("neither saved nor in");
    inTime("ingest", site.dir("h0"), root.resolve("stick")).exitedWith(0);
    inTime("ingest", site.dir("h1"), root.resolve("stick")).exitedWith(0);

    site.total("h2");
    inTime("export", site.dir("h2"), "-o", root.resolve("backup")).exitedWith(0);
    assertThat(root.resolve("backup.attachments/" + hashOf(photo))).hasSameBinaryContentAs(photo);
  }

  @Test
  void sharesOutliveTheReplacementOfEveryHub() throws Exception {
    Path photo = photo("bridge.jpg", 1_000_000);
    site.start("h0", "h1", "h2");
    attach("u0", "60s", photo).exitedWith(0);
    site.sign(
            "add", site.csv(List.of("h3", "h4", "h5")), "--retire=h0", "--retire=h1", "--retire=h2")
        .exitedWith(0);
    // Room for records, and not for shares.
    AtomicLong freeBytes = new AtomicLong((40 << 20) + 500_000);
    for (String hub : List.of("h3", "h4", "h5")) {
      muster("join", site.dir(hub), "--trust", site.trust, "--roster", site.change).exitedWith(0);
      site.startOnDiskWhose("freeBytes", freeBytes::get, hub, HubOptions.DEFAULT);
    }
    RunningCluster.withLongerWaits(
        wait -> muster("roster", "submit", site.dir("h0"), site.change, wait).exitedWith(3).out(),
        out -> out.startsWith("Saved"));
    site.total("h3");
    site.total("h4");
    assertThat(muster("roster", "submit", site.dir("h3"), site.change, "--wait=5s").out())
        .contains("The hand-over is NOT done");
    assertThat(HubClient.open(site.dir("h0")).status().safeToStop()).isFalse();

    freeBytes.set(1L << 40);
    eventually(() -> site.submit("h3").json(), now -> now.path("handed_over").asBoolean());
    eventually(() -> HubClient.open(site.dir("h0")).status(), HubStatus::safeToStop);
    site.stop("h0", "h1", "h2", "h3");
    assertFetched("h5", photo);
  }

  @ParameterizedTest
  @ValueSource(strings = {"h5", "h4,h3"})
  void hubsThatAForkWouldStrandMustBeExportedFirst(String keptHubs) throws Exception {
    Path photo = photo("bridge.jpg", 1_000);
    Path rival = root.resolve("rival");
    muster(
            "roster",
            "add",
            site.copy("authority", "old"),
            site.csv(List.of("h3", "h4")),
            "--retire=h0,h1,h2",
            "-o",
            rival)
        .exitedWith(0);
    for (String node : List.of("h3", "h4", "u0")) {
      muster("join", site.dir(node), "--trust", site.trust, "--roster", rival).exitedWith(0);
    }
    site.start("h0", "h1", "h2");
    assertThat(muster("roster", "submit", site.dir("h0"), rival, "--wait=60s").exitedWith(3).out())
        .startsWith("Saved");
    site.start("h3", "h4");
    attach("u0", "60s", photo("road.jpg", 500)).exitedWith(0);
    Path early = root.resolve("early");
    site.total("h3");
    inTime("export", site.dir("h3"), "-o", early).exitedWith(0);
    attach("u0", "60s", photo).exitedWith(0);
    site.total("h3");
    site.sign("add", site.csv(List.of(keptHubs.split(",")))).exitedWith(0);
    String kept = muster("roster", "show", site.authority, "--json").json().path("root").asText();

    assertThat(
            site.sign("resolve-fork", "--hub", site.dir("h3"), "--keep", kept, "--force")
                .exitedWith(2)
                .err())
        .contains("Only h3, h4 may have");
    assertThat(
            site.sign(
                    "resolve-fork",
                    "--hub",
                    site.dir("h3"),
                    "--seen",
                    early,
                    "--keep",
                    kept,
                    "--force")
                .exitedWith(2)
                .err())
        .contains("The export lacks records");

    Path export = root.resolve("undone");
    inTime("export", site.dir("h3"), "-o", export).exitedWith(0);
    site.stop("h3", "h4");
    site.sign("resolve-fork", "--seen", export, "--keep", kept, "--force").exitedWith(0);
    inTime("ingest", site.dir("h0"), site.change).exitedWith(0);
    inTime("ingest", site.dir("h0"), export).exitedWith(0);
    assertFetched(site.dir("h0"), photo);
  }

  @Test
  void theLastHubWithAPhotoIsNotSafeToStopUntilAnotherHasItBack() throws Exception {
    Path photo = photo("bridge.jpg", 1_000_000);
    site.start("h0", "h1");
    attach("u0", "60s", photo).exitedWith(0);
    site.stop("h1");
    Files.move(site.dir("h1").resolve("data/shares"), root.resolve("aside"));
    // Room for records, and not for shares.
    AtomicLong freeBytes = new AtomicLong((40 << 20) + 500_000);
    for (String hub : List.of("h1", "h2")) {
      site.startOnDiskWhose("freeBytes", freeBytes::get, hub, HubOptions.DEFAULT);
    }
    HubClient last = HubClient.open(site.dir("h0"));

    HubStatus early =
        eventually(last::status, now -> now.safeToStop() || now.stopAdvice().contains("shares"));
    assertThat(early.stopAdvice()).contains("h1", "h2", "lack shares");

    freeBytes.set(1L << 40);
    eventually(last::status, HubStatus::safeToStop);
    site.stop("h0");
    assertFetched("h2", photo);
  }

  @Test
  void aUnitsExportHasTheUnsentFilesOfRecordsThatItNoLongerKeeps() throws IOException {
    Path photo = photo("bridge.jpg", 1_000);
    attach("u0", "0s", photo).exitedWith(3);
    Files.move(site.dir("u0").resolve("data"), root.resolve("aside"));
    site.add("u0", "0s", 1).exitedWith(3);

    muster("export", site.dir("u0"), "-o", root.resolve("stick")).exitedWith(0);

    assertThat(root.resolve("stick.attachments/" + hashOf(photo))).hasSameBinaryContentAs(photo);
  }

  @Test
  void aBackupOrExportNamesARottenPhotoAndTheExportCanBeFinished() throws IOException {
    Path photo = photo("bridge.jpg", 1_000);
    attach("u0", "0s", photo).exitedWith(3);
    Path kept =
        Files.write(site.dir("u0").resolve("attachments/" + hashOf(photo)), new byte[1_000]);

    assertThat(muster("backup", site.dir("u0"), "-o", site.dir("copy")).exitedWith(1).err())
        .contains(hashOf(photo).hex());
    assertThat(muster("export", site.dir("u0"), "-o", root.resolve("stick")).exitedWith(3).out())
        .contains(hashOf(photo).hex());

    Files.write(kept, Files.readAllBytes(photo));
    muster("export", site.dir("u0"), "-o", root.resolve("stick")).exitedWith(0);
    assertThat(root.resolve("stick.attachments/" + hashOf(photo))).hasSameBinaryContentAs(photo);
  }

  @Test
  void emptyFilesOfManyProtectedRecordsAreSaved() throws Exception {
    Path empty = photo("failed.jpg", 0);
    site.start("h0", "h1", "h2");
    site.sign("kind", "road", "--erasable").exitedWith(0);
    site.submit("h0").exitedWith(0);
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);

    site.append(
            "u0",
            "60s",
            IntStream.range(0, 120)
                .mapToObj(road ->
                    "{'kind':'road','key':'R%d','op':'set','value':1,'attach':['%s']}"
                        .formatted(road, empty))
                .toArray(String[]::new))
        .exitedWith(0);

    assertFetched("h1", empty);
  }

  private RunningCluster.Ran attach(String unit, String wait, Path file) throws IOException {
    return site.append(unit, wait, REPORT.formatted("'" + file + "'"));
  }

  private Path photo(String name, int size) throws IOException {
    byte[] bytes = new byte[size];
    new SplittableRandom(size).nextBytes(bytes);
    return Files.write(root.resolve(name), bytes);
  }

  private Path token(String kind) {
    muster("token", "add", site.dir("h2"), "--name", kind, "--kind", kind, "-o", root.resolve(kind))
        .exitedWith(0);
    return root.resolve(kind);
  }

  private void assertFetched(String hub, Path photo) throws Exception {
    // A hub that gives a fresh answer hears a holder of each saved file.
    site.total(hub);
    assertFetched(site.dir(hub), photo);
  }

  private void assertFetched(Path access, Path photo) throws Exception {
    inTime("fetch", access, hashOf(photo), "-o", root.resolve("fetched")).exitedWith(0);
    assertThat(root.resolve("fetched")).hasSameBinaryContentAs(photo);
  }

  /** The first run that does not end in a timeout. Any other failure stands. */
  private static RunningCluster.Ran inTime(Object... command) throws Exception {
    return eventually(
        () -> muster(command),
        ran -> ran.exitCode() == 0 || !LATE.matcher(ran.out() + ran.err()).find());
  }

  private static Hash hashOf(Path file) throws IOException {
    return Hash.of(Files.readAllBytes(file));
  }
}
