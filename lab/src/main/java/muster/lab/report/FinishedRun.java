package muster.lab.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import muster.lab.history.ClusterFacts;
import muster.lab.history.Conditions;
import muster.lab.history.History;
import muster.lab.history.HistoryChecker;
import muster.lab.history.Judgement;
import muster.lab.history.Observation;
import muster.lab.history.ShortHash;
import muster.lab.history.Spans;
import muster.lab.history.Stage;
import muster.lab.load.FaultBudget;
import muster.lab.load.Workload;
import muster.lab.scenario.NodeId;
import muster.lab.scenario.Nodes;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.Timeline;
import muster.lab.wait.RecordTimes;
import muster.lab.wait.WaitJudge;
import muster.lab.wait.Waits;

/** A finished run: its schedule, what its machines saw, and what the checker made of that. */
record FinishedRun(
    Scenario scenario,
    Timeline timeline,
    Workload workload,
    List<History> histories,
    Conditions conditions,
    Judgement judgement) {

  static FinishedRun judge(Scenario scenario, List<History> unordered) {
    List<History> histories =
        unordered.stream()
            .sorted(Comparator.comparingLong(each -> each.origin().joinedMillis()))
            .toList();
    Timeline timeline = Timeline.of(scenario);
    Workload workload = new Workload(scenario, timeline);
    History.Origin origin = histories.getFirst().origin();
    Conditions conditions =
        FaultBudget.conditions(scenario, timeline, origin.cluster(), outages(histories));
    List<History> all = new ArrayList<>(histories);
    all.addFirst(new History(origin, preload(scenario, workload, origin.cluster())));
    Judgement judgement = HistoryChecker.check(all, workload, conditions);
    return new FinishedRun(scenario, timeline, workload, histories, conditions, judgement);
  }

  /** No machine records the preload. A step of it counts as saved if it reached W hubs. */
  private static List<Observation> preload(
      Scenario scenario, Workload workload, ClusterFacts cluster) {
    List<Observation> written = new ArrayList<>();
    for (int unit = 0; unit < scenario.units(); unit++) {
      if (workload.firstSerial(unit) > 0) {
        written.add(new Observation.Began(-1, unit, 0, 0, ShortHash.NONE));
        written.add(new Observation.Ended(-1, unit, workload.firstSerial(unit)));
      }
    }
    for (int step = 0; step < scenario.preloads().size(); step++) {
      Scenario.Preload preload = scenario.preloads().get(step);
      for (int unit : preload.units()) {
        int size = (int) workload.preloaded(step + 1, unit);
        if (preload.hubs().size() >= cluster.receipts() && size > workload.preloaded(step, unit)) {
          written.add(new Observation.Reached(-1, unit, Stage.SAVED, size, ShortHash.NONE));
        }
      }
    }
    return written;
  }

  /** A machine's nodes are down from where one of its histories breaks off until the next. */
  private static Map<NodeId, Spans> outages(List<History> histories) {
    Map<NodeId, Spans> outages = new HashMap<>();
    for (List<History> own : byMachine(histories).values()) {
      Spans spans = Spans.NEVER;
      for (int i = 0; i < own.size(); i++) {
        long backMillis =
            i + 1 < own.size() ? own.get(i + 1).origin().joinedMillis() : Spans.FOREVER;
        if (!own.get(i).finished()) {
          spans = spans.or(Spans.of(own.get(i).lastSeenMillis(), backMillis));
        }
      }
      History.Origin origin = own.getFirst().origin();
      for (NodeId node : new Nodes(origin.hubs(), origin.units()).all()) {
        outages.put(node, spans);
      }
    }
    return outages;
  }

  private static Map<Integer, List<History>> byMachine(List<History> histories) {
    return histories.stream()
        .collect(
            Collectors.groupingBy(
                each -> each.origin().machine(), TreeMap::new, Collectors.toList()));
  }

  Waits waits() {
    long lastMillis = histories.stream().mapToLong(History::lastSeenMillis).max().orElse(0);
    return WaitJudge.judge(
        scenario,
        timeline,
        histories.getFirst().origin().cluster(),
        all(Observation.Started.class),
        IntStream.range(0, scenario.units())
            .mapToObj(unit -> RecordTimes.of(unit, workload, timeline, judgement.truth()))
            .toList(),
        (int) Math.min(scenario.endMillis(), lastMillis));
  }

  /** The machines that stopped early and did not come back. */
  List<Integer> unfinishedMachines() {
    return byMachine(histories).entrySet().stream()
        .filter(each -> !each.getValue().getLast().finished())
        .map(Map.Entry::getKey)
        .toList();
  }

  <T extends Observation> List<T> all(Class<T> type) {
    return histories.stream().flatMap(history -> history.all(type).stream()).toList();
  }
}
