package muster.lab.load;

import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import muster.lab.scenario.NodeId;
import muster.lab.scenario.NodeState;
import muster.lab.scenario.Timeline;
import org.jspecify.annotations.Nullable;

/** Plays one unit's records and faults on its own thread, so that no unit can delay another. */
final class UnitDriver {
  private static final int MAX_BATCH_RECORDS = 256;

  private final int index;
  private final UnitDevice device;
  private final Script script;
  private final boolean resumed;
  private volatile @Nullable RunningUnit live;
  private NodeState state;
  private int nextSerial;

  UnitDriver(int index, UnitDevice device, Script script) {
    this.index = index;
    this.device = device;
    this.script = script;
    this.state = script.timeline().initial().unit(index);
    this.resumed = device.wasStarted();
  }

  /** Starts and connects the unit before the run, unless this machine is rejoining the run. */
  void open() throws IOException {
    if (!resumed) {
      follow(state);
      RunningUnit unit = live;
      if (unit != null) {
        unit.awaitHubs();
      }
    }
  }

  /** Returns after the unit's last record and last fault. The unit itself goes on retrying. */
  void play(RunClock clock) throws IOException, InterruptedException {
    long joinMillis = resumed ? Math.max(0, clock.nowMillis()) : 0;
    nextSerial = script.workload().firstDueFrom(index, joinMillis);
    List<Long> backups = script.timeline().copyTimesMillis(NodeId.unit(index));
    for (long atMillis : turningPoints(joinMillis, backups)) {
      write(clock, atMillis);
      clock.sleepUntil(atMillis);
      if (backups.contains(atMillis)) {
        device.backUp(atMillis);
      }
      follow(script.timeline().at(atMillis).unit(index));
    }
    write(clock, Long.MAX_VALUE);
  }

  private NavigableSet<Long> turningPoints(long fromMillis, List<Long> backups) {
    TreeSet<Long> times = new TreeSet<>(backups);
    times.add(fromMillis);
    for (Timeline.Step step : script.timeline().steps()) {
      if (!step.after().unit(index).equals(step.before().unit(index))) {
        times.add(step.atMillis());
      }
    }
    return times.tailSet(fromMillis, true);
  }

  /** Makes the records due before this time. Those of a paused unit wait until it thaws. */
  private void write(RunClock clock, long beforeMillis) throws IOException, InterruptedException {
    Workload workload = script.workload();
    int end = workload.firstDueFrom(index, beforeMillis);
    RunningUnit unit = live;
    while (unit != null
        && !state.paused()
        && nextSerial < end
        && clock.nowMillis() < script.scenario().endMillis()) {
      clock.sleepUntil(workload.dueMillis(index, nextSerial));
      int due = Math.min(end, workload.firstDueFrom(index, clock.nowMillis() + 1));
      int to = Math.min(due, nextSerial + MAX_BATCH_RECORDS);
      unit.submit(
          nextSerial,
          IntStream.range(nextSerial, to)
              .mapToObj(serial -> workload.record(index, serial))
              .toList());
      nextSerial = to;
    }
    if (unit == null) {
      nextSerial = Math.max(nextSerial, end);
    }
  }

  private void follow(NodeState next) throws IOException {
    RunningUnit unit = live;
    if (unit != null && survives(next)) {
      unit.follow(next);
    } else {
      stop();
      live = next.down() ? null : device.start(next);
    }
    state = next;
  }

  /** Whether this is still the same run of the unit. After a full disk, an app opens it again. */
  private boolean survives(NodeState next) {
    return !next.down()
        && next.starts() == state.starts()
        && (next.diskFull() || !state.diskFull());
  }

  /** Whether it has nothing left that the cluster is bound to save. */
  boolean settled() {
    RunningUnit unit = live;
    return unit == null || unit.allSaved() || !script.conditions().units().get(index).mustSave();
  }

  void stop() throws IOException {
    RunningUnit unit = live;
    live = null;
    if (unit != null) {
      unit.cutPower();
    }
  }
}
