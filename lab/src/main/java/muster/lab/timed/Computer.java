package muster.lab.timed;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import muster.lab.history.Observation;
import muster.lab.load.Alarm;
import muster.lab.load.ObservationSink;
import muster.lab.scenario.NodeId;
import muster.lab.scenario.NodeState;
import muster.lab.scenario.World;
import muster.proof.crypto.SignatureMemo;
import muster.protocol.Moment;

/**
 * One node's clocks, power, cores and link. Only the thread that is advancing it may touch it, and
 * it reaches other computers by its {@link NetworkCard} alone.
 */
final class Computer implements ObservationSink, Alarm.Clock {
  static final long MILLI = 1_000_000;
  static final long SECOND = 1_000 * MILLI;
  static final long EPOCH_MILLIS = 1_800_000_000_000L;

  final NodeId id;
  final SplittableRandom random;
  final Processor processor;
  final NetworkCard card;
  final List<Observation> observations = new ArrayList<>();
  private final EventQueue events = new EventQueue();
  private final SignatureMemo memo;
  private final List<Runnable> frozen = new ArrayList<>();
  private World world;
  private NodeState state;
  private long nowNanos;
  private long bootNanos;
  private int life;

  Computer(NodeId id, Setting setting, SplittableRandom random) {
    this.id = id;
    this.random = random;
    this.nowNanos = TimedRun.START_NANOS;
    this.world = setting.beforeStart();
    this.state = world.of(id);
    this.processor =
        id.isHub()
            ? new Processor(this, setting.scenario().hubCores(), setting.hardware().cpuFactor())
            : new Processor(this, 1, 1);
    this.card = new NetworkCard(this, setting.scenario(), random.split());
    this.memo = id.isHub() ? setting.signatures().observedBy(processor) : setting.signatures();
    card.fit(state.link());
  }

  /** The true time, from the start of the scenario. */
  @Override
  public long nanos() {
    return nowNanos;
  }

  /** What its own clocks say. They move on with the work that the running task has done. */
  Moment now() {
    long nanos = nowNanos + processor.taskNanos();
    long wallMillis = EPOCH_MILLIS + Math.floorDiv(nanos, MILLI) + state.clockOffsetMillis();
    return new Moment(nanos - bootNanos, wallMillis);
  }

  /** The true time of a reading of the monotonic clock. Any beyond a day is as good as never. */
  long trueNanos(long monotonicNanos) {
    return Math.min(monotonicNanos, nowNanos - bootNanos + 86_400 * SECOND) + bootNanos;
  }

  World world() {
    return world;
  }

  NodeState state() {
    return state;
  }

  @Override
  public long nowMillis() {
    return Math.max(-1, Math.floorDiv(nowNanos, MILLI));
  }

  @Override
  public void add(Observation observation) {
    observations.add(observation);
  }

  /** Something that happens whatever has become of the node's program. */
  void at(long nanos, Runnable action) {
    events.add(Math.max(nanos, nowNanos), action);
  }

  /** Something that the program does. It waits while that is paused, and dies with it. */
  @Override
  public void later(long nanos, Runnable action) {
    int scheduledIn = life;
    at(
        nanos,
        () -> {
          if (life == scheduledIn && state.paused()) {
            frozen.add(action);
          } else if (life == scheduledIn) {
            action.run();
          }
        });
  }

  /** Ends the program, with all that it was going to do. The next has a clock of its own. */
  void reset() {
    life++;
    frozen.clear();
    processor.reset();
    bootNanos = nowNanos - random.nextLong(SECOND, 1_000 * SECOND);
  }

  void enter(World next) {
    world = next;
    state = next.of(id);
    card.fit(state.link());
    if (!state.paused()) {
      frozen.forEach(action -> later(nowNanos, action));
      frozen.clear();
    }
  }

  long nextNanos() {
    return events.firstNanos();
  }

  /** Does all that is due before this time. */
  void advance(long untilNanos) {
    memo.run(() -> {
      while (events.firstNanos() < untilNanos) {
        nowNanos = events.firstNanos();
        events.removeFirst().run();
      }
    });
  }
}
