package muster.lab.timed;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import muster.lab.scenario.NodeState;
import muster.lab.scenario.StartDisk;
import muster.lab.scenario.Timeline;
import muster.lab.scenario.World;

/**
 * A node's computer and disk for a whole run, on which the timeline starts and stops its program.
 *
 * @param <D> the disk
 */
abstract class Site<D> {
  final Computer computer;
  final Setting setting;
  final List<Computer> hubs;
  private final Map<Long, D> copies = new HashMap<>();

  Site(Computer computer, Setting setting, List<Computer> hubs) {
    this.computer = computer;
    this.setting = setting;
    this.hubs = hubs;
  }

  /** What a power cut would leave now. */
  abstract D copyDisk();

  abstract D emptyDisk();

  /** Starts the program on a copy of this disk, which is its own unless it is {@code restored}. */
  abstract void start(D disk, boolean restored);

  /** Cuts the power, if it is on. */
  abstract void stop();

  /** The computer has entered a new world, and its program has come through. */
  abstract void follow(NodeState before);

  /** Starts the program, and plans all that the timeline does to it. */
  void plan() {
    computer.at(TimedRun.START_NANOS, () -> restart(copyDisk(), false));
    Timeline timeline = setting.script().timeline();
    computer.at(0, () -> enter(timeline.initial()));
    for (long atMillis : timeline.copyTimesMillis(computer.id)) {
      computer.at(atMillis * Computer.MILLI, () -> copies.put(atMillis, copyDisk()));
    }
    for (Timeline.Step step : timeline.steps()) {
      computer.at(step.atMillis() * Computer.MILLI, () -> enter(step.after()));
    }
  }

  final void restart(D disk, boolean restored) {
    shutDown();
    start(disk, restored);
  }

  final void shutDown() {
    stop();
    computer.reset();
  }

  private void enter(World world) {
    NodeState before = computer.state();
    computer.enter(world);
    NodeState state = computer.state();
    if (state.down()) {
      shutDown();
    } else if (state.starts() > before.starts()) {
      switch (state.startDisk()) {
        case StartDisk.Kept _ -> restart(copyDisk(), false);
        case StartDisk.Empty _ -> restart(emptyDisk(), true);
        case StartDisk.Copy(long fromMillis) ->
            restart(Objects.requireNonNull(copies.get(fromMillis)), true);
      }
    } else {
      follow(before);
    }
  }
}
