package muster.lab.wait;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import muster.lab.history.ClusterFacts;
import muster.lab.history.Observation;
import muster.lab.load.Workload;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.ScenarioFile;
import muster.lab.scenario.Timeline;

/** A scenario's records, with times that a test makes up. At first, all are saved promptly. */
final class MadeUpRun {
  static final int PROMPT_MILLIS = 100;

  final Scenario scenario;
  final List<RecordTimes> units = new ArrayList<>();
  private final Timeline timeline;
  private final ClusterFacts cluster;
  private final List<Observation.Started> starts = new ArrayList<>();

  MadeUpRun(String text, int receipts, int witnesses) {
    scenario = ScenarioFile.parse(text);
    timeline = Timeline.of(scenario);
    cluster = new ClusterFacts(List.of(), receipts, witnesses, 0);
    Workload workload = new Workload(scenario, timeline);
    for (int each = 0; each < scenario.units(); each++) {
      int unit = each;
      int count = workload.planned(unit);
      units.add(
          new RecordTimes(
              IntStream.range(0, count).map(i -> (int) workload.dueMillis(unit, i)).toArray(),
              IntStream.range(0, count).map(i -> workload.payloadBytes(unit, i)).toArray(),
              new int[count],
              new int[count]));
    }
    accept((_, due) -> due + PROMPT_MILLIS).save((_, due) -> due + PROMPT_MILLIS);
  }

  /** Gives each record the time for its unit and its due time. */
  MadeUpRun save(IntBinaryOperator time) {
    for (int unit = 0; unit < units.size(); unit++) {
      fill(unit, units.get(unit).savedMillis(), time);
    }
    return this;
  }

  MadeUpRun accept(IntBinaryOperator time) {
    for (int unit = 0; unit < units.size(); unit++) {
      fill(unit, units.get(unit).acceptedMillis(), time);
    }
    return this;
  }

  private void fill(int unit, int[] times, IntBinaryOperator time) {
    for (int i = 0; i < times.length; i++) {
      times[i] = time.applyAsInt(unit, units.get(unit).dueMillis()[i]);
    }
  }

  /** Saves these units' records from one queue, oldest first, which stands still for a while. */
  MadeUpRun saveInOrder(IntPredicate queued, double perSecond, int stopMillis, int goMillis) {
    record Place(RecordTimes unit, int index) {}
    List<Place> queue = new ArrayList<>();
    IntStream.range(0, units.size())
        .filter(queued)
        .mapToObj(units::get)
        .forEach(
            unit -> IntStream.range(0, unit.count()).forEach(i -> queue.add(new Place(unit, i))));
    queue.sort(Comparator.comparingInt(place -> place.unit.dueMillis()[place.index]));
    double freeMillis = 0;
    for (Place place : queue) {
      freeMillis = Math.max(freeMillis, place.unit.dueMillis()[place.index]);
      if (freeMillis >= stopMillis) {
        freeMillis = Math.max(freeMillis, goMillis);
      }
      freeMillis += 1e3 / perSecond;
      place.unit.savedMillis()[place.index] = (int) freeMillis + PROMPT_MILLIS;
    }
    return this;
  }

  MadeUpRun allHubsListenAt(long millis) {
    for (int hub = 0; hub < scenario.hubs(); hub++) {
      starts.add(Observation.Started.onRealMachine(millis, hub, scenario.hubCores()));
    }
    return this;
  }

  Waits judge() {
    return WaitJudge.judge(scenario, timeline, cluster, starts, units, (int) scenario.endMillis());
  }
}
