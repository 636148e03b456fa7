package muster.lab.cluster;

import static muster.lab.cluster.Typed.done;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import muster.cli.cluster.ClusterFolder;
import muster.cli.cluster.FreePorts;
import muster.client.count.CountRequest;
import muster.client.count.Counter;
import muster.client.count.Resolver;
import muster.client.count.Settled;
import muster.client.count.Stocktake;
import muster.client.decision.CheckedRead;
import muster.client.decision.OwnKnowledge;
import muster.client.decision.OwnLog;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.client.unit.Unit;
import muster.client.unit.UnitOptions;
import muster.hub.Hub;
import muster.hub.HubFolder;
import muster.hub.HubOptions;
import muster.hub.HubParts;
import muster.hub.api.ApiListener;
import muster.io.folder.ClusterPlan;
import muster.proof.file.ProofFile;
import muster.proof.merge.Keys;
import muster.proof.merge.Result;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a clerk may write from the answers of h0 alone, where one of four real hubs may lie. */
class OneHubsWordTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Duration BRIEF = Duration.ofMillis(200);
  private static final Question ROAD = Question.ofKey("road", "R7");
  private static final Stocktake FOUND = new Stocktake("supply", "water", BigInteger.TEN);

  @TempDir Path temp;
  private final List<Hub> hubs = new ArrayList<>();
  private ClusterFolder cluster;
  private Unit unit;
  private OwnLog clerk;
  private HubClient hub;

  @BeforeEach
  void start() throws IOException {
    var addresses = ClusterPlan.loopback(4, FreePorts.consecutive(4));
    cluster = ClusterFolder.create(temp.resolve("c"), ClusterPlan.of(addresses, 2, 1, 1));
    while (hubs.size() < addresses.size()) {
      HubFolder folder = HubFolder.open(cluster.hub(hubs.size()));
      hubs.add(
          Hub.start(
              folder, new HubOptions(false, null, ApiListener.loopback(0)), HubParts.real(folder)));
    }
    String reports =
        """
        {"kind":"road","key":"R7","op":"set","value":"slow"}
        {"kind":"Road","key":"r7","op":"set","value":"closed"}
        {"kind":"supply","key":"water","op":"set","value":430}
        """;
    done(
        "append", cluster.unit(1), Files.writeString(temp.resolve("input"), reports), "--wait=60s");
    done("query", cluster.hub(0), "--kind=road", "--fresh=60s");
    unit = Unit.open(cluster.unit(0), UnitOptions.defaults().withHubs(List.of(0)));
    clerk = OwnLog.of(unit);
    hub = HubClient.open(cluster.hub(0));
  }

  @AfterEach
  void stop() throws IOException {
    unit.close();
    hubs.forEach(Hub::close);
  }

  @Test
  void aHubThatIsAloneProvesWhatIsSuperseded() throws IOException {
    stopAllButTheFirst();

    Settled road = new Resolver("road", "R7", "\"open\"", List.of()).resolve(clerk, hub, BRIEF);
    Settled water = new Counter(clerk).count(new CountRequest(FOUND), hub, BRIEF);

    assertThat(road.complete()).isFalse();
    assertThat(road.superseded()).hasSize(2);
    assertThat(water.superseded()).hasSize(1);
  }

  @Test
  void aTokenIsShownTheRecordsOfItsKindsAndTheirLookAlikesOnly() throws IOException {
    Path token = temp.resolve("token");
    done("token", "add", cluster.hub(0), "--name=roads", "--kind=road", "-o", token);
    CheckedRead all = CheckedRead.of(hub, List.of(), known(), PATIENCE);
    CheckedRead roads = CheckedRead.of(HubClient.open(token), List.of(), known(), PATIENCE);
    List<Result> lookAlike = all.firstPage(Question.ofKey("Road", "r7")).results();
    List<Result> stock = all.firstPage(Question.ofKey("supply", "water")).results();

    assertThat(lookAlike).hasSize(1);
    roads.rows().requireSeries(lookAlike);
    assertThatThrownBy(() -> roads.rows().requireSeries(stock))
        .hasMessageContaining("this token does not read");
  }

  @Test
  void aCountFromAnUnconfirmedFileSupersedesOnlyWhatAHubProves() throws IOException {
    Counter counter = new Counter(clerk);
    ProofFile bare = counter.proofNow(Keys.one("supply", "water"), hub, PATIENCE);
    ProofFile confirmed = hub.confirm(bare, PATIENCE, false).addTo(bare);

    assertThat(counter.count(from(bare), null, PATIENCE).superseded()).isEmpty();
    assertThat(counter.count(from(bare), hub, PATIENCE).superseded()).hasSize(1);
    assertThat(counter.count(from(confirmed), null, PATIENCE).superseded()).hasSize(1);
  }

  @Test
  void theReadOfACarryTakesNoUnconfirmedPage() throws IOException {
    assertThat(CheckedRead.confirmed(hub, known(), PATIENCE).firstPage(ROAD).results()).hasSize(1);
    stopAllButTheFirst();

    assertThatThrownBy(() -> CheckedRead.confirmed(hub, known(), BRIEF).firstPage(ROAD))
        .hasMessageContaining("no other hub confirmed");
  }

  private static CountRequest from(ProofFile seen) {
    return new CountRequest(FOUND, seen, false, null);
  }

  private OwnKnowledge known() throws IOException {
    return new OwnKnowledge(clerk, List.of());
  }

  private void stopAllButTheFirst() {
    while (hubs.size() > 1) {
      hubs.removeLast().close();
    }
  }
}
