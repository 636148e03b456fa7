package muster.lab.report;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import muster.lab.history.Stage;
import muster.lab.history.StageSampling;
import muster.lab.history.Stretch;
import muster.lab.load.Workload;
import muster.lab.scenario.NodeId;

/** What became of each record that was due. */
final class WriteFigures {
  final Timed ackMillis = new Timed();

  /** By the unit's place in the scenario, so the first tenth writes most. */
  final List<Samples> ackMillisByTenth = Stream.generate(Samples::new).limit(10).toList();

  final SlowTail tail = new SlowTail("due_to_queued", "queued_to_accepted", "accepted_to_saved");
  final Samples lagMillis = new Samples();
  final Map<Integer, Long> madeBySecond = new HashMap<>();
  final Map<Integer, Long> savedBySecond = new HashMap<>();
  long payloadBytes;

  private final Timed toQueuedMillis = new Timed();
  private final Timed toAcceptedMillis = new Timed();
  private final Timed toSavedMillis = new Timed();
  private final FinishedRun run;
  private final SetAside setAside;
  private final Phases phases;
  private final Circumstances circumstances;
  private long made;
  private long saved;
  private long aside;
  private long preloaded;

  WriteFigures(FinishedRun run, SetAside setAside, Phases phases, Circumstances circumstances) {
    this.circumstances = circumstances;
    this.run = run;
    this.setAside = setAside;
    this.phases = phases;
    Workload workload = run.workload();
    for (int unit = 0; unit < run.scenario().units(); unit++) {
      preloaded += workload.firstSerial(unit);
      for (int serial = workload.firstSerial(unit); serial < workload.planned(unit); serial++) {
        count(unit, serial, workload.dueMillis(unit, serial));
      }
    }
  }

  private void count(int unit, int serial, long dueMillis) {
    Stretch stretch = run.judgement().truth().stretchOf(unit, serial);
    int savedMillis =
        stretch == null
            ? Stretch.NEVER
            : stretch.reachedMillis(Stage.SAVED, stretch.positionOf(serial));
    made++;
    madeBySecond.merge((int) (dueMillis / 1_000), 1L, Long::sum);
    phases.record(dueMillis, savedMillis);
    if (savedMillis != Stretch.NEVER) {
      saved++;
      savedBySecond.merge(savedMillis / 1_000, 1L, Long::sum);
      payloadBytes += run.workload().payloadBytes(unit, serial);
    }
    if (setAside.unit(unit, dueMillis, savedMillis)) {
      aside++;
      return;
    }
    ackMillis.add(dueMillis, between(dueMillis, savedMillis));
    circumstances.acknowledged(unit, dueMillis, between(dueMillis, savedMillis));
    ackMillisByTenth.get(unit * 10 / run.scenario().units()).add(between(dueMillis, savedMillis));
    if (stretch != null && StageSampling.isTimed(stretch.positionOf(serial))) {
      split(stretch, stretch.positionOf(serial), dueMillis);
    }
  }

  /** A later stage implies the earlier ones, which a unit does not always report apart. */
  private void split(Stretch stretch, int position, long dueMillis) {
    int savedAt = stretch.reachedMillis(Stage.SAVED, position);
    int acceptedAt = Math.min(savedAt, stretch.reachedMillis(Stage.ACCEPTED, position));
    int queuedAt = Math.min(acceptedAt, stretch.reachedMillis(Stage.QUEUED, position));
    int madeAt = Math.min(queuedAt, stretch.reachedMillis(Stage.MADE, position));
    tail.add(
        dueMillis,
        NodeId.unit(stretch.unit()),
        between(dueMillis, queuedAt),
        between(dueMillis, acceptedAt),
        between(dueMillis, savedAt));
    lagMillis.add(between(dueMillis, madeAt));
    toQueuedMillis.add(dueMillis, between(madeAt, queuedAt));
    toAcceptedMillis.add(dueMillis, between(queuedAt, acceptedAt));
    toSavedMillis.add(dueMillis, between(acceptedAt, savedAt));
  }

  private static double between(long fromMillis, int toMillis) {
    return toMillis == Stretch.NEVER ? Samples.NEVER : toMillis - fromMillis;
  }

  RunReport.Records records() {
    return new RunReport.Records(made, saved, run.judgement().lost(), aside, preloaded);
  }

  Map<String, Timed> stages() {
    Map<String, Timed> stages = new LinkedHashMap<>();
    stages.put("made_to_queued", toQueuedMillis);
    stages.put("queued_to_accepted", toAcceptedMillis);
    stages.put("accepted_to_saved", toSavedMillis);
    return stages;
  }
}
