package muster.cli.admin;

import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import muster.api.Words;
import muster.cli.read.RunningCluster.Ran;
import muster.client.read.HubClient;
import muster.hub.FirstStart;
import org.junit.jupiter.api.Test;

class RosterCommandsTest extends OnAFreshCluster {

  @Test
  void aNewUnitJoinsOnceItsEnrolmentIsSaved() throws IOException {
    site.start("h0");
    site.sign("add", "--name", "u2", "--request", site.keygen("u2")).exitedWith(0);
    assertThat(site.join("u2", 0).exitedWith(1).err()).contains("not on its roster");

    Ran alone = muster("roster", "submit", site.dir("h0"), site.change, "--wait", "300ms");
    assertThat(alone.exitedWith(3).out()).contains("NOT SAVED");
    site.start("h1");
    assertThat(site.submit("h0").exitedWith(0).json().path("copies").intValue()).isEqualTo(2);

    site.join("u2", 1).exitedWith(0);
    site.add("u2", "60s", 5).exitedWith(0);
    assertThat(site.total("h0")).isEqualTo(5);
    assertThat(mode(site.dir("u2"))).isEqualTo("rwx------");
    assertThat(mode(site.dir("u2").resolve("key"))).isEqualTo("rw-------");
  }

  @Test
  void aRevokedUnitIsToldSoAndOnlyItsCutOffCounts() throws IOException {
    site.start("h0", "h1");
    String road = "{'kind':'road','key':'R12','op':'set','value':'%s'}";
    site.append("u0", "60s", road.formatted("closed")).exitedWith(0);
    site.add("u0", "60s", 7, 1_000).exitedWith(0);
    site.append("u0", "60s", road.formatted("open")).exitedWith(0);
    Path listing = root.resolve("listing");
    muster("query", site.dir("h0"), "--unit", "u0", "--fresh", "60s", "-o", listing).exitedWith(0);

    assertThat(site.sign("revoke", "u0", "--seen", listing).exitedWith(2).err())
        .contains("no default");
    site.sign("revoke", "u0", "--seen", listing, "--keep", 5).exitedWith(2);
    assertThat(site.sign("revoke", "u0", "--seen", listing, "--keep", 2).exitedWith(0).out())
        .contains("water: the total changes by -1000", "says \"open\", and would say \"closed\"");
    site.submit("h0").exitedWith(0);

    assertThat(site.total("h1")).isEqualTo(7);
    Ran first = site.add("u0", "60s", 1).exitedWith(1);
    assertThat(first.out() + first.err()).contains("u0 has been revoked");
    assertThat(site.add("u0", "60s", 1).exitedWith(1).err()).contains("u0 has been revoked");
    assertThat(site.join("u0", 0).exitedWith(1).err()).contains("revoked");

    assertThat(site.sign("revoke", "u0", "--hub", site.dir("h1"), "--keep", 3).exitedWith(0).out())
        .contains("the total changes by +1000");
    site.submit("h0").exitedWith(0);
    assertThat(site.total("h1")).isEqualTo(1_007);
  }

  @Test
  void aRevokedUnitsLogStaysReachableWhenItsNameIsUsedAgain() throws IOException {
    site.start("h0", "h1").add("u0", "60s", 1, 20, 300).exitedWith(0);
    site.sign("revoke", "u0", "--hub", site.dir("h0"), "--keep", 2).exitedWith(0);
    site.sign("add", "--name", "u0", "--request", site.keygen("next")).exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.join("next", 0).exitedWith(0);
    site.add("next", "60s", 4_000).exitedWith(0);

    JsonNode sum = muster("query", site.dir("h0"), "--kind=supply", "--fresh=60s", "--json").json();
    assertThat(sum.at("/results/0/parts").findValuesAsText("unit")).containsExactly("u0@1", "u0");
    JsonNode old = muster("query", site.dir("h0"), "--unit=u0@1", "--json").exitedWith(0).json();
    assertThat(old.findValuesAsText("state")).containsExactly("counted", "counted", "excluded");
    assertThat(muster("status", site.dir("h0"), "--units").out()).contains("u0@1");
    assertThat(
            site.sign("revoke", "u0@1", "--hub", site.dir("h0"), "--keep", 3).exitedWith(2).err())
        .contains("count twice");
    site.sign("revoke", "u0@1", "--hub", site.dir("h0"), "--keep", 1).exitedWith(0);
    site.submit("h0").exitedWith(0);
    assertThat(site.total("h1")).isEqualTo(4_001);
  }

  @Test
  void revokingAClonedUnitAsksWhichBranchToKeep() throws IOException {
    site.copy("u0", "clone");
    site.add("clone", "0s", 500).exitedWith(3);
    site.start("h0", "h1").add("u0", "60s", 7).exitedWith(0);
    muster("flush", site.dir("clone"), "--wait", "60s").exitedWith(0);
    assertThat(site.total("h0")).isEqualTo(507);

    Ran asked = site.sign("revoke", "u0", "--hub", site.dir("h0"), "--keep", 1).exitedWith(2);
    String honest =
        asked.err().lines().filter(line -> line.endsWith("water 7")).findFirst().orElseThrow();
    String branch = honest.strip().substring(0, 12);
    assertThat(
            site.sign("revoke", "u0", "--hub", site.dir("h0"), "--keep", 1, "--root", branch).out())
        .contains("water: the total changes by -500");
    site.submit("h0").exitedWith(0);
    assertThat(site.total("h1")).isEqualTo(7);
  }

  @Test
  void aCopyThatIsBehindSignsNothingUntilItIsUpdated() throws IOException {
    Path old = site.copy("authority", "old");
    site.sign("set", "u0", "--region", "north").exitedWith(0);

    Ran refused = muster("roster", "set", old, "--max-age", "1m", "-o", site.change);
    assertThat(refused.exitedWith(1).err()).contains("is behind");
    muster("roster", "update", old, "--seen", site.change).exitedWith(0);
    muster("roster", "set", old, "--max-age", "1m", "-o", site.change).exitedWith(0);
    JsonNode shown = muster("roster", "show", site.change, "--json").json();
    assertThat(shown.at("/units/0/region").asText()).isEqualTo("north");
    assertThat(shown.path("max_age_ms").intValue()).isEqualTo(60_000);
  }

  @Test
  void aForkIsNotSubmittedAndOneThatGetsInIsResolved() throws Exception {
    site.start("h0", "h1");
    Path old = site.copy("authority", "old");
    Path rival = root.resolve("rival");
    muster("roster", "set", old, "u1", "--region", "south", "-o", rival).exitedWith(0);
    site.sign("set", "u0", "--region", "north").exitedWith(0);
    site.submit("h0").exitedWith(0);
    assertThat(muster("roster", "submit", site.dir("h0"), rival).exitedWith(1).err())
        .contains("resolve-fork");

    HubClient client = HubClient.open(site.dir("h0"));
    assertThatThrownBy(() -> client.ingest(ChangeFile.read(rival).runs()))
        .hasMessageContaining("would stop saving");

    // As it would come from a hub that was cut off when it took the rival.
    assertThat(client.ingestChecked(ChangeFile.read(rival).runs()).refused()).isEmpty();
    eventually(
        () -> muster("prove", site.dir("h1"), "-o", root.resolve("proof")),
        ran -> ran.out().contains("two branches"));
    assertThat(HubClient.open(site.dir("h1")).status().forks()).containsExactly("(roster)");
    String kept = muster("roster", "show", site.authority, "--json").json().path("root").asText();
    assertThat(
            site.sign("resolve-fork", "--hub", site.dir("h1"), "--keep", kept).exitedWith(0).out())
        .contains("Undone: #2 Set unit u1");
    site.submit("h0").exitedWith(0);
    site.add("u1", "60s", 3).exitedWith(0);
    assertThat(site.total("h1")).isEqualTo(3);
    assertThat(HubClient.open(site.dir("h1")).status().forks()).isEmpty();
  }

  @Test
  void undoingAChangeOfHubsIsRefusedUntilTheLossIsDeclared() throws Exception {
    site.start("h0", "h1");
    site.add("u0", "60s", 4).exitedWith(0);
    Path old = site.copy("authority", "old");
    Path rival = root.resolve("rival");
    muster("roster", "replace-hub", old, "h2", "--request", site.keygen("h3"), "-o", rival)
        .exitedWith(0);
    muster("roster", "submit", site.dir("h0"), rival, "--wait", "60s").exitedWith(0);
    site.sign("set", "u0", "--region", "north").exitedWith(0);
    String kept = muster("roster", "show", site.authority, "--json").json().path("root").asText();

    assertThat(
            site.sign("resolve-fork", "--hub", site.dir("h0"), "--keep", kept).exitedWith(2).err())
        .contains("saved records could be lost", "--force");
    site.sign("resolve-fork", "--hub", site.dir("h0"), "--keep", kept, "--force").exitedWith(0);
    site.submit("h0").exitedWith(0);

    assertThat(site.total("h1")).isEqualTo(4);
    assertThat(muster("query", site.dir("h1"), "--kind", "supply", "--fresh", "60s").out())
        .contains("copy complete", Words.DECLARED_LOSS);
    assertThat(muster("status", site.dir("h1")).out()).contains(Words.DECLARED_LOSS);
  }

  @Test
  void hubsThatWaitForAHandOverDoNotBlameTheirLinks() throws Exception {
    site.sign("add", site.csv(List.of("h3", "h4", "h5")), "--retire", "h0,h1,h2").exitedWith(0);
    for (String hub : List.of("h3", "h4", "h5")) {
      muster("join", site.dir(hub), "--trust", site.trust, "--roster", site.change).exitedWith(0);
      site.start(hub);
    }

    eventually(
        () -> muster("status", site.dir("h3")),
        ran ->
            ran.out().contains("after the change of hubs: h3, h4")
                && !ran.out().contains("Restore"));
  }

  @Test
  void aUnitWhoseHubsHaveAllBeenRetiredFindsTheNewOnesByJoiningAgain() throws Exception {
    site.start("h0", "h1");
    site.add("u0", "60s", 4).exitedWith(0);
    site.sign("add", site.csv(List.of("h3", "h4")), "--retire", "h0,h1,h2").exitedWith(0);
    eventually(
            () -> muster("roster", "submit", site.dir("h0"), site.change, "--wait", "0s"),
            ran -> ran.out().startsWith("Saved"))
        .exitedWith(3);
    for (String hub : List.of("h3", "h4")) {
      assertThat(site.join(hub, 0).exitedWith(0).json().path("start").asText()).isEqualTo("new");
    }
    site.start("h3", "h4");
    eventually(() -> site.submit("h0"), ran -> ran.json().path("handed_over").asBoolean());
    eventually(
        () -> muster("query", site.dir("h0"), "--kind", "supply", "--max-age", "1ms"),
        ran -> ran.out().contains("no longer in service"));
    site.stop("h0", "h1");

    site.add("u0", "100ms", 2).exitedWith(3);
    site.join("u0", 3).exitedWith(0);
    muster("flush", site.dir("u0"), "--wait", "60s").exitedWith(0);
    assertThat(site.total("h4")).isEqualTo(6);
  }

  @Test
  void aForcedChangeGoesOnWithoutTheOldQuorumAndProofsSaySo() throws Exception {
    site.start("h0", "h1");
    site.add("u0", "60s", 4).exitedWith(0);
    site.stop("h1");
    site.sign("add", site.csv(List.of("h3")), "--retire", "h1,h2").exitedWith(0);
    eventually(() -> HubClient.open(site.dir("h0")).status().hubsInReach(), hubs -> hubs == 1);
    Ran unforced = muster("roster", "submit", site.dir("h0"), site.change, "--wait", "0s");
    assertThat(unforced.exitedWith(1).err()).contains("not submitted", "--force");
    assertThat(muster("ingest", site.dir("h0"), site.change).exitedWith(1).err())
        .contains("not submitted", "--force");
    assertThat(HubClient.open(site.dir("h0")).roster().getFirst().roster().quorum().epoch())
        .isZero();

    assertThat(site.sign("set", "--force").exitedWith(2).err()).contains("--hub", "--give-up");
    site.sign("set", "--force", "--hub", site.dir(site.onlyHub())).exitedWith(0);
    muster("roster", "submit", site.dir("h0"), site.change, "--wait", "0s").exitedWith(3);
    site.join("h3", 0).exitedWith(0);
    site.start("h3").submit("h0").exitedWith(0);

    site.add("u0", "60s", 2).exitedWith(0);
    assertThat(site.total("h3")).isEqualTo(6);
    Path proof = root.resolve("proof");
    muster("prove", site.dir("h3"), "--fresh", "60s", "-o", proof).exitedWith(0);
    assertThat(muster("verify", proof, "--trust", site.trust).out()).containsIgnoringCase("forced");
  }

  @Test
  void aHubThatHasRunBeforeNeverJoinsAsNew() throws IOException {
    site.start("h0", "h1");
    site.sign("replace-hub", "h2", "--request", site.keygen("next")).exitedWith(0);
    site.copy("next", "snapshot");
    Files.copy(
        site.dir("next").resolve("key"), Files.createDirectory(site.dir("bare")).resolve("key"));
    site.submit("h0").exitedWith(0);
    site.join("next", 0).exitedWith(0);
    site.copy("next", "joined");
    site.start("next").stop("h1");
    site.total("h0");
    site.stop("next");

    assertThat(site.join("next", 0).json().path("start").asText()).isEqualTo("from-disk");
    assertThat(site.join("snapshot", 0).json().path("start").asText()).isEqualTo("lost");
    muster("join", site.dir("bare"), "--trust", site.trust, "--roster", site.change).exitedWith(0);
    assertThat(site.join("joined", 0).json().path("start").asText()).isEqualTo("lost");
    for (String name : List.of("next", "snapshot", "bare", "joined")) {
      assertThat(site.dir(name).resolve(FirstStart.NAME)).doesNotExist();
    }
  }

  @Test
  void badInputIsNamedAndSignsNothing() throws IOException {
    byte[] before = Files.readAllBytes(site.authority.resolve("roster"));
    Path csv = site.csv(List.of("u2", "u3"));
    Files.writeString(csv, "hub,h9,u2.request,nowhere\n", StandardOpenOption.APPEND);

    assertThat(site.sign("add", csv).exitedWith(2).err()).contains("Line 4", "not a hub's address");
    assertThat(site.sign("add", "--name", "u0", "--request", site.keygen("u2")).exitedWith(2).err())
        .contains("u0 is taken");
    assertThat(site.sign("add", "--name", "u9", "--request", site.keygen("u0")).exitedWith(2).err())
        .contains("already enrolled");
    assertThat(site.sign("retire-hub", "h1", "h2").exitedWith(2).err()).contains("need 2 hubs");
    site.sign("set", "u0").exitedWith(2);
    site.sign("set", "--max-age", "1m", "--dry-run").exitedWith(0);
    muster("roster", "set", site.dir("u0"), "--max-age", "1m", "-o", site.change).exitedWith(2);
    Path key = site.authority.resolve("key");
    muster("roster", "set", site.authority, "--max-age", "1m", "-o", key).exitedWith(2);
    muster("keygen", site.dir("u7"), "-o", key).exitedWith(2);

    assertThat(site.authority.resolve("roster")).hasBinaryContent(before);
  }

  private static String mode(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }
}
