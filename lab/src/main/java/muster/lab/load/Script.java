package muster.lab.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import muster.lab.history.ClusterFacts;
import muster.lab.history.Conditions;
import muster.lab.history.Observation.Proved;
import muster.lab.history.Observation.Tip;
import muster.lab.history.Read;
import muster.lab.history.ShortHash;
import muster.lab.scenario.NodeId;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.Timeline;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.UnitId;

/**
 * All that is known of a run before it starts.
 *
 * @param mayFork the units that ever start from a backup or an empty disk
 */
public record Script(
    Scenario scenario,
    Timeline timeline,
    Workload workload,
    ClusterFacts cluster,
    Conditions conditions,
    Set<Integer> mayFork) {

  public static Script of(Scenario scenario, Timeline timeline, ClusterFacts cluster) {
    return new Script(
        scenario,
        timeline,
        new Workload(scenario, timeline),
        cluster,
        FaultBudget.conditions(scenario, timeline, cluster, Map.of()),
        IntStream.range(0, scenario.units())
            .filter(unit -> FaultBudget.restored(timeline, NodeId.unit(unit)))
            .boxed()
            .collect(Collectors.toUnmodifiableSet()));
  }

  /** It would be set aside whatever came back. Reads at cut-off and lying hubs do get made. */
  public boolean isPointless(ReadPlan.Planned read) {
    return conditions.hubs().get(read.hub()).down().around(read.dueMillis()) != null
        || (read.subject() instanceof Read.Covering(int unit, int _)
            && conditions.units().get(unit).unserved().around(read.dueMillis()) != null);
  }

  /** Until a unit restarts or fills its disk, each record's position is its serial. */
  public boolean isAtItsSerial(int unit, long dueMillis) {
    return timeline.at(dueMillis).unit(unit).starts() == 0
        && !conditions.units().get(unit).diskFull().touches(0, dueMillis);
  }

  /** A proof's frontier, as a history keeps it. */
  public Proved describe(
      long atMillis, int id, Frontier frontier, int proofBytes, int checkMicros) {
    List<Long> unitIds = cluster.unitIds();
    int[] sizes = new int[unitIds.size()];
    List<Tip> named = new ArrayList<>();
    List<Entry> unwatched = new ArrayList<>(frontier.entriesOf(UnitId.ROSTER));
    scenario.dispatchers().stream()
        .flatMap(stream -> stream.units().stream())
        .forEach(unit -> unwatched.addAll(frontier.entriesOf(unitIds.get(unit))));
    for (int unit = 0; unit < sizes.length; unit++) {
      if (scenario.isDispatcher(unit)) {
        continue;
      }
      List<Entry> entries = frontier.entriesOf(unitIds.get(unit));
      if (entries.size() == 1 && !mayFork.contains(unit)) {
        sizes[unit] = (int) entries.getFirst().size();
        continue;
      }
      for (Entry entry : entries) {
        named.add(new Tip(unit, (int) entry.size(), ShortHash.of(entry.root())));
      }
    }
    return new Proved(
        atMillis,
        id,
        unwatched,
        sizes,
        named,
        ShortHash.of(frontier.root()),
        proofBytes,
        checkMicros);
  }
}
