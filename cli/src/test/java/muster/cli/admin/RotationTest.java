package muster.cli.admin;

import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import muster.cli.read.RunningCluster.Ran;
import muster.client.read.HubClient;
import muster.io.folder.KeyFile;
import muster.io.folder.NodeFolder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The steps of docs/guide/8-operating.md. */
class RotationTest extends OnAFreshCluster {
  private static final List<String> HUBS = List.of("h0", "h1", "h2");
  private static final String CASUALTY =
      "{'kind':'casualty','key':'%s','op':'set','value':{'name':'%s'}}";
  private static final String PATIENT = CASUALTY.replace("casualty", "patient");

  @BeforeEach
  void nameARecoveryKey() throws IOException {
    site.start("h0", "h1", "h2").add("u0", "60s", 5).exitedWith(0);
    site.sign("kind", "casualty", "--seal=u1").exitedWith(0);
    site.sign("rotate", "--recovery", site.keygen("safe")).exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.append("u0", "60s", CASUALTY.formatted("C-1", "Asha")).exitedWith(0);
  }

  @Test
  void afterARotationAllThatWasSignedVerifiesAndTheOldKeyDoesNothing() throws IOException {
    Path before = proof("before");
    decide("T-1");
    Path token = token("old.json");
    muster("query", token, "--kind=supply", "--fresh=60s").exitedWith(0);
    Path copy = site.copy("authority", "copy");

    Ran rotated = site.sign("rotate", "--to", site.dir("next"), "--hub", site.dir("h0"));
    assertThat(rotated.exitedWith(0).out()).containsPattern("ends the token desk@.*every kind");
    assertThat(site.sign("set", "u0", "--region=x").exitedWith(2).err()).contains("rotation");
    site.authority = site.dir("next");
    site.submit("h0").exitedWith(0);
    site.append("u0", "60s", CASUALTY.formatted("C-2", "Ram")).exitedWith(0);
    site.stop("h0", "h1", "h2");
    site.start("h0", "h1", "h2");

    decide("T-2");
    assertVerified(before);
    assertVerified(proof("short", "--short"));
    assertThat(assertVerified(proof("decisions", "--kind=decision")).out()).contains("T-1", "T-2");
    muster("query", token("new.json"), "--kind=supply", "--fresh=60s").exitedWith(0);
    assertThat(muster("query", token, "--kind=supply").err()).containsIgnoringCase("token");
    assertThat(readAs("next")).contains("Asha", "Ram");
    assertThat(readAs("safe")).contains("Asha", "Ram");
    assertThat(readAs("u1")).contains("Asha", "Ram");
    assertThat(readAs("copy")).contains("Asha").doesNotContain("Ram");

    assertThat(signAndSubmit(copy, "h1", "set", "u0", "--region=x").exitedWith(1).err())
        .contains("replaced its key");
    muster("roster", "update", copy, "--hub", site.dir("h0")).exitedWith(1);
    Path export = root.resolve("export");
    muster("export", site.dir("h2"), "-o", export).exitedWith(0);
    assertVerified(export);
  }

  @Test
  void aLostKeyIsRecoveredAndEveryKindOfNodeFollows() throws IOException {
    Path invitations = root.resolve("invitations");
    muster("roster", "invite", site.authority, "--count=1", "-o", invitations).exitedWith(0);
    muster("roster", "submit", site.dir("h0"), invitations.resolve("change")).exitedWith(0);
    Path secret = Files.writeString(root.resolve("secret"), "five or six random words");
    muster("roster", "passphrase", site.dir("safe"), "--new-passphrase-file", secret).exitedWith(0);
    site.stop("h2");

    recover("--passphrase-file", secret, "--dry-run").exitedWith(0);
    assertThat(site.dir("next")).doesNotExist();
    recover("--passphrase-file", secret, "--new-passphrase-file", secret).exitedWith(0);
    site.authority = site.dir("next");
    assertThat(KeyFile.in(site.authority).hasPassphrase()).isTrue();
    muster("roster", "passphrase", site.authority, "--passphrase-file", secret, "--none");
    site.sign("revoke", "u1", "--keep=0", "--hub", site.dir("h0")).exitedWith(0);
    muster("roster", "invite", site.authority, "--count=1", "-o", root.resolve("later"))
        .exitedWith(0);
    muster("roster", "submit", site.dir("h0"), root.resolve("later/change")).exitedWith(0);
    site.start("h2");

    muster("join", site.dir("u2"), "--invite", invitations.resolve("u2.invite")).exitedWith(0);
    muster("join", site.dir("u3"), "--invite", root.resolve("later/u3.invite")).exitedWith(0);
    for (String unit : List.of("u0", "u2", "u3")) {
      site.add(unit, "60s", 10).exitedWith(0);
    }
    assertThat(site.total("h2")).isEqualTo(35);
    assertThat(readAs("next")).contains("Asha");
  }

  @Test
  void aRecoveryUndoesWhatAThiefSignedBeforeItAndWhileItTravelled() throws Exception {
    long trusted = NodeFolder.rosterIn(site.authority).size();
    Path thief = site.dir("thief");
    signAndSubmit(site.copy("authority", "stolen"), "h1", "rotate", "--to", thief).exitedWith(0);
    signAndSubmit(thief, "h1", "revoke-token", "--all").exitedWith(0);
    decide("T-1");
    signAndSubmit(thief, "h1", "revoke", "u0", "--keep=0", "--hub", site.dir("h1")).exitedWith(0);
    assertThat(site.total("h0")).isZero();
    assertThat(site.sign("set", "u0", "--region=x", "--hub", site.dir("h0")).exitedWith(1).err())
        .contains("roster update");

    assertThat(recover("--keep=" + trusted).exitedWith(0).out()).contains("Undone", "Revoke u0");
    site.authority = site.dir("next");
    signAndSubmit(thief, "h1", "add", "--name=spy", "--request", site.keygen("spy")).exitedWith(0);
    assertThat(submitUndoingUnseen("h1").err()).contains("Undone", "spy", "resolve-fork");
    for (String hub : HUBS) {
      eventually(() -> site.view(hub).roster().unitNamed("spy") == null, undone -> undone);
    }
    signAndSubmit(thief, "h2", "set", "u1", "--region=x").exitedWith(1);
    assertThat(site.view("h1").standing().settledEpoch()).isNegative();

    site.sign("resolve-fork", "--hub", site.dir("h1")).exitedWith(2);
    site.sign("resolve-fork", "--hub", site.dir("h1"), "--force").exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.add("u0", "60s", 10).exitedWith(0);
    site.add("u1", "60s", 100).exitedWith(0);
    assertThat(HUBS.stream().map(site::total)).containsOnly(115);
    assertThat(assertVerified(proof("decisions", "--kind=decision")).out()).contains("T-1");
    muster("query", token("new.json"), "--kind=supply", "--fresh=60s").exitedWith(0);
  }

  @Test
  void aHubThatErasedForAThiefSaysSoUntilTheAuthorityHasSeenTheOrder() throws Exception {
    recover().exitedWith(0);
    Path thief = site.authority;
    site.authority = site.dir("next");
    signAndSubmit(thief, "h1", "erase", "--kind=casualty", "--key=C-1", "--hub", site.dir("h1"))
        .exitedWith(0);
    submitUndoingUnseen("h1");
    eventually(() -> muster("status", site.dir("h1")).out(), out -> out.contains("resolve-fork"));

    assertThat(site.sign("resolve-fork", "--hub", site.dir("h1")).exitedWith(0).out())
        .contains("NOT undone", "casualty:C-1");
    site.submit("h1").exitedWith(0);
    assertThat(HUBS.stream().map(site::total)).containsOnly(5);
    assertThat(readAs("u1")).doesNotContain("Asha");
    muster("export", site.dir("h2"), "-o", root.resolve("export")).exitedWith(0);
    assertVerified(root.resolve("export"));
  }

  @Test
  void aSealThatOnlyACutOffHubHadIsKeptUntilTheAuthorityHasSeenIt() throws Exception {
    recoverPastASealAtAHub();

    assertThat(muster("flush", site.dir("u0")).exitedWith(0).err()).contains("resolve-fork");
    assertThat(muster("status", site.dir("h2")).out()).contains("undone a seal", "Not safe");
    assertSealReturnsAfter("--hub", site.dir("h2"));
    assertThat(muster("status", site.dir("h2")).out()).doesNotContain("resolve-fork");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/recovery-drops-seal-that-a-unit-has-used.md",
      withExceptions = AssertionError.class)
  void itsRecordOpensAtEveryHubEvenBefore() throws Exception {
    recoverPastASealAtAHub();
    muster("flush", site.dir("u0")).exitedWith(0);

    assertThat(patientsAs("u1", "h0")).contains("Mina");
  }

  private void recoverPastASealAtAHub() throws Exception {
    site.stop("h0", "h1");
    site.sign("kind", "patient", "--seal=u1").exitedWith(0);
    muster("roster", "submit", site.dir("h2"), site.change, "--wait=1s").exitedWith(3);
    site.join("u0", 2).exitedWith(0);
    site.append("u0", "0s", PATIENT.formatted("P-1", "Mina")).exitedWith(3);
    eventually(
        () -> muster("flush", site.dir("u0"), "--wait=3s").exitedWith(3).out(),
        out -> out.contains("accepted"));
    site.stop("h2");
    site.start("h0", "h1").total("h0");
    Files.delete(site.change);
    recover().exitedWith(0);
    site.authority = site.dir("next");
    site.submit("h0").exitedWith(0);
    site.start("h2").total("h2");
  }

  @Test
  void aSealThatOnlyAUnitHadIsKeptAndItsKeyReachesTheHubs() throws Exception {
    recoverPastASealAtTheUnit();

    Path others = site.dir("u0").resolve("other-branches");
    assertThat(site.join("u0", 0).exitedWith(3).err()).contains("--seen " + others);
    assertSealReturnsAfter("--hub", site.dir("h0"), "--seen", others);
  }

  @ParameterizedTest
  @ValueSource(strings = {"export", "u0/other-branches"})
  void aFileBringsTheKeyOfAUnitThatHasNoLink(String name) throws Exception {
    recoverPastASealAtTheUnit();
    muster("export", site.dir("u0"), "-o", root.resolve("export")).exitedWith(0);
    assertThat(muster("ingest", site.dir("h0"), root.resolve("export")).exitedWith(1).err())
        .contains("resolve-fork");
    site.join("u0", 0).exitedWith(3);

    Path file = site.dir("u0").resolveSibling(name);
    assertThat(site.sign("resolve-fork", "--seen", file).exitedWith(0).out()).contains("ingest");
    site.submit("h0").exitedWith(0);
    muster("ingest", site.dir("h0"), file).exitedWith(0);
    eventually(() -> patientsAs("u1", "h1"), out -> out.contains("Mina"));
  }

  private void recoverPastASealAtTheUnit() throws IOException {
    site.sign("kind", "patient", "--seal=u1").exitedWith(0);
    muster("join", site.dir("u0"), "--trust", site.trust, "--roster", site.change).exitedWith(0);
    site.append("u0", "60s", PATIENT.formatted("P-1", "Mina")).exitedWith(0);
    Files.delete(site.change);
    recover().exitedWith(0);
    site.authority = site.dir("next");
    site.submit("h0").exitedWith(0);
  }

  private void assertSealReturnsAfter(Object... sources) throws Exception {
    assertThat(site.append("u0", "60s", PATIENT.formatted("P-2", "Hari")).exitedWith(2).err())
        .contains("resolve-fork");
    site.add("u0", "60s", 10).exitedWith(0);

    site.sign("resolve-fork", sources).exitedWith(0);
    site.sign("kind", "patient", "--seal=u1").exitedWith(0);
    site.submit("h0").exitedWith(0);
    assertThat(muster("flush", site.dir("u0")).exitedWith(0).err()).doesNotContain("resolve-fork");
    site.append("u0", "60s", PATIENT.formatted("P-2", "Hari")).exitedWith(0);
    for (String hub : HUBS) {
      eventually(() -> patientsAs("u1", hub), out -> out.contains("Mina") && out.contains("Hari"));
    }
    assertThat(patientsAs("authority", "h0")).doesNotContain("Hari");
  }

  private String patientsAs(String reader, String hub) {
    return muster(
            "query", site.dir(hub), "--kind=patient", "--fresh=60s", "--reader", site.dir(reader))
        .out();
  }

  @Test
  void aRecoveryFromAnOldRosterUndoesNoRevocationUnasked() throws IOException {
    recover().exitedWith(0);
    signAndSubmit(site.authority, "h0", "revoke", "u0", "--keep=0", "--hub", site.dir("h0"))
        .exitedWith(0);

    assertThat(muster("roster", "submit", site.dir("h0"), site.change).exitedWith(1).err())
        .contains("Revoke u0", "not submitted", "--undo-unseen");
    assertThat(site.total("h0")).isZero();
  }

  @Test
  void anOwnerTakesBackAnEnrolmentAndAChangeOfHubsThatHisRecoveryUndid() throws IOException {
    recover().exitedWith(0);
    Path old = site.authority;
    site.authority = site.dir("next");
    signAndSubmit(old, "h0", "add", "--name=late", "--request", site.keygen("late")).exitedWith(0);
    signAndSubmit(old, "h0", "set", "--crashes=1").exitedWith(0);
    site.join("late", 0).exitedWith(0);
    site.add("late", "60s", 10).exitedWith(0);
    String own = NodeFolder.rosterIn(old).entry().root().hex();
    submitUndoingUnseen("h0");

    assertThat(site.sign("resolve-fork", "--hub", site.dir("h0")).exitedWith(2).err())
        .contains(own.substring(0, 8), "--keep");
    site.sign("resolve-fork", "--hub", site.dir("h0"), "--keep", own).exitedWith(0);
    site.submit("h0").exitedWith(0);

    site.add("late", "60s", 100).exitedWith(0);
    assertThat(HUBS.stream().map(site::total)).containsOnly(115);
    assertThat(site.view("h1").roster().lastForcedEpoch()).isZero();
    site.append("u0", "60s", CASUALTY.formatted("C-2", "Ram")).exitedWith(0);
    assertThat(readAs("next")).contains("Asha", "Ram");
    assertThat(readAs("authority")).doesNotContain("Ram");
  }

  @Test
  void aThiefWhoForksTheRosterDoesNotHoldUpARecovery() throws Exception {
    long trusted = NodeFolder.rosterIn(site.authority).size();
    Path rival = root.resolve("rival");
    muster("roster", "set", site.copy("authority", "stolen"), "u0", "--region=x", "-o", rival);
    signAndSubmit(site.authority, "h0", "set", "u1", "--region=y").exitedWith(0);
    HubClient.open(site.dir("h0")).ingestChecked(ChangeFile.read(rival).runs());
    eventually(() -> site.view("h0").holdings().rosterForked(), forked -> forked);

    recover("--keep=" + trusted).exitedWith(0);
    site.submit("h0").exitedWith(0);
    assertThat(site.total("h2")).isEqualTo(5);
  }

  @Test
  void aRecoveryThatUndoesAThiefsHubsDeclaresALoss() throws IOException {
    long trusted = NodeFolder.rosterIn(site.authority).size();
    signAndSubmit(site.copy("authority", "stolen"), "h1", "retire-hub", "h2").exitedWith(0);

    assertThat(recover("--keep=" + trusted).exitedWith(2).err()).contains("--force");
    assertThat(site.dir("next")).doesNotExist();
    recover("--keep=" + trusted, "--force").exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.add("u0", "60s", 10).exitedWith(0);
    assertThat(HUBS.stream().map(site::total)).containsOnly(15);
  }

  @Test
  void aThiefCannotPushAChangeOutOfTheRecoverysList() {
    site.sign("revoke", "u0", "--keep=0", "--hub", site.dir("h0")).exitedWith(0);
    for (int i = 0; i < 25; i++) {
      site.sign("set", "u1", "--region=r" + i).exitedWith(0);
    }
    site.submit("h0").exitedWith(0);

    assertThat(recover("--dry-run").exitedWith(0).out()).contains("Revoke u0");
  }

  @Test
  void aRecoveryIsNotDoneUntilItsHubsHaveTakenOver() throws IOException {
    recover("--force", "--crashes=0").exitedWith(0);
    site.stop("h2");

    Ran waiting = muster("roster", "submit", site.dir("h0"), site.change, "--wait=2s");

    assertThat(waiting.exitedWith(3).out()).contains("NOT", "h2").doesNotContain("retired");
    assertThat(site.start("h2").submit("h0").exitedWith(0).json().path("handed_over").asBoolean())
        .isTrue();
  }

  @Test
  void aRotationFromAStaleCopyDropsNoRevocationInSilence() throws IOException {
    Path stale = site.copy("authority", "stale");
    site.sign("revoke", "u0", "--keep=0", "--hub", site.dir("h0")).exitedWith(0);
    site.submit("h0").exitedWith(0);

    assertThat(signAndSubmit(stale, "h0", "rotate", "--to", site.dir("next")).exitedWith(1).err())
        .contains("resolve-fork");
    signAndSubmit(site.dir("next"), "h0", "resolve-fork", "--hub", site.dir("h0")).exitedWith(0);
    assertThat(site.total("h1")).isZero();
    assertThat(site.view("h1").roster().authority())
        .isEqualTo(KeyFile.in(site.dir("next")).verifyingKey());
  }

  @Test
  void onlyTheRecoveryKeyRecoversOrNamesAnother() throws IOException {
    Path other = site.keygen("other");
    assertThat(site.sign("rotate", "--recovery", other).exitedWith(2).err()).contains("only that");
    site.sign("rotate").exitedWith(2);
    site.sign("rotate", "--to", site.dir("u0")).exitedWith(2);
    site.sign("add", "--name=u9", "--request", root.resolve("safe.request")).exitedWith(2);
    recover("--keep=2").exitedWith(2);
    recover("--keep=99").exitedWith(2);
    recover("--recovery", root.resolve("u0.request")).exitedWith(2);

    recover("--recovery", other).exitedWith(0);
    site.submit("h0").exitedWith(0);
    assertThat(recover().exitedWith(2).err()).contains("not the recovery key");
  }

  private Ran submitUndoingUnseen(String hub) {
    return muster("roster", "submit", site.dir(hub), site.change, "--wait=0s", "--undo-unseen");
  }

  private Ran recover(Object... options) {
    Stream<Object> command =
        Stream.of(
            "roster",
            "recover",
            site.dir("safe"),
            "--to=" + site.dir("next"),
            "--trust=" + site.trust,
            "--hub=" + site.dir("h0"),
            "--output=" + site.change);
    return muster(Stream.concat(command, Stream.of(options)).toArray());
  }

  private Ran signAndSubmit(Path authority, String hub, String command, Object... options) {
    Path change = root.resolve(authority.getFileName() + ".change");
    Stream<Object> start =
        command.equals("erase")
            ? Stream.of(command, authority, "-o", change)
            : Stream.of("roster", command, authority, "-o", change);
    muster(Stream.concat(start, Stream.of(options)).toArray()).exitedWith(0);
    return muster("roster", "submit", site.dir(hub), change, "--wait=60s");
  }

  private void decide(String ref) {
    muster(
            "decide",
            site.dir("u1"),
            "--hub=" + site.dir("h1"),
            "--ref=" + ref,
            "--require=supply:water:>=1",
            "--fresh=60s")
        .exitedWith(0);
  }

  private Path token(String name) {
    Path file = root.resolve(name);
    muster("token", "add", site.authority, "--name=desk", "--all-kinds", "-o", file).exitedWith(0);
    return file;
  }

  private Path proof(String name, String... options) {
    Path file = root.resolve(name);
    boolean hasKind = Stream.of(options).anyMatch(option -> option.startsWith("--kind"));
    Stream<Object> command = Stream.of("query", site.dir("h0"), "--fresh=60s", "-o", file);
    Stream<String> kind = hasKind ? Stream.of() : Stream.of("--kind=supply");
    muster(Stream.of(command, kind, Stream.of(options)).flatMap(some -> some).toArray())
        .exitedWith(0);
    return file;
  }

  private Ran assertVerified(Path file) {
    return muster("verify", file, "--trust", site.trust).exitedWith(0);
  }

  private String readAs(String reader) {
    return muster(
            "query", site.dir("h0"), "--kind=casualty", "--fresh=60s", "--reader", site.dir(reader))
        .out();
  }
}
