package muster.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import muster.cli.Main;
import muster.cli.shell.Jvm;
import muster.cli.shell.Passphrase;
import muster.client.read.HubClient;
import muster.io.folder.NodeFolder;
import muster.io.folder.TrustFile;
import muster.proof.check.Trust;
import muster.proof.crypto.SigningKey;
import muster.proof.merge.Page;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a command leaves in the authority's folder. */
class SigningTest extends OnAFreshCluster {

  @Test
  void aDryRunSaysThatTooFewHubsAreInReachForTheHandOver() throws Exception {
    site.start("h0");
    Object[] retire = {"h2", "--hub", site.dir("h0"), "--dry-run"};
    assertThat(site.sign("retire-hub", retire).out()).contains("Only 1 and 1 are in reach");

    site.start("h1").add("u0", "60s", 1).exitedWith(0);
    eventually(() -> site.sign("retire-hub", retire).out(), out -> !out.contains("in reach"));
  }

  @Test
  void aHandOverThatMustWaitIsNotSignedAndSoHoldsUpNoRevocation() throws IOException {
    site.start("h0");

    var refused = site.sign("retire-hub", "h2", "--hub", site.dir("h0"));

    assertThat(refused.exitedWith(1).err()).contains("Only 1 and 1 are in reach", "not signed");
    assertThat(rosterSize()).isEqualTo(2);
    site.sign("revoke", "u1", "--keep", 0, "--hub", site.dir("h0")).exitedWith(0);
    muster("roster", "submit", site.dir("h0"), site.change, "--wait", "0s").exitedWith(3);
  }

  /** Of four hubs, two save and three hand over. */
  @Test
  void revocationsPassAChangeOfHubsThatWaitsAndItFollowsWithNoForce() throws Exception {
    site.start("h0", "h1", "h2").sign("add", site.csv(List.of("h3"))).exitedWith(0);
    muster("join", site.dir("h3"), "--trust", site.trust, "--roster", site.change).exitedWith(0);
    site.start("h3").submit("h0").exitedWith(0);
    site.add("u0", "60s", 5, 900).exitedWith(0);
    site.add("u1", "60s", 30).exitedWith(0);
    Path listing = root.resolve("listing");
    muster("query", site.dir("h0"), "--unit=u0", "--fresh=60s", "-o", listing).exitedWith(0);
    site.stop("h2", "h3");
    eventually(() -> HubClient.open(site.dir("h0")).status().hubsInReach(), reach -> reach == 2);
    site.sign("add", site.csv(List.of("h4")), "--retire=h3").exitedWith(0);
    muster("join", site.dir("h4"), "--trust", site.trust, "--roster", site.change).exitedWith(0);
    site.start("h4");

    site.sign("revoke", "u0", "--keep=1", "--seen", listing).exitedWith(0);
    assertThat(site.submit("h0").exitedWith(3).json().path("state").asText()).isEqualTo("saved");
    assertThat(site.view("h1").roster().revoked()).hasSize(1);
    site.sign("revoke-token", "--all").exitedWith(0);
    assertThat(site.submit("h1").exitedWith(3).json().path("state").asText()).isEqualTo("saved");
    assertThat(site.view("h0").roster().revokedTokens().generation()).isPositive();
    site.add("u1", "60s", 100).exitedWith(0);

    site.start("h2");
    eventually(() -> site.submit("h0").exitCode(), code -> code == 0);
    site.add("u1", "60s", 2_000).exitedWith(0);
    assertThat(site.total("h4")).isEqualTo(2_135);
    assertThat(site.view("h4").roster().lastForcedEpoch()).isZero();
  }

  /**
   * Of four hubs, two save and three hand over. Each letter is an offline step, and m writes a
   * mislaid file again.
   */
  @ParameterizedTest
  @ValueSource(strings = {"ur", "raut", "rum"})
  void revocationsPassChangesOfHubsInWhateverOrderTheyWereSigned(String steps) throws Exception {
    site.start("h0", "h1", "h2").sign("add", site.csv(List.of("h3"))).exitedWith(0);
    muster("join", site.dir("h3"), "--trust", site.trust, "--roster", site.change).exitedWith(0);
    site.start("h3").submit("h0").exitedWith(0);
    site.add("u0", "60s", 5, 900).exitedWith(0);
    Path listing = root.resolve("listing");
    muster("query", site.dir("h0"), "--unit=u0", "--fresh=60s", "-o", listing).exitedWith(0);
    site.stop("h2", "h3");
    eventually(() -> HubClient.open(site.dir("h0")).status().hubsInReach(), reach -> reach == 2);
    for (int at = 0; at < steps.length(); at++) {
      (switch (steps.charAt(at)) {
            case 'u' -> site.sign("revoke", "u0", "--keep=1", "--seen", listing);
            case 't' -> site.sign("revoke-token", "--all");
            case 'm' -> muster("roster", "show", site.authority, "-o", site.change);
            case 'r' -> site.sign("retire-hub", "h3");
            default -> site.sign("add", site.csv(List.of("h4")));
          })
          .exitedWith(0);
    }

    assertThat(site.submit("h0").exitedWith(3).json().path("state").asText()).isEqualTo("saved");
    Roster published = site.view("h1").roster();
    assertThat(published.revoked()).hasSize(1);
    assertThat(published.revokedTokens().generation() > 0).isEqualTo(steps.contains("t"));
    site.add("u1", "60s", 100).exitedWith(0);

    site.start("h2");
    eventually(() -> site.submit("h0").exitCode(), code -> code == 0);
    assertThat(site.total("h2")).isEqualTo(105);
    assertThat(site.view("h2").roster().lastForcedEpoch()).isZero();
  }

  @Test
  void aRenamedUnitKeepsItsDistrictsHubThoughAnotherHomeHasRetired() throws IOException {
    Path table =
        Files.writeString(
            root.resolve("new.csv"),
            "role,name,region,address\nhub,h3,north,lan:" + site.address(3));
    site.sign("add", table).exitedWith(0);
    site.sign("set", "u0", "--homes=h3,h2").exitedWith(0);
    site.sign("retire-hub", "h2").exitedWith(0);

    site.sign("set", "u0", "--name=depot").exitedWith(0);

    assertThat(NodeFolder.rosterIn(site.authority).units().getFirst().homes())
        .startsWith(3)
        .hasSize(2)
        .doesNotContain(2);
  }

  @Test
  void aListingThatATokenFetchedFromALargeClusterWillDoForARevocation() throws IOException {
    var random = new SplittableRandom(1);
    List<RosterChange.NewUnit> units =
        IntStream.range(0, 2_500)
            .mapToObj(n ->
                new RosterChange.NewUnit(
                    "n" + n, "", SigningKey.generate(random).verifyingKey(), List.of()))
            .toList();
    try (Authority authority = Authority.open(site.authority, new Passphrase())) {
      authority.adopt(
          authority.sign(
              Authority.changed(authority.roster(), List.of(new RosterChange.EnrolUnits(units)))));
    }
    muster("roster", "show", site.authority, "-o", site.change).exitedWith(0);
    site.start("h0", "h1", "h2").submit("h0").exitedWith(0);
    site.add("u0", "60s", 5, 900).exitedWith(0);
    Path token = root.resolve("token");
    Path listing = root.resolve("listing");
    muster("token", "add", site.authority, "--name=desk", "--all-kinds", "-o", token).exitedWith(0);
    muster("query", token, "--unit=u0", "--fresh=60s", "-o", listing).exitedWith(0);

    site.sign("revoke", "u0", "--keep=1", "--seen", listing).exitedWith(0);
  }

  @Test
  void aHubWhoseKeyCannotBeWrittenIsNotEnrolled() throws IOException {
    Path table =
        Files.writeString(root.resolve("new.csv"), "role,name,address\nhub,h3," + site.address(3));
    Files.createSymbolicLink(root.resolve("h3.hubkey"), root.resolve("unmounted"));

    assertThat(site.sign("add", table).exitCode()).isNotZero();
    assertThat(rosterSize()).isEqualTo(2);
  }

  /** Of four hubs, two save and three prove. */
  @Test
  void savingGoesOnAfterAHandOverThatLostHubsCannotMakeIsRefused() throws Exception {
    site.start("h0", "h1", "h2").sign("add", site.csv(List.of("h3"))).exitedWith(0);
    muster("join", site.dir("h3"), "--trust", site.trust, "--roster", site.change).exitedWith(0);
    site.start("h3").submit("h0").exitedWith(0);
    site.add("u0", "60s", 5).exitedWith(0);
    List.of("h0", "h1", "h2", "h3").forEach(site::total);
    site.stop("h2", "h3");
    for (String hub : List.of("h2", "h3")) {
      Files.move(site.dir(hub).resolve("data"), root.resolve(hub + "-data"));
    }
    site.start("h2", "h3");
    eventually(() -> HubClient.open(site.dir("h0")).status(), now -> now.lostHubs().size() == 2);
    Path table = site.csv(List.of("h4", "h5"));

    site.sign("add", table, "--retire", "h2,h3", "--hub", site.dir("h0")).exitedWith(1);
    site.sign("add", table, "--retire", "h2,h3").exitedWith(0);
    muster("roster", "submit", site.dir("h0"), site.change, "--wait", "0s").exitedWith(1);

    site.add("u0", "60s", 9).exitedWith(0);
  }

  @Test
  void aRevocationNeedsOnlyTheRecordsAroundItsCutOff() throws IOException {
    site.start("h0", "h1")
        .add("u0", "20m", IntStream.generate(() -> 1).limit(30_000).toArray())
        .exitedWith(0);
    Path listing = root.resolve("listing");
    var listed =
        muster(
            "query",
            site.dir("h0"),
            "--unit=u0",
            "--from=99",
            "--to=101",
            "--fresh=60s",
            "--json",
            "-o",
            listing);
    assertThat(listed.exitedWith(0).json().findValuesAsText("seq")).containsExactly("99", "100");
    site.stop("h0", "h1");

    assertThat(site.sign("revoke", "u0", "--seen", listing, "--keep", 99).exitedWith(2).err())
        .contains("--from 0 --to 1099");
    long read = Page.MAX_LIMIT - 1;
    assertThat(site.sign("revoke", "u0", "--seen", listing, "--keep", 100).exitedWith(0).out())
        .contains("the total changes by -" + read, "Another %,d records".formatted(29_900 - read));
    site.start("h0", "h1").submit("h0").exitedWith(0);
    assertThat(site.total("h1")).isEqualTo(100);
  }

  @Test
  void aRevocationAsksAHubForNoRecordFarBeforeItsCutOff() throws IOException {
    site.start("h0", "h1")
        .add("u0", "20m", IntStream.generate(() -> 1).limit(30_000).toArray())
        .exitedWith(0);
    site.total("h0");
    List<String> queries = new CopyOnWriteArrayList<>();
    ApiProxy.Route route =
        request -> {
          if (request.getPath().equals("/v1/query")) {
            queries.add(request.getQuery());
          }
          return site.dir("h0");
        };

    try (var proxy = new ApiProxy(root, route)) {
      var ran = site.sign("revoke", "u0", "--keep", 29_990, "--hub", proxy.access);
      assertThat(ran.exitedWith(0).out()).contains("the total changes by -10");
    }

    assertThat(queries).isNotEmpty().allMatch(query -> query.contains("from=29989"));
  }

  @Test
  void aForcedChangeThatLeavesOnlyLostHubsIsNotSigned() throws Exception {
    Files.move(site.dir("h0").resolve("data"), root.resolve("aside"));
    site.start("h0");
    eventually(() -> HubClient.open(site.dir("h0")).status().lost(), lost -> lost);

    var ran =
        site.sign("retire-hub", "h1", "h2", "--crashes=0", "--force", "--hub", site.dir("h0"));

    assertThat(ran.exitedWith(1).err()).contains("never take effect");
    assertThat(rosterSize()).isEqualTo(2);
  }

  @Test
  void aChangeWhoseFileCannotBeWrittenIsNotSigned() throws Exception {
    // A limit on the size of files stands in for a full disk. The folder's roster is the smaller.
    do {
      site.sign("set", "u1", "--region", "r" + rosterSize()).exitedWith(0);
    } while (Files.size(site.change) < 4096);
    assertThat(Files.size(site.authority.resolve("roster"))).isLessThan(3072);
    long before = rosterSize();
    List<String> command = new ArrayList<>(List.of("bash", "-c", "ulimit -f 4; exec \"$@\"", "-"));
    command.addAll(Jvm.forHub(Main.class));
    command.addAll(List.of("roster", "set", site.authority.toString(), "u0", "--region", "north"));
    command.addAll(List.of("-o", site.change.toString()));

    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String said = process.inputReader(UTF_8).readAllAsString();

    assertThat(process.waitFor()).as(said).isOne();
    assertThat(rosterSize()).isEqualTo(before);
    assertThat(said).contains("Nothing was signed");
  }

  @Test
  void aPinInAFoldersTrustFileOutlastsItsCommands() throws IOException {
    Roster roster = NodeFolder.open(site.authority).roster();
    Trust pinned = new Trust(roster.cluster(), roster.entry());
    List<Path> files = List.of(site.trust, site.dir("u0").resolve(TrustFile.NAME));
    for (Path file : files) {
      Files.write(file, TrustFile.encode(pinned));
    }

    site.sign("set", "u1", "--region", "north").exitedWith(0);
    muster("roster", "update", site.authority, "--seen", site.change).exitedWith(0);
    muster("join", site.dir("u0"), "--trust", site.trust, "--roster", site.change).exitedWith(0);

    for (Path file : files) {
      assertThat(TrustFile.readTrust(file)).isEqualTo(pinned);
    }
  }

  @Test
  void aRevocationWaitsForAHubThatLacksASavedRecord() throws IOException {
    site.start("h0", "h1").add("u0", "60s", 5, 900).exitedWith(0);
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
      assertThat(site.sign("revoke", "u0", "--keep", 1, "--hub", proxy.access).exitedWith(0).out())
          .contains("the total changes by -900");
    }
  }

  /** Hubs of 0.1 know no {@code NAME@ORDINAL}. */
  @Test
  void aRevocationAsksForAUnitByItsPlainName() throws IOException {
    site.start("h0", "h1").add("u0", "60s", 5, 900).exitedWith(0);
    site.total("h0");
    List<String> asked = new CopyOnWriteArrayList<>();
    ApiProxy.Route route =
        request -> {
          asked.add(request.getPath() + "?" + request.getQuery());
          return site.dir("h0");
        };

    try (var proxy = new ApiProxy(root, route)) {
      site.sign("revoke", "u0", "--keep", 1, "--hub", proxy.access).exitedWith(0);
    }

    assertThat(asked).anyMatch(one -> one.contains("u0")).noneMatch(one -> one.contains("@"));
  }

  @Test
  void aRevocationFindsItsUnitOnTheBranchThatWasKept() throws IOException {
    site.start("h0", "h1").add("u0", "60s", 5, 900).exitedWith(0);
    Path second = site.copy("authority", "second");
    Path rival = root.resolve("rival");
    muster("roster", "set", second, "u1", "--region", "south", "-o", rival).exitedWith(0);
    muster("roster", "submit", site.dir("h0"), rival).exitedWith(0);
    var set = site.sign("set", "u1", "--region", "north", "--json");
    site.sign("resolve-fork", "--seen", rival, "--keep", set.json().path("root").asText())
        .exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.total("h0");
    site.sign("revoke", "u0", "--keep", 2, "--hub", site.dir("h0")).exitedWith(0);
    site.sign("add", "--name", "u0", "--request", site.keygen("new")).exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.total("h0");

    var ran = site.sign("revoke", "u0@1", "--keep", 0, "--hub", site.dir("h0"), "--dry-run");

    assertThat(ran.exitedWith(0).out()).contains("2 records would stop counting");
  }

  private long rosterSize() throws IOException {
    return NodeFolder.open(site.authority).roster().size();
  }
}
