package muster.cli.admin;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import muster.cli.read.RunningCluster;
import muster.cli.read.RunningCluster.Ran;
import muster.client.unit.Unit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Proofs that pass every check of their own, and still must not send a truck. */
class StaleProofTest extends OnAFreshCluster {
  private static final String ROAD = "{'kind':'road','key':'R12','op':'set','value':'%s'}";

  @BeforeEach
  void start() throws IOException {
    site.start("h0", "h1");
    site.append("u0", "60s", ROAD.formatted("open")).exitedWith(0);
  }

  @Test
  void oldImagesGiveNoGoToAUnitThatHasSeenMoreSaved() throws IOException {
    takeImages();
    site.append("u0", "60s", ROAD.formatted("closed")).exitedWith(0);
    runImages();

    assertThat(decide("u0", "old0", "--wait=0").exitedWith(1).out())
        .contains("lacks record 1 of u0");
  }

  @Test
  void oldImagesSettleNothingForAUnitThatHasSeenMoreSaved() throws IOException {
    takeImages();
    site.add("u0", "60s", 1).exitedWith(0);
    runImages();

    Ran ran =
        muster(
            "resolve",
            site.dir("u0"),
            "--hub",
            site.dir("old0"),
            "--kind=road",
            "--key=R12",
            "--value=1",
            "--fresh=60s",
            "--wait=0");

    assertThat(ran.exitedWith(1).err()).contains("lacks record 1 of u0", "Nothing was written");
  }

  /** Images of the hubs stand for hubs that a thief has enrolled with the stolen key. */
  @Test
  void anAuditPassesNoGoThatRestsOnARosterWhichAReplacedKeyMadeUp() throws IOException {
    takeImages();
    Path stolen = site.copy("authority", "stolen");
    site.sign("rotate", "--to", site.dir("next"), "--hub", site.dir("h0")).exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.append("u0", "60s", ROAD.formatted("closed")).exitedWith(0);
    runImages();
    Path madeUp = root.resolve("made-up");
    muster("roster", "set", stolen, "u1", "--region=x", "-o", madeUp).exitedWith(0);
    muster("roster", "submit", site.dir("old0"), madeUp, "--wait=60s").exitedWith(0);
    decide("u1", "old0").exitedWith(0);
    Path export = root.resolve("export");
    muster("export", site.dir("old0"), "-o", export).exitedWith(0);
    site.stop("old0", "old1");
    site.start("h0", "h1");
    muster("ingest", site.dir("h0"), export);
    assertThat(muster("query", site.dir("h0"), "--kind=decision", "--fresh=60s").out())
        .contains("u1");

    Ran audit = muster("audit", site.dir("h0"), "--decisions", "--trust", site.trust);

    assertThat(audit.exitedWith(3).out()).contains("NOT CHECKED");
  }

  @Test
  void anOldRosterIsRefusedByAUnitAndByAnAuditorWhoKnowALaterOne() throws IOException {
    takeImages();
    site.sign("set", "u0", "--region", "north").exitedWith(0);
    site.submit("h0").exitedWith(0);
    muster("join", site.dir("u1"), "--trust", site.trust, "--roster", site.change).exitedWith(0);
    Path pinned = Files.copy(site.trust, root.resolve("pinned.json"));
    muster("verify", prove("h0"), "--trust", pinned, "--pin").exitedWith(0);
    runImages();
    Path stale = prove("old0");

    assertThat(decide("u1", "old0", "--wait=0").exitedWith(1).out()).contains("of the roster");
    assertThat(muster("verify", stale, "--trust", site.trust).exitedWith(0).out())
        .contains("not pinned");
    assertThat(muster("verify", stale, "--trust", pinned, "--pin").exitedWith(1).out())
        .contains("may have been retired");
  }

  @Test
  void anAuditNamesASignerThatHasSinceBeenRetired() throws IOException {
    site.start("h2");
    Path file = prove("h2");
    site.sign("retire-hub", "h2").exitedWith(0);
    site.submit("h0").exitedWith(0);

    assertThat(
            muster("verify", file, "--trust", site.trust, "--audit", site.dir("h0"))
                .exitedWith(0)
                .out())
        .contains("h2 IS RETIRED");
  }

  @Test
  void anUnsavedCutOffIsSignedOnlyOnRequestAndItsLossGivesNoGo() throws Exception {
    site.copy("u0", "thief");
    site.stop("h1");
    site.append("u0", "0s", ROAD.formatted("closed")).exitedWith(3);
    Path listing = root.resolve("listing");
    try (Unit _ = Unit.open(site.dir("u0"))) {
      awaitListing(listing);
    }
    assertThat(site.sign("revoke", "u0", "--keep=2", "--seen", listing).exitedWith(1).err())
        .contains("not shown to be saved");
    site.sign("revoke", "u0", "--keep=2", "--seen", listing, "--unsaved").exitedWith(0);

    site.stop("h0");
    site.start("h1", "h2").append("thief", "60s", ROAD.formatted("open")).exitedWith(0);
    site.submit("h1").exitedWith(0);

    JsonNode refused = decide("u1", "h1", "--json").exitedWith(1).json();
    assertThat(refused.at("/results/0/value").asText()).isEqualTo("open");
    assertThat(refused.at("/unmet/0/why").asText()).contains("revoke it again");
    assertThat(
            muster("query", site.dir("h1"), "--kind=road", "--fresh=60s", "--json")
                .json()
                .findValuesAsText("cause"))
        .containsExactly("lacked_cut_off");
    site.sign("revoke", "u0", "--keep=1", "--hub", site.dir("h1")).exitedWith(0);
    site.submit("h1").exitedWith(0);
    decide("u1", "h1").exitedWith(0);
  }

  @Test
  void aDispatcherIsToldOfItsOwnReportThatNoHubHas() throws IOException {
    site.stop("h0", "h1");
    site.append("u1", "0s", ROAD.formatted("closed").replace("R12", "R13")).exitedWith(3);
    site.start("h0", "h1");

    assertThat(decide("u1", "h0", "--via=h2", "--wait=0").out())
        .contains("not in this answer yet: u1 #0");
  }

  @Test
  void everyLaterProofAnswerStatusAndDecisionSaysThatAChangeWasForced() throws IOException {
    assertThat(decide("u1", "h0", "--json").exitedWith(0).json().has("declared_loss")).isFalse();
    site.sign("retire-hub", "h2", "--force", "--crashes=0", "--hub", site.dir("h0")).exitedWith(0);
    site.submit("h0").exitedWith(0);

    String loss = decide("u1", "h0", "--json").exitedWith(0).json().path("declared_loss").asText();

    Path file = root.resolve("decisions");
    muster("query", site.dir("h1"), "--kind=decision", "--fresh=60s", "-o", file).exitedWith(0);
    assertThat(loss).contains("forced");
    assertThat(muster("verify", file, "--trust", site.trust).exitedWith(0).out()).contains(loss);
    Path hub = site.dir("h1");
    Path export = root.resolve("export");
    muster("export", hub, "-o", export).exitedWith(0);
    muster("mirror", site.dir("u0"), "--hub", hub, "--scope=road").exitedWith(0);
    List<Ran> later =
        List.of(
            decide("u0", "h0"),
            muster("status", hub),
            muster("status", hub, "--json"),
            muster("prove", hub, "-o", root.resolve("proof")),
            muster("verify", root.resolve("proof"), "--trust", site.trust),
            muster("query", hub, "--kind=road", "--short", "-o", root.resolve("short")),
            muster("verify", root.resolve("short"), "--trust", site.trust),
            muster("query", hub, "--kind=road", "--json"),
            muster("query", hub, "--kind=road", "--format=csv"),
            muster("query", hub, "--kind=road", "--count"),
            muster("query", hub, "--kind=road", "--key=R12", "--history"),
            muster("query", hub, "--kind=road", "--at", root.resolve("proof")),
            muster("query", hub, "--kind=unused"),
            muster("query", hub, "--unit=u0"),
            muster("kinds", hub),
            muster("audit", hub, "--decisions", "--trust", site.trust),
            muster("query", export, "--kind=road", "--trust", site.trust),
            muster("query", site.dir("u0"), "--kind=road"));
    assertThat(later)
        .allSatisfy(ran -> assertThat(ran.out() + ran.err()).containsIgnoringCase("forced"));
  }

  private void awaitListing(Path file) throws Exception {
    RunningCluster.eventually(
        () -> muster("query", site.dir("h0"), "--unit=u0", "--fresh=100ms", "--json", "-o", file),
        ran -> ran.json().path("results").size() == 2);
  }

  private void takeImages() throws IOException {
    site.stop("h0", "h1");
    site.copy("h0", "old0");
    site.copy("h1", "old1");
    site.start("h0", "h1");
  }

  private void runImages() throws IOException {
    site.stop("h0", "h1");
    site.start("old0", "old1");
  }

  private Path prove(String hub) {
    Path file = root.resolve(hub + ".proof");
    muster("prove", site.dir(hub), "--fresh=60s", "-o", file).exitedWith(0);
    return file;
  }

  private Ran decide(String unit, String hub, Object... options) {
    Stream<Object> command =
        Stream.of(
            "decide",
            site.dir(unit),
            "--hub",
            site.dir(hub),
            "--ref=T",
            "--require=road:R12:=open",
            "--fresh=60s");
    return muster(Stream.concat(command, Stream.of(options)).toArray());
  }
}
