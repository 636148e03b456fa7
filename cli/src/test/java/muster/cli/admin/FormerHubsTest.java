package muster.cli.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import muster.cli.read.RunningCluster.Ran;
import muster.cli.source.TransferFiles;
import muster.client.read.HubClient;
import muster.client.read.HubStatus;
import muster.hub.HubOptions;
import muster.io.folder.NodeFolder;
import muster.io.tls.Tls;
import muster.io.tls.TlsLink;
import muster.io.transfer.SignedRoster;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Run;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange.EnrolUnits;
import muster.proof.roster.RosterChange.NewUnit;
import muster.protocol.view.HubView;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.Wire;
import org.junit.jupiter.api.Test;

/** What a forced change expects, and how the hubs that it leaves out hear of it. */
class FormerHubsTest extends OnAFreshCluster {

  @Test
  void aForcedChangeIsNotSignedAtAHubThatLacksWhatAnotherSurvivorHolds() throws Exception {
    startAndLink();
    site.total("h1");
    site.stop("h1");
    site.add("u0", "60s", 7).exitedWith(0);
    site.stop("h0");
    site.startOnDiskWhose("freeBytes", () -> 0L, "h1", HubOptions.DEFAULT);
    eventually(() -> status("h1"), now -> !now.disk().writable() && now.hubsInReach() == 2);
    Path hubs = site.csv(List.of("h3", "h4", "h5"));

    Ran behind = site.sign("add", hubs, "--retire=h0", "--force", "--hub", site.dir("h1"));

    assertThat(behind.exitedWith(1).err()).contains("h2 may hold");
    site.sign("add", hubs, "--retire=h0", "--force", "--hub", site.dir("h2")).exitedWith(0);
  }

  @Test
  void norAtOneThatHoldsAsManyRecordsOfAnotherBranch() throws Exception {
    site.copy("u0", "clone");
    site.start("h0", "h1").add("u0", "60s", 1).exitedWith(0);
    site.stop("h0", "h1");
    site.start("h2").add("clone", "0s", 10).exitedWith(3);
    muster("export", site.dir("clone"), "-o", root.resolve("branch")).exitedWith(0);
    muster("ingest", site.dir("h2"), root.resolve("branch")).exitedWith(0);
    site.stop("h2");
    for (String hub : List.of("h1", "h2")) {
      // Full hubs that have stopped all saving would pull each other's branch into this room.
      Files.delete(site.dir(hub).resolve("data/reserve"));
      site.startOnDiskWhose("freeBytes", () -> 0L, hub, HubOptions.DEFAULT);
      eventually(() -> status(hub), now -> !now.disk().writable());
    }
    eventually(() -> status("h2"), now -> now.peers().getLast().aheadRecords() > 0);

    Ran behind = site.sign("retire-hub", "h0", "--force", "--hub", site.dir("h2"));

    assertThat(behind.exitedWith(1).err()).contains("h1 may hold");
  }

  @Test
  void norAtOneThatCannotListSomeUnitsSinceItsRosterHasRotted() throws Exception {
    byte[] enrolment = Files.readAllBytes(site.dir("h0").resolve("roster"));
    site.start("h0", "h1");
    site.sign("set", "u0", "--region", "ROTTEN").exitedWith(0);
    site.sign("add", site.csv(List.of("u2"))).exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.join("u2", 0).exitedWith(0);
    site.add("u2", "60s", 1, 2, 3).exitedWith(0);
    site.stop("h0", "h1");
    byte[] segment = Files.readAllBytes(site.firstSegment("h0"));
    segment[new String(segment, ISO_8859_1).indexOf("ROTTEN")] ^= 1;
    Files.write(site.firstSegment("h0"), segment);
    // A renewed copy would mend the rot.
    Files.write(site.dir("h0").resolve("roster"), enrolment);
    site.start("h0");
    Object[] force = {"h1", "h2", "--crashes=0", "--force", "--hub", site.dir("h0")};

    assertThat(site.sign("retire-hub", force).exitedWith(1).err()).contains("u2", "submit");

    muster("roster", "submit", site.dir("h0"), site.change, "--wait", "0s").exitedWith(3);
    eventually(() -> site.view("h0").roster().units(), units -> units.size() == 3);
    assertThat(site.sign("retire-hub", force).exitedWith(0).out()).contains("hold 3 records");
  }

  @Test
  void aHubOfAnAbandonedBranchIsToldThoughItsIdHasPassedToAnother() throws Exception {
    startAndLink();
    Path rival = root.resolve("rival");
    muster("roster", "add", site.copy("authority", "old"), site.csv(List.of("h3")), "-o", rival)
        .exitedWith(0);
    muster("ingest", site.dir("h0"), rival).exitedWith(0);
    muster("join", site.dir("h3"), "--trust", site.trust, "--roster", rival).exitedWith(0);
    site.sign("add", site.csv(List.of("h4"))).exitedWith(0);
    String kept = muster("roster", "show", site.authority, "--json").json().path("root").asText();
    site.sign("resolve-fork", "--hub", site.dir("h0"), "--keep", kept, "--force").exitedWith(0);
    muster("ingest", site.dir("h0"), site.change).exitedWith(0);
    for (String hub : List.of("h0", "h1", "h2")) {
      eventually(() -> site.view(hub), view -> view.roster().lastForcedEpoch() > 0);
    }

    site.start("h3");

    eventually(() -> site.view("h3"), view -> !view.enrolled());
  }

  @Test
  void aRosterOfAnySizeIsTakenFromOneOfItsHubsAndFromNobodyElse() throws Exception {
    site.start("h0");
    Path rival = root.resolve("rival");
    muster("roster", "set", site.copy("authority", "old"), "u1", "--region=south", "-o", rival)
        .exitedWith(0);
    RandomGenerator random = new SplittableRandom(1);
    List<NewUnit> units =
        IntStream.range(2, 200)
            .mapToObj(n ->
                new NewUnit(
                    "u" + n,
                    "r".repeat(200),
                    SigningKey.generate(random).verifyingKey(),
                    List.of(0)))
            .toList();
    Roster first = TransferFiles.rosters(site.change).getFirst().roster();
    SignedRoster large =
        SignedRoster.sign(
            first.apply(new EnrolUnits(units).toRecord(0)), NodeFolder.readKey(site.authority), 0);
    assertThat(large.runs().getLast().byteSize()).isGreaterThan(32 << 10);

    bring(TransferFiles.rosters(rival).getFirst(), "u0");
    HubView view =
        eventually(
            () -> {
              bring(large, "h1");
              return site.view("h0");
            },
            now -> now.roster().equals(large.roster()));

    assertThat(view.holdings().rosterBranches()).hasSize(1);
  }

  @Test
  void aNewHubTellsNobodyOfAChangeThatHasNotTakenEffect() throws Exception {
    startAndLink();
    site.sign("add", site.csv(List.of("h3")), "--retire=h2").exitedWith(0);
    muster("join", site.dir("h3"), "--trust", site.trust, "--roster", site.change).exitedWith(0);
    site.start("h3");

    assertThat(site.view("h3").formerHubs()).isEmpty();
    assertThat(site.view("h0").roster().quorum().epoch()).isZero();

    site.submit("h0").exitedWith(0);
    eventually(() -> site.view("h3").formerHubs(), hubs -> hubs.size() == 1);
  }

  @Test
  void aHubThatLosesItsDiskAfterItsFirstPeersWereReplacedIsToldOfTheirSuccessors()
      throws Exception {
    replaceFirstPeersOfH0();
    site.stop("h0", "h1", "h2");
    Files.move(site.dir("h0").resolve("data"), root.resolve("lost"));

    site.start("h0");

    eventually(() -> status("h0"), now -> now.status().equals("complete"));
    assertThat(site.total("h0")).isEqualTo(5);
  }

  @Test
  void andOfAForcedChangeThatWaitsForIt() throws Exception {
    replaceFirstPeersOfH0();
    site.stop("h0", "h1", "h2", "h4");
    for (String hub : List.of("h0", "h4")) {
      Files.move(site.dir(hub).resolve("data"), root.resolve(hub + "-lost"));
    }
    eventually(() -> status("h3"), now -> now.hubsInReach() == 1);
    site.sign("set", "--force", "--hub", site.dir("h3")).exitedWith(0);
    muster("ingest", site.dir("h3"), site.change).exitedWith(0);

    site.start("h0", "h4");

    eventually(() -> status("h0"), now -> now.status().equals("complete"));
    assertThat(site.total("h0")).isEqualTo(5);
  }

  @Test
  void soIsOneThatHasGoneBackToItsOldPort() throws Exception {
    startAndLink();
    site.add("u0", "60s", 5).exitedWith(0);
    for (int hub = 0; hub < 3; hub++) {
      site.sign("set", "h" + hub, "--address", site.address(3 + hub)).exitedWith(0);
    }
    site.submit("h0").exitedWith(0);
    eventually(() -> site.join("u0", 3).err(), String::isEmpty);
    site.total("h0");
    site.stop("h1", "h2");
    for (String hub : List.of("h1", "h2")) {
      Files.move(site.dir(hub).resolve("data"), root.resolve(hub + "-lost"));
    }
    eventually(() -> status("h0"), now -> now.hubsInReach() == 1);
    site.sign("set", "--force", "--hub", site.dir("h0")).exitedWith(0);
    muster("ingest", site.dir("h0"), site.change).exitedWith(0);

    site.start("h1", "h2");

    eventually(() -> status("h1"), now -> now.status().equals("complete"));
    assertThat(site.total("h1")).isEqualTo(5);
  }

  private void replaceFirstPeersOfH0() throws Exception {
    startAndLink();
    site.add("u0", "60s", 5).exitedWith(0);
    site.sign("add", site.csv(List.of("h3", "h4")), "--retire=h1,h2").exitedWith(0);
    for (String hub : List.of("h3", "h4")) {
      muster("join", site.dir(hub), "--trust", site.trust, "--roster", site.change).exitedWith(0);
    }
    site.start("h3", "h4").submit("h0").exitedWith(0);
    site.total("h3");
    site.total("h4");
  }

  private void startAndLink() throws Exception {
    site.start("h0", "h1", "h2");
    eventually(() -> status("h0"), now -> now.hubsSaving() == 3);
  }

  private void bring(SignedRoster roster, String caller) throws IOException {
    HubInfo hub = roster.roster().hubNamed("h0");
    try (Socket tcp = new Socket(hub.host(), hub.port())) {
      TlsLink link =
          new TlsLink(tcp, NodeFolder.open(site.dir(caller)).key(), hub.key(), Tls.ROSTER_PROTOCOL);
      send(link, roster.whole().withoutRecords());
      try {
        link.receive();
      } catch (IOException _) {
        return; // The hub has that roster.
      }
      for (Run run : roster.runs()) {
        send(link, run);
      }
      assertThatIOException().isThrownBy(link::receive);
    }
  }

  private static void send(TlsLink link, Run run) throws IOException {
    link.send(List.of(Wire.encode(new HubMessage.RosterUpdate(run))));
  }

  private HubStatus status(String hub) throws IOException {
    return HubClient.open(site.dir(hub)).status();
  }
}
