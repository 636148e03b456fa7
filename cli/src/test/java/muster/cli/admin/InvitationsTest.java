package muster.cli.admin;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.zxing.BinaryBitmap;
import com.google.zxing.DecodeHintType;
import com.google.zxing.ReaderException;
import com.google.zxing.client.j2se.BufferedImageLuminanceSource;
import com.google.zxing.common.HybridBinarizer;
import com.google.zxing.qrcode.QRCodeReader;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.imageio.ImageIO;
import muster.cli.read.RunningCluster.Ran;
import muster.cli.source.ExportedAttachments;
import muster.client.read.HubClient;
import muster.client.unit.Unit;
import muster.io.folder.Invitation;
import muster.proof.log.Run;
import muster.protocol.unit.RosterFollower;
import muster.protocol.unit.SharedChecks;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class InvitationsTest extends OnAFreshCluster {
  private static final String CASUALTY =
      "{'kind':'casualty','key':'C-1','op':'set','value':{'name':'A SECRET NAME'}}";

  private Path invite(Object... options) throws IOException {
    Path folder = root.resolve("invitations");
    muster(
            Stream.concat(
                    Stream.of("roster", "invite", site.authority, "-o", folder), Stream.of(options))
                .toArray())
        .exitedWith(0);
    Files.copy(folder.resolve("change"), site.change, StandardCopyOption.REPLACE_EXISTING);
    return folder;
  }

  private Ran join(String device, Path invitation) {
    return muster("join", site.dir(device), "--invite", invitation);
  }

  private void publish() throws IOException {
    site.start("h0", "h1", "h2").submit("h0").exitedWith(0);
  }

  private Ran withdrawUnused() {
    return site.sign("revoke", "--unused", "--hub", site.dir("h1")).exitedWith(0);
  }

  private Ran revokeUnused() {
    withdrawUnused();
    return withdrawUnused();
  }

  private void ingest(String device) {
    Path export = root.resolve(device + ".export");
    muster("export", site.dir(device), "-o", export).exitedWith(0);
    muster("ingest", site.dir("h0"), export).exitedWith(0);
  }

  @Test
  void theTextOfAQrCodeQueuesSealedRecordsWithNoLink() throws IOException, ReaderException {
    site.sign("kind", "casualty", "--seal", site.keygen("medic")).exitedWith(0);
    Path folder = invite("--count", 2, "--writes", "casualty");
    var image = new BufferedImageLuminanceSource(ImageIO.read(folder.resolve("u3.png").toFile()));
    String scanned =
        new QRCodeReader()
            .decode(
                new BinaryBitmap(new HybridBinarizer(image)),
                Map.of(DecodeHintType.PURE_BARCODE, true))
            .getText();
    assertThat(folder.resolve("u3.invite")).hasContent(scanned);

    join("a", Files.writeString(root.resolve("scanned"), scanned)).exitedWith(0);
    site.append("a", "0s", CASUALTY).exitedWith(3);
    assertThat(site.add("a", "0s", 1).exitedWith(2).err()).contains("grant");
    assertThat(muster("status", site.dir("a")).exitedWith(0).out()).contains("1 in the outbox");
    RandomInvitationsTest.assertNoFileHas("A SECRET NAME", site.dir("a"));

    publish();
    muster("flush", site.dir("a")).exitedWith(0);
    assertThat(
            muster(
                    "query",
                    site.dir("h1"),
                    "--kind",
                    "casualty",
                    "--fresh",
                    "60s",
                    "--reader",
                    site.dir("medic"))
                .out())
        .contains("A SECRET NAME");
    site.join("a", 2).exitedWith(0);
    assertThat(site.sign("kind", "casualty", "--seal", "u3").exitedWith(2).err())
        .contains("invited");
  }

  @Test
  void anAuditorAcceptsItsDecisionsFromBeforeAndAfterItsFirstLink() throws IOException {
    join("a", invite("--count", 1).resolve("u2.invite")).exitedWith(0);
    site.append("a", "0s", "{'kind':'road','key':'R1','op':'set','value':{'state':'open'}}");
    List<Object> decide =
        List.of(
            "decide", site.dir("a"), "--hub", site.dir("h0"), "--require", "road:R1:state=open");
    muster(
            Stream.concat(
                    decide.stream(),
                    Stream.of("--ref", "D1", "--override", "no link", "--wait", "0s"))
                .toArray())
        .exitedWith(4);
    publish();
    muster(Stream.concat(decide.stream(), Stream.of("--ref", "D2", "--fresh", "60s")).toArray())
        .exitedWith(0);

    assertThat(muster("audit", site.dir("h0"), "--decisions", "--trust", site.trust).out())
        .contains("1 go, 0 no-go, 1 override, 0 invalid");
  }

  @Test
  void aDeviceThatHasNeverHadALinkIsHeardByPouchAndACopyIsNot() throws IOException {
    Path invitation = invite("--name", "north").resolve("north.invite");
    Path stick = root.resolve("stick");
    for (String device : List.of("a", "copy")) {
      join(device, invitation).exitedWith(0);
      site.add(device, "0s", 1).exitedWith(3);
    }
    assertThat(muster("pouch", "put", site.dir("a"), stick).exitedWith(3).err())
        .contains("only its invitation");
    publish();
    muster("pouch", "deliver", stick, "--hub", site.dir("h0")).exitedWith(0);

    muster("pouch", "put", site.dir("a"), stick).exitedWith(0);
    muster("pouch", "deliver", stick, "--hub", site.dir("h0")).exitedWith(0);
    muster("pouch", "take", site.dir("a"), stick).exitedWith(0);

    muster("pouch", "put", site.dir("copy"), stick).exitedWith(0);
    assertThat(muster("pouch", "deliver", stick, "--hub", site.dir("h0")).exitedWith(3).out())
        .contains("another device");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE"})
  void anInvitationMayBeSavedWithAByteOrderMark(Charset charset) throws IOException {
    Path folder = invite("--count", 1);
    String text = "\uFEFF" + Files.readString(folder.resolve("u2.invite")).replace("\n", "\r\n");

    assertThat(join("a", folder.resolve("u2.png")).exitedWith(2).err()).contains("Scan it");
    join("a", Files.write(root.resolve("scanned"), text.getBytes(charset))).exitedWith(0);
  }

  @Test
  void aDamagedInvitationOrAUsedFolderIsRefused() throws IOException {
    Path folder = invite("--name", "north,south");
    String text = Files.readString(folder.resolve("north.invite"));
    Path damaged = root.resolve("damaged");
    for (int at = 0; at < text.length() - 1; at += 7) {
      Files.writeString(
          damaged,
          text.substring(0, at) + (text.charAt(at) == 'A' ? 'B' : 'A') + text.substring(at + 1));
      join("a", damaged).exitedWith(2);
      join("a", Files.writeString(damaged, text.substring(0, at))).exitedWith(2);
    }
    assertThat(site.dir("a")).doesNotExist();

    join("u0", folder.resolve("north.invite")).exitedWith(2);
    join("a", folder.resolve("north.invite")).exitedWith(0);
    String key = Files.readString(site.dir("a").resolve("key"));
    join("a", folder.resolve("north.invite")).exitedWith(0);
    assertThat(join("a", folder.resolve("south.invite")).exitedWith(0).out()).contains("south");
    site.add("a", "0s", 1).exitedWith(3);
    join("a", folder.resolve("north.invite")).exitedWith(2);
    assertThat(site.dir("a").resolve("key")).hasContent(key);
  }

  @Test
  void hubsRefuseALateDeviceUntilItsRecordsAreIngested() throws IOException {
    Path file = invite("--count", 1, "--expires", "1s").resolve("u2.invite");
    Invitation real = Invitation.read(file);
    publish();
    RandomInvitationsTest.await(() -> System.currentTimeMillis() > real.expiresMillis());
    assertThat(join("a", file).exitedWith(1).err()).contains("expired");

    Files.writeString(file, new Invitation(real.key(), 1L << 50, real.excerpt()).text());
    assertThat(join("a", file).exitedWith(1).err()).contains("expired");
    site.add("a", "0s", 5).exitedWith(3);
    ingest("a");
    assertThat(site.total("h0")).isEqualTo(5);
    site.add("a", "60s", 2).exitedWith(0);
  }

  @Test
  void aDeviceWithNoLinkIsStillNamedAsSilentOnceLeftoversAreWithdrawn() throws IOException {
    Path folder = invite("--count", 3);
    join("offline", folder.resolve("u2.invite")).exitedWith(0);
    site.add("offline", "0s", 7).exitedWith(3);
    publish();
    withdrawUnused();
    join("meanwhile", folder.resolve("u3.invite")).exitedWith(0);
    site.add("meanwhile", "60s", 10).exitedWith(0);
    site.submit("h1").exitedWith(0);
    Stream.of("h0", "h1", "h2").forEach(site::total);

    assertThat(muster("status", site.dir("h0"), "--json").json().path("silent").toString())
        .contains("u2");
    assertThat(join("stranger", folder.resolve("u4.invite")).exitedWith(1).err())
        .contains("expired");
    ingest("offline");
    site.total("h1");
    site.total("h2");
    site.add("offline", "60s", 100).exitedWith(0);
    assertThat(site.total("h2")).isEqualTo(117);
  }

  @Test
  void leftoversAreRevokedAndAnOfflineDeviceCarriesOn() throws IOException {
    Path folder = invite("--count", 3);
    join("offline", folder.resolve("u3.invite")).exitedWith(0);
    site.add("offline", "0s", 7).exitedWith(3);
    publish();
    assertThat(join("idle", folder.resolve("u2.invite")).exitedWith(0).out()).contains("let it in");
    RandomInvitationsTest.await(() ->
        muster("status", site.dir("h1"), "--json").json().at("/invitations/unused").size() == 2);

    assertThat(revokeUnused().out()).contains("Revoke u3", "Revoke u4").doesNotContain("u2");
    site.submit("h1").exitedWith(0);
    RandomInvitationsTest.await(() ->
        Stream.of("h0", "h1", "h2").allMatch(hub -> site.view(hub).roster().revoked().size() == 2));
    assertThat(join("late", folder.resolve("u4.invite")).exitedWith(1).err()).contains("revoked");
    site.add("idle", "60s", 1).exitedWith(0);

    Files.delete(folder.resolve("u3.invite"));
    invite("--name", "u3");
    site.submit("h0").exitedWith(0);
    join("again", folder.resolve("u3.invite")).exitedWith(0);
    muster("carry", site.dir("offline"), site.dir("again")).exitedWith(0);
    assertThat(site.total("h2")).isEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 0})
  void aDeviceThatComesWhileThatChangeTravelsLosesNothingInSilence(int keep) throws IOException {
    Path folder = invite("--count", 2);
    publish();
    revokeUnused();
    join("late", folder.resolve("u2.invite")).exitedWith(0);
    site.add("late", "60s", 7).exitedWith(0);

    assertThat(site.submit("h1").exitedWith(1).err())
        .contains("u2 has 1 record")
        .doesNotContain("u3");
    assertThat(site.total("h1")).isEqualTo(7);

    site.sign("revoke", "u2", "--keep", keep, "--hub", site.dir("h1")).exitedWith(0);
    site.submit("h1").exitedWith(0);
    assertThat(site.total("h1")).isEqualTo(7 * keep);
    assertThat(site.view("h1").roster().revoked()).hasSize(2);
  }

  @Test
  void aSecondSubmitNamesADeviceThatCameAtAHubWhichHeardLate() throws IOException {
    Path folder = invite("--count", 1);
    publish();
    revokeUnused();
    join("late", folder.resolve("u2.invite")).exitedWith(0);
    site.add("late", "60s", 7).exitedWith(0);
    site.total("h1");
    HubClient.open(site.dir("h1")).ingestChecked(ChangeFile.read(site.change).runs());

    assertThat(site.submit("h1").exitedWith(1).err()).contains("u2 has 1 record");
  }

  /** The stranger has fewer records than the hubs, as many, or more. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void afterARestoreOnlyTheDeviceThatBeganALogGoesOnWithIt(int queued) throws IOException {
    Path invitation = invite("--count", 1).resolve("u2.invite");
    join("stranger", invitation).exitedWith(0);
    site.add("stranger", "0s", IntStream.generate(() -> 900).limit(queued).toArray());
    publish();
    join("device", invitation).exitedWith(0);
    site.add("device", "60s", 5).exitedWith(0);
    Path export = export();
    Files.delete(ExportedAttachments.folderOf(export).resolve("devices"));
    site.add("device", "60s", 20).exitedWith(0);
    restore(export);

    site.join("stranger", 3);
    assertThat(muster("flush", site.dir("stranger"), "--wait=3s").exitCode()).isNotZero();
    Path stick = root.resolve("stick");
    site.add("stranger", "0s", 900);
    muster("pouch", "put", site.dir("stranger"), stick);
    muster("pouch", "deliver", stick, "--hub", site.dir("h3"));

    site.join("device", 3).exitedWith(0);
    site.add("device", "60s", 100).exitedWith(0);
    assertThat(site.total("h4")).isEqualTo(125);
  }

  @Test
  void afterARestoreAStrangerIsRefusedBeforeTheIngestAndWithTheTrueLog() throws IOException {
    assertThat(totalAfterStrangersTryARestoreFrom(this::export)).isEqualTo(105);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/used-invitation-works-after-restore.md",
      withExceptions = AssertionError.class)
  void alsoIfTheExportHasNoListOfDevices() throws IOException {
    Supplier<Path> fileAlone =
        () -> assertDoesNotThrow(() -> Files.move(export(), root.resolve("alone")));

    assertThat(totalAfterStrangersTryARestoreFrom(fileAlone)).isEqualTo(105);
  }

  private long totalAfterStrangersTryARestoreFrom(Supplier<Path> backUp) throws IOException {
    Path invitation = invite("--count", 1).resolve("u2.invite");
    join("early", invitation).exitedWith(0);
    site.add("early", "0s", 9_000, 9_000);
    join("informed", invitation).exitedWith(0);
    publish();
    join("device", invitation).exitedWith(0);
    site.add("device", "60s", 5).exitedWith(0);
    // This stands for a changed program, which learns the log's end from a hub.
    FileUtils.copyDirectory(
        site.dir("device").resolve("data").toFile(), site.dir("informed").resolve("data").toFile());
    Path export = backUp.get();

    replaceEveryHub(export);
    site.join("early", 3);
    muster("flush", site.dir("early"), "--wait=2s");
    ingest(export);
    site.join("informed", 3);
    site.add("informed", "3s", 900);

    site.join("device", 3).exitedWith(0);
    site.add("device", "60s", 100).exitedWith(0);
    return site.total("h4");
  }

  @Test
  void afterARestoreADeviceGivesBackTheRecordsThatOnlyAProofExpects() throws IOException {
    Path invitation = invite("--count", 1).resolve("u2.invite");
    publish();
    Path export = export();
    join("device", invitation).exitedWith(0);
    site.add("device", "60s", 5).exitedWith(0);
    Path proof = root.resolve("proof");
    muster("prove", site.dir("h0"), "--fresh=60s", "-o", proof).exitedWith(0);
    replaceEveryHub(proof);
    muster("ingest", site.dir("h3"), export).exitedWith(0);

    site.join("device", 3).exitedWith(0);
    muster("flush", site.dir("device"), "--wait=10s").exitedWith(0);
    assertThat(site.total("h4")).isEqualTo(5);
  }

  @Test
  void alsoWhenALongerBranchOfItsLogIsExpectedToo() throws Exception {
    Path invitation = invite("--count", 1).resolve("u2.invite");
    publish();
    join("device", invitation).exitedWith(0);
    site.add("device", "60s", 1).exitedWith(0);
    site.copy("device", "twin");
    site.stop("h0", "h1", "h2");
    site.add("device", "0s", 10);
    site.add("twin", "0s", 100, 100, 100);
    site.start("h0", "h1", "h2");
    muster("flush", site.dir("twin"), "--wait=60s").exitedWith(0);
    muster("flush", site.dir("device"), "--wait=60s").exitedWith(0);
    Path proof = root.resolve("proof");
    muster("prove", site.dir("h0"), "--fresh=60s", "-o", proof).exitedWith(0);
    replaceEveryHub(proof);
    site.add("device", "0s", 1_000, 1_000, 1_000);

    site.join("device", 3).exitedWith(0);
    RandomInvitationsTest.await(() -> site.view("h3").awaited().size() == 2);
    try (Unit _ = Unit.open(site.dir("device"))) {
      RandomInvitationsTest.await(() -> site.view("h3").awaited().size() == 1);
    }
    site.join("twin", 3).exitedWith(0);
    muster("flush", site.dir("twin"), "--wait=60s").exitedWith(0);
    muster("flush", site.dir("device"), "--wait=60s").exitedWith(0);
    assertThat(site.total("h4")).isEqualTo(3_311);
  }

  @Test
  void alsoALargeOneFromBehindABacklogAndAfterAStrangerHasTried() throws IOException {
    Path invitation = invite("--count", 1).resolve("u2.invite");
    join("stranger", invitation).exitedWith(0);
    site.add("stranger", "0s", 9_000, 9_000);
    publish();
    join("device", invitation).exitedWith(0);
    String large =
        "{'kind':'road','key':'R1','op':'set','value':'closed','blob':'%s'}"
            .formatted("A".repeat(800_000));
    site.append("device", "60s", large).exitedWith(0);
    Path proof = root.resolve("proof");
    muster("prove", site.dir("h0"), "--fresh=60s", "-o", proof).exitedWith(0);
    site.add("device", "60s", 5).exitedWith(0);
    replaceEveryHub(proof);
    site.add("device", "0s", IntStream.generate(() -> 1).limit(3_000).toArray());

    site.join("stranger", 3);
    muster("flush", site.dir("stranger"), "--wait=2s").exitedWith(3);
    site.join("device", 3).exitedWith(0);
    muster("flush", site.dir("device"), "--wait=60s").exitedWith(0);
    assertThat(site.total("h4")).isEqualTo(3_005);
  }

  @Test
  void verifyPassesOverTheFolderThatAShellNamesWithAnExport() throws IOException {
    Path invitation = invite("--count", 1).resolve("u2.invite");
    publish();
    join("device", invitation).exitedWith(0);
    site.add("device", "60s", 5).exitedWith(0);
    Path export = export();
    Path beside = ExportedAttachments.folderOf(export);

    assertThat(beside).isDirectory();
    muster("verify", export, beside, "--trust", site.trust).exitedWith(0);
    muster("verify", export, site.dir("h0"), "--trust", site.trust).exitedWith(2);
  }

  @Test
  void afterARestoreADeviceWithNoRecordInTheExportIsNotTooLate() throws IOException {
    Path file = invite("--count", 1, "--expires", "1s").resolve("u2.invite");
    Invitation real = Invitation.read(file);
    // The device is in time however slow this machine is. Hubs go by the roster's expiry.
    Files.writeString(file, new Invitation(real.key(), 1L << 50, real.excerpt()).text());
    join("device", file);
    site.add("device", "0s", 5).exitedWith(3);
    RandomInvitationsTest.await(() -> System.currentTimeMillis() > real.expiresMillis());
    publish();
    restore(export());

    site.join("device", 3).exitedWith(0);
    muster("flush", site.dir("device"), "--wait=60s").exitedWith(0);
    assertThat(site.total("h4")).isEqualTo(5);
  }

  private Path export() {
    Path export = root.resolve("export");
    muster("export", site.dir("h0"), "-o", export).exitedWith(0);
    return export;
  }

  /** The guide's steps for when no hub is left. */
  private void restore(Path export) throws IOException {
    replaceEveryHub(export);
    ingest(export);
  }

  private void replaceEveryHub(Path seen) throws IOException {
    site.stop("h0", "h1", "h2");
    List<String> hubs = List.of("h3", "h4", "h5");
    site.sign("add", site.csv(hubs), "--retire=h0,h1,h2", "--force", "--seen", seen).exitedWith(0);
    for (String hub : hubs) {
      muster("join", site.dir(hub), "--trust", site.trust, "--roster", site.change).exitedWith(0);
      site.start(hub);
    }
  }

  private void ingest(Path export) {
    muster("ingest", site.dir("h3"), export).exitedWith(0);
    List.of("h3", "h4", "h5").forEach(site::total);
  }

  @Test
  void aRosterOfSeveralMessagesReplacesTheExcerptOnlyWhenWhole() throws IOException {
    invite("--count", 1, "--prefix", "first");
    for (int i = 0; i < 3; i++) {
      site.sign("kind", "kind" + i, "--erasable").exitedWith(0);
    }
    Invitation invitation =
        Invitation.read(invite("--count", 1, "--writes", "road").resolve("u2.invite"));
    RosterFollower follower =
        new RosterFollower(invitation.excerpt().toRoster(), new SharedChecks());
    List<Run> runs = ChangeFile.read(site.change).runs();
    for (Run run : runs) {
      assertThat(follower.roster().protections()).hasSize(3);
      assertThat(follower.offer(run) != null).isEqualTo(run.equals(runs.getLast()));
    }
    assertThat(follower.roster().isExcerpt()).isFalse();
  }
}
