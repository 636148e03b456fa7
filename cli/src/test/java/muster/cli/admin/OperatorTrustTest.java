package muster.cli.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import muster.cli.read.RunningCluster.Ran;
import muster.client.read.HubClient;
import muster.client.read.HubStatus;
import muster.hub.Hub;
import muster.hub.HubFolder;
import muster.hub.HubOptions;
import muster.hub.HubParts;
import muster.proof.claim.Standing;
import muster.proof.roster.HubInfo;
import muster.protocol.view.WitnessLog;
import org.junit.jupiter.api.Test;

/** Hubs and commands say "safe" and "done" only when it is so. */
class OperatorTrustTest extends OnAFreshCluster {
  @Test
  void aHubThatCanNeverCountAgainIsNotAmongThoseThatHaveTakenOver() throws Exception {
    site.start("h0", "h1");
    HubOptions restored = new HubOptions(true, null, HubOptions.DEFAULT.api());
    for (int loss = 0; loss < Standing.MAX_NOTICES_PER_HUB; loss++) {
      Hub.start(
              HubFolder.open(site.dir("h2")),
              restored,
              HubParts.real(HubFolder.open(site.dir("h2"))))
          .close();
    }
    site.start("h2");
    eventually(() -> status("h2"), now -> !now.lost());
    eventually(() -> status("h0"), now -> now.writableHubs().size() == 3);
    site.sign("add", site.csv(List.of("h3"))).exitedWith(0);
    muster("ingest", site.dir("h0"), site.change).exitedWith(0);
    eventually(
        () ->
            site.view("h0").witnesses().stream()
                .map(WitnessLog::newest)
                .filter(Objects::nonNull)
                .filter(newest -> newest.standing().settledEpoch() == 1)
                .count(),
        settled -> settled == 3);

    Ran ran = muster("roster", "submit", site.dir("h0"), site.change, "--wait", "0s");

    assertThat(ran.exitedWith(3).out()).contains("Saved", "NOT done", "h2");
  }

  @Test
  void aForcedChangeThatLeavesOnlyLostHubsIsNotSubmittedUntilOneHasANewKey() throws Exception {
    for (String hub : List.of("h0", "h1", "h2")) {
      Files.move(site.dir(hub).resolve("data"), root.resolve(hub + "-data"));
    }
    site.start("h0", "h1", "h2");
    eventually(() -> status("h0"), now -> now.peers().stream().allMatch(HubStatus.Peer::lost));
    site.sign("set", "--force", "--give-up").exitedWith(0);

    Ran ran = muster("roster", "submit", site.dir("h0"), site.change, "--wait", "0s");
    assertThat(ran.exitedWith(1).err()).contains("replace-hub");

    site.stop("h2");
    site.sign("replace-hub", "h2", "--request", site.keygen("new"), "--force", "--give-up")
        .exitedWith(0);
    joinAndStart("new");
    site.submit("h0").exitedWith(0);
  }

  @Test
  void everyHandOverInAFileMustBeAbleToFinish() throws Exception {
    site.start("h0", "h1").add("u0", "60s", 1).exitedWith(0);
    eventually(() -> status("h0"), now -> now.hubsInReach() == 2);
    site.sign("set", "--crashes=0").exitedWith(0);
    site.sign("retire-hub", "h2").exitedWith(0);

    Ran ran = muster("roster", "submit", site.dir("h0"), site.change, "--wait", "0s");
    assertThat(ran.exitedWith(1).err()).contains("by 3 such");

    site.start("h2");
    handOver();
    assertThat(site.total("h0")).isEqualTo(1);
  }

  @Test
  void aHubThatTheSameFileRenamesCountsTowardTheHandOver() throws Exception {
    site.start("h0", "h1").add("u0", "60s", 1).exitedWith(0);
    eventually(() -> status("h0"), now -> now.hubsInReach() == 2);
    site.sign("set", "h1", "--name=north").exitedWith(0);
    site.sign("set", "--crashes=0").exitedWith(0);

    Ran ran = muster("roster", "submit", site.dir("h0"), site.change, "--wait", "0s");

    assertThat(ran.err()).doesNotContain("needs a hand-over");
  }

  @Test
  void aChangeOfEveryPortSpreads() throws Exception {
    site.start("h0", "h1", "h2").add("u0", "60s", 1).exitedWith(0);
    eventually(() -> status("h0"), now -> now.hubsInReach() == 3);
    for (int hub = 0; hub < 3; hub++) {
      site.sign("set", "h" + hub, "--address", site.address(3 + hub)).exitedWith(0);
    }

    site.submit("h0").exitedWith(0);
  }

  @Test
  void aHubThatWasOffWhileEveryPortChangedIsToldAtItsOldOne() throws Exception {
    site.start("h0", "h1").add("u0", "60s", 1).exitedWith(0);
    for (int hub = 0; hub < 3; hub++) {
      site.sign("set", "h" + hub, "--address", site.address(3 + hub)).exitedWith(0);
    }
    site.submit("h0").exitedWith(0);
    eventually(() -> site.join("u0", 3).err() + site.join("u0", 4).err(), String::isEmpty);

    site.start("h2");

    eventually(() -> status("h2"), now -> now.status().equals("complete"));
    eventually(() -> site.view("h0").formerHubs(), List::isEmpty);
  }

  @Test
  void aHubThatHasMovedIsAlsoCalledAtItsOldPortOnItsNewHost() throws Exception {
    site.start("h0", "h1").add("u0", "60s", 1).exitedWith(0);
    site.sign("set", "h2", "--address", site.address(3).replace("127.0.0.1", "127.0.0.2"))
        .exitedWith(0);
    site.submit("h0").exitedWith(0);

    eventually(
        () -> site.view("h0").formerHubs().stream().map(HubInfo::address).toList(),
        called ->
            called.containsAll(
                List.of(site.address(2), site.address(2).replace("127.0.0.1", "127.0.0.2"))));
  }

  @Test
  void hubsOfOneMachineCanTakeEachOthersPorts() throws Exception {
    site.start("h0", "h1", "h2");
    eventually(() -> status("h0"), now -> now.hubsInReach() == 3);
    for (int hub = 0; hub < 3; hub++) {
      site.sign("set", "h" + hub, "--address", site.address((hub + 1) % 3)).exitedWith(0);
    }
    site.submit("h0").exitedWith(0);
    muster("join", site.dir("u0"), "--trust", site.trust, "--roster", site.change).exitedWith(0);

    for (String hub : List.of("h0", "h1", "h2")) {
      site.add("u0", "0s", 1);
      muster("flush", site.dir("u0"), "--via", hub, "--wait", "30s").exitedWith(0);
    }

    // Its port of enrolment is now another hub's.
    site.stop("h1");
    Files.move(site.dir("h1").resolve("data"), root.resolve("aside"));
    site.start("h1").add("u0", "0s", 1);
    muster("flush", site.dir("u0"), "--via", "h1", "--wait", "60s").exitedWith(0);
  }

  @Test
  void aWipedHubMovesToTheHostThatTheRosterNowGivesIt() throws Exception {
    int port = Integer.parseInt(site.address(0).replace("127.0.0.1:", ""));
    site.start("h0", "h1", "h2").sign("set", "h0", "--address", "127.0.0.2:" + port).exitedWith(0);
    site.submit("h1").exitedWith(0);
    site.stop("h0");
    Files.move(site.dir("h0").resolve("data"), root.resolve("aside"));

    site.start("h0").total("h0");

    Object[] join = {"join", site.dir("u0"), "--trust", site.trust, "--via", "127.0.0.2:" + port};
    eventually(() -> muster(join).err(), String::isEmpty);
  }

  @Test
  void startingANewHubDoesNotPublishAChangeThatSubmitRefuses() throws Exception {
    signAReplacementThatMustWait();

    joinAndStart("new");

    // That is how a hub asks for the roster at an address where it was refused.
    assertThat(site.join("h0", 2).exitedWith(1).err()).contains("yet to take over");
    site.start("h0").add("u0", "60s", 1).exitedWith(0);
    assertThat(site.view("h0").roster().quorum().epoch()).isOne();
  }

  @Test
  void norDoesJoiningAHubThatServesAlready() throws Exception {
    signAReplacementThatMustWait();

    Ran ran = muster("join", site.dir("h0"), "--trust", site.trust, "--roster", site.change);

    assertThat(ran.exitedWith(1).err()).contains("submit");
    site.start("h0").add("u0", "60s", 1).exitedWith(0);
  }

  @Test
  void norDoesIngestingTheExportOfAUnitThatJoinedWithIt() throws Exception {
    site.add("u1", "0s", 1).exitedWith(3);
    signAReplacementThatMustWait();
    muster("join", site.dir("u1"), "--trust", site.trust, "--roster", site.change).exitedWith(0);
    muster("export", site.dir("u1"), "-o", root.resolve("stick")).exitedWith(0);

    Ran ran = muster("ingest", site.dir("h1"), root.resolve("stick"));

    assertThat(ran.exitedWith(1).err()).contains("would stop saving");
    assertThat(site.view("h1").roster().quorum().epoch()).isOne();
  }

  @Test
  void norDoesAProgramThatPostsIt() throws Exception {
    signAReplacementThatMustWait();
    HubClient client = HubClient.open(site.dir("h1"));

    assertThatThrownBy(() -> client.ingest(ChangeFile.read(site.change).runs()))
        .hasMessageContaining("would stop saving");
    assertThatThrownBy(() -> client.ingest(List.of(ChangeFile.read(site.change).runs().getLast())))
        .hasMessageContaining("cannot be checked");
    assertThat(site.view("h1").roster().quorum().epoch()).isOne();

    site.start("h0", "h2");
    eventually(() -> status("h1"), now -> now.writableHubs().size() == 3);
    assertThat(client.ingest(ChangeFile.read(site.change).runs()).fresh()).isPositive();
  }

  @Test
  void butASiteWithNoLinkTakesAChangeFromAHubsExport() throws Exception {
    site.start("h0", "h1").add("u0", "60s", 1).exitedWith(0);
    site.sign("add", site.csv(List.of("h3"))).exitedWith(0);
    assertThat(site.submit("h0").exitedWith(3).json().path("state").asText()).isEqualTo("saved");
    muster("export", site.dir("h0"), "-o", root.resolve("stick"));
    site.stop("h0", "h1");

    muster("ingest", site.start("h2").dir("h2"), root.resolve("stick")).exitedWith(0);

    eventually(() -> site.view("h2").roster().quorum().epoch(), epoch -> epoch == 1);
  }

  @Test
  void aChangeThatLeavesTooFewWorkingHubsIsNotSubmitted() throws Exception {
    site.start("h0", "h1").add("u0", "60s", 1).exitedWith(0);
    eventually(() -> status("h0"), now -> now.writableHubs().size() == 2);
    site.sign("retire-hub", "h1", "--crashes=0").exitedWith(0);

    Ran ran = muster("roster", "submit", site.dir("h0"), site.change, "--wait", "0s");

    assertThat(ran.exitedWith(1).err()).contains("Only 1 would be at work", "h2");
    assertThat(site.view("h0").roster().quorum().epoch()).isZero();
  }

  /** Leaves only h1 running. A hand-over needs h0 and h2 as well, and saving does not. */
  private void signAReplacementThatMustWait() throws Exception {
    site.start("h0", "h1", "h2").add("u0", "60s", 1).exitedWith(0);
    site.sign("set", "--crashes=0").exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.stop("h2");
    eventually(() -> status("h0"), now -> !now.writableHubs().contains("h2"));
    eventually(() -> status("h1"), now -> !now.writableHubs().contains("h2"));
    site.sign("replace-hub", "h2", "--request", site.keygen("new")).exitedWith(0);
    muster("roster", "submit", site.dir("h0"), site.change, "--wait", "0s").exitedWith(1);
    site.stop("h0");
  }

  @Test
  void joinReplacesARosterFileThatHasRotted() throws IOException {
    site.start("h0", "h1").add("u0", "60s", 1).exitedWith(0);
    site.stop("h0");
    Path file = site.dir("h0").resolve("roster");
    byte[] whole = Files.readAllBytes(file);
    for (int at : new int[] {0, whole.length / 2, whole.length - 2}) {
      byte[] rotten = whole.clone();
      rotten[at] ^= 0x10;
      Files.write(file, rotten);
      assertThatThrownBy(() -> site.start("h0")).isInstanceOf(IOException.class);

      assertThat(site.join("h0", 1).exitedWith(0).out()).contains("from-disk");
    }
    assertThat(site.start("h0").total("h0")).isEqualTo(1);
  }

  @Test
  void aWipedHubMovesToThePortThatTheRosterNowGivesIt() throws Exception {
    site.start("h0", "h1", "h2").sign("set", "h0", "--address", site.address(5)).exitedWith(0);
    site.submit("h1").exitedWith(0);
    site.stop("h0");
    Files.move(site.dir("h0").resolve("data"), root.resolve("aside"));

    site.start("h0").total("h0");

    eventually(() -> site.join("u0", 5).err(), String::isEmpty);
  }

  @Test
  void aForcedChangeEndsTheWaitOfHubsThatAreLost() throws Exception {
    site.start("h0", "h1", "h2").add("u0", "60s", 1).exitedWith(0);
    site.total("h0");
    site.stop("h1", "h2");
    for (String hub : List.of("h1", "h2")) {
      Files.move(site.dir(hub).resolve("data"), root.resolve(hub + "-data"));
    }
    site.start("h1", "h2").sign("set", "--force", "--hub", site.dir("h0")).exitedWith(0);

    muster("roster", "submit", site.dir("h0"), site.change, "--wait", "20s").exitedWith(0);
  }

  @Test
  void hubsThatMissedTheirRetirementLearnOfItFromOneThatRefusesThem() throws Exception {
    site.start("h0", "h1", "h2").add("u0", "60s", 1).exitedWith(0);
    assertThat(site.total("h2")).isEqualTo(1);
    site.stop("h0", "h1");
    Path hubs = site.csv(List.of("h3", "h4"));
    site.sign("add", hubs, "--retire", "h0,h1", "--force", "--hub", site.dir("h2")).exitedWith(0);
    joinAndStart("h3", "h4");
    site.submit("h2").exitedWith(0);
    // A restart ends the few seconds for which it still links with the retired hubs.
    site.stop("h2");
    site.start("h2", "h0", "h1");

    for (String retired : List.of("h0", "h1")) {
      eventually(() -> status(retired), now -> now.declaredLoss() != null && now.uncounted());
    }
  }

  @Test
  void soDoHubsThatKnowNoneOfThePresentOnes() throws Exception {
    site.start("h0", "h1").add("u0", "60s", 1).exitedWith(0);
    site.stop("h0", "h1");
    Path hubs = site.csv(List.of("h3", "h4", "h5"));
    site.sign("add", hubs, "--retire", "h0,h1,h2", "--force", "--give-up").exitedWith(0);
    joinAndStart("h3", "h4", "h5");
    site.total("h3");
    site.stop("h3", "h4", "h5");
    site.start("h3", "h4", "h5", "h0", "h1");

    eventually(() -> status("h0"), now -> now.declaredLoss() != null);
  }

  @Test
  void aRetiredHubIsSafeToStopOnlyOnceTheNewOnesHaveTakenOver() throws Exception {
    site.start("h0", "h1", "h2").add("u0", "60s", 1).exitedWith(0);
    site.sign("add", site.csv(List.of("h3", "h4", "h5")), "--retire", "h0,h1,h2").exitedWith(0);
    muster("roster", "submit", site.dir("h0"), site.change, "--wait", "1s");
    HubStatus retired = eventually(() -> status("h0"), HubStatus::uncounted);
    assertThat(retired.stopAdvice()).contains("retired");
    assertThat(retired.hubsSaving()).isZero();

    joinAndStart("h3", "h4", "h5");
    eventually(() -> status("h0"), HubStatus::safeToStop);
    assertThat(site.total("h3")).isEqualTo(1);
  }

  @Test
  void lostHubsDoNotCountTowardAHandOver() throws Exception {
    site.start("h0", "h1", "h2").add("u0", "60s", 1).exitedWith(0);
    site.stop("h1", "h2");
    for (String hub : List.of("h1", "h2")) {
      Files.move(site.dir(hub).resolve("data"), root.resolve(hub + "-data"));
    }
    site.start("h1", "h2");
    eventually(() -> status("h0"), now -> now.hubsInReach() == 3 && now.lostHubs().size() == 2);

    Path table = site.csv(List.of("h3", "h4"));
    Ran asked = site.sign("add", table, "--retire", "h1,h2", "--hub", site.dir("h0"));
    assertThat(asked.exitedWith(1).err()).contains("not lost", "not signed");
    site.sign("add", table, "--retire", "h1,h2").exitedWith(0);
    Ran ran = muster("roster", "submit", site.dir("h0"), site.change, "--wait", "0s");
    assertThat(ran.exitedWith(1).err()).contains("not lost");
    assertThat(HubClient.open(site.dir("h0")).roster()).allMatch(held -> held.roster().size() == 2);
  }

  @Test
  void aHubThatCannotShowItselfCurrentGivesNoBackupOrRosterThatPassesForWhole() throws Exception {
    site.start("h0");
    muster("export", site.dir("h0"), "-o", root.resolve("backup")).exitedWith(3);
    muster("roster", "update", site.authority, "--hub", site.dir("h0")).exitedWith(3);
  }

  @Test
  void aHubThatReachesNoOtherCallsNothingAvailable() throws IOException {
    site.start("h0");
    Ran ran = muster("sample", site.dir("h0"), "--unit", "u0", "--json");
    assertThat(ran.json().path("verdict").asText()).isEqualTo("at_risk");
  }

  @Test
  void aReplacementCountsAfterTheBudgetOfLiarsWasLowered() throws Exception {
    site.start("h0", "h1", "h2");
    site.sign("add", site.csv(List.of("h3", "h4")), "--crashes=0", "--liars=2").exitedWith(0);
    joinAndStart("h3", "h4");
    handOver();
    site.sign("retire-hub", "h3", "h4", "--crashes=1", "--liars=0").exitedWith(0);
    handOver();
    site.stop("h2", "h3", "h4");
    site.sign("add", site.csv(List.of("h5")), "--retire=h2").exitedWith(0);
    handOver();
    joinAndStart("h5");

    eventually(() -> status("h5"), now -> !now.uncounted());
  }

  @Test
  void aMovedCutOffSurvivesTheChoiceOfAnotherBranch() throws IOException {
    site.start("h0", "h1").add("u0", "60s", 5, 9000).exitedWith(0);
    revoke(2);
    Path second = site.copy("authority", "second");
    revoke(1);
    Path rival = root.resolve("rival");
    Ran signed = muster("roster", "set", second, "u1", "--region", "north", "-o", rival, "--json");
    String kept = signed.exitedWith(0).json().path("root").asText();

    site.sign("resolve-fork", "--seen", rival, "--keep", kept).exitedWith(0);
    site.submit("h0").exitedWith(0);
    assertThat(site.total("h1")).isEqualTo(5);
  }

  @Test
  void aBackupWithARivalRosterGivesItsRecordsAndForksNothing() throws Exception {
    site.start("h0", "h1", "h2").add("u0", "60s", 5).exitedWith(0);
    site.stop("h0", "h1");
    Path rival = root.resolve("rival");
    muster(
        "roster", "set", site.copy("authority", "second"), "u1", "--region", "south", "-o", rival);
    muster("ingest", site.dir("h2"), rival).exitedWith(0);
    Path backup = root.resolve("backup");
    muster("export", site.dir("h2"), "-o", backup).exitedWith(3);
    site.stop("h2");
    site.start("h0", "h1").sign("set", "u1", "--region", "north").exitedWith(0);
    site.submit("h0").exitedWith(0);

    assertThat(muster("ingest", site.dir("h0"), backup).exitedWith(1).err()).contains("rival");
    site.add("u0", "60s", 2).exitedWith(0);
    assertThat(site.total("h1")).isEqualTo(7);
  }

  @Test
  void oneBadByteInABackupCostsOnlyItsOwnLog() throws IOException {
    site.start("h0", "h1");
    site.append("u0", "60s", "{'kind':'note','key':'the-first-key','op':'log','value':1}");
    site.add("u1", "60s", 1, 2, 3).exitedWith(0);
    Path backup = root.resolve("backup");
    muster("export", site.dir("h0"), "-o", backup).exitedWith(0);
    site.stop("h0", "h1");
    String bytes = Files.readString(backup, ISO_8859_1);
    Files.writeString(backup, bytes.replace("the-first-key", "the-first-kex"), ISO_8859_1);

    site.start("h2");
    Ran ran = muster("ingest", site.dir("h2"), backup, "--json").exitedWith(1);
    assertThat(ran.json().path("fresh").intValue()).isEqualTo(3);
  }

  @Test
  void aNewVolumeIsEmptyAndOneThatIsNotMountedIsNamed() throws IOException {
    Files.createDirectories(site.dir("u5").resolve("lost+found"));
    site.keygen("u5");

    Path data = site.dir("h0").resolve("data");
    Files.move(data, root.resolve("aside"));
    Files.createSymbolicLink(data, root.resolve("volume/data"));
    assertThatThrownBy(() -> site.start("h0")).hasMessageContaining("mount");
  }

  private void handOver() throws Exception {
    eventually(() -> site.submit("h0").json().path("handed_over").asBoolean(), done -> done);
  }

  private void revoke(int keep) throws IOException {
    site.total("h0");
    site.sign("revoke", "u0", "--keep", keep, "--hub", site.dir("h0")).exitedWith(0);
    site.submit("h0").exitedWith(0);
  }

  private void joinAndStart(String... hubs) throws IOException {
    for (String hub : hubs) {
      muster("join", site.dir(hub), "--trust", site.trust, "--roster", site.change).exitedWith(0);
    }
    site.start(hubs);
  }

  private HubStatus status(String hub) throws IOException {
    return HubClient.open(site.dir(hub)).status();
  }
}
