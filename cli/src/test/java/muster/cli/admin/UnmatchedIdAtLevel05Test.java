package muster.cli.admin;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import muster.cli.cluster.ClusterFolder;
import muster.cli.cluster.FreePorts;
import muster.cli.read.RunningCluster.Ran;
import muster.client.decision.Decision;
import muster.client.input.RecordJson;
import muster.client.unit.Unit;
import muster.client.unit.UnitOptions;
import muster.hub.Hub;
import muster.hub.HubFolder;
import muster.io.folder.ClusterPlan;
import muster.proof.log.RecordId;
import muster.proof.roster.ReleaseLevel;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Until level 0.5.1 is on, the doubt {@code unmatched_id} is in no signed answer. */
class UnmatchedIdAtLevel05Test {
  private final List<Hub> running = new ArrayList<>();
  @TempDir Path root;
  private ClusterFolder folder;

  @BeforeEach
  void start() throws IOException {
    var addresses = ClusterPlan.loopback(3, FreePorts.consecutive(3));
    folder =
        ClusterFolder.create(
            root.resolve("c"), ClusterPlan.of(addresses, 2, 0, 1).withRelease(ReleaseLevel.V0_5));
    for (int i = 0; i < addresses.size(); i++) {
      running.add(Hub.start(HubFolder.open(folder.hub(i))));
    }
  }

  @AfterEach
  void stop() {
    running.forEach(Hub::close);
  }

  @Test
  void itStopsATruckAndNoHubConfirmsThatThereIsNone() throws IOException {
    Path change = root.resolve("change");
    muster("roster", "kind", folder.authority(), "casualty", "--erasable", "-o", change)
        .exitedWith(0);
    muster("roster", "submit", folder.hub(0), change, "--wait=60s").exitedWith(0);
    for (int hub = 0; hub < running.size(); hub++) {
      muster("query", folder.hub(hub), "--kind=casualty", "--fresh=60s").exitedWith(0);
    }
    RecordId old = report(0, "C-1", "");
    decideOnC1("T-1", "--fresh=60s").exitedWith(0);
    report(1, "C-2", ",'supersedes':['" + old + "']");

    JsonNode noGo = decideOnC1("T-2", "--fresh=60s", "--one-hub").exitedWith(1).json();
    JsonNode override = decideOnC1("T-3", "--fresh=5s", "--override=urgent").exitedWith(4).json();

    assertThat(noGo.findPath("unmet").toString()).contains(Decision.MATCHED_IDS, "present id");
    assertThat(override.findPath("confirmed_by")).isEmpty();
    Path proof = root.resolve("decisions.proof");
    muster("query", folder.hub(1), "--kind=decision", "--fresh=60s", "-o", proof).exitedWith(0);
    assertThat(muster("verify", proof, "--trust", folder.trust()).out()).doesNotContain("INVALID");
  }

  /** Gives the id that the record had while it was queued, with no link. */
  private RecordId report(int unit, String key, String more) throws IOException {
    String line =
        "{'kind':'casualty','key':'%s','op':'set','value':{'state':'fit'}%s}".formatted(key, more);
    RecordId id;
    try (Unit away = Unit.open(folder.unit(unit), UnitOptions.defaults().withHubs(List.of()))) {
      id = away.append(RecordJson.parse(line.replace('\'', '"')));
    }
    muster("flush", folder.unit(unit), "--wait=60s").exitedWith(0);
    return id;
  }

  private Ran decideOnC1(String ref, String... options) {
    Stream<Object> command =
        Stream.of(
            "decide",
            folder.unit(1),
            "--hub=" + folder.hub(0),
            "--ref=" + ref,
            "--require=casualty:C-1:state=fit",
            "--json");
    return muster(Stream.concat(command, Stream.of(options)).toArray());
  }
}
