package muster.lab.sim;

import java.util.ArrayDeque;
import java.util.Deque;
import muster.protocol.Moment;

/** What hubs and units have in common: clocks, power, and the ability to freeze. */
abstract class Machine {
  final SimWorld world;
  final String name;
  private final Deque<Runnable> frozen = new ArrayDeque<>();
  private long bootMicros;
  private long wallOffsetMillis;
  private long life;
  private long wake;
  private boolean running;
  private boolean paused;

  Machine(SimWorld world, String name) {
    this.world = world;
    this.name = name;
  }

  boolean running() {
    return running;
  }

  boolean responsive() {
    return running && !paused;
  }

  public Moment now() {
    long wallMillis = SimWorld.EPOCH_MILLIS + world.scheduler.millis() + wallOffsetMillis;
    return new Moment((world.scheduler.micros() - bootMicros) * 1000, wallMillis);
  }

  /** The true time of a reading of this machine's monotonic clock. */
  long trueMicros(Moment moment) {
    return moment.monotonicNanos() / 1000 + bootMicros;
  }

  void setClockOff(long millis) {
    wallOffsetMillis = millis;
  }

  void pause() {
    paused = running;
  }

  void resume() {
    paused = false;
    while (!frozen.isEmpty() && responsive()) {
      frozen.removeFirst().run();
    }
    world.network.woke(this);
  }

  /** Runs an action now, or on waking if the machine is frozen, or never if it is off. */
  void perform(Runnable action) {
    if (paused) {
      frozen.add(action);
    } else if (running) {
      action.run();
    }
  }

  /** Runs an action later, unless the power has been cut by then. */
  void later(long micros, Runnable action) {
    long scheduledIn = life;
    world.scheduler.at(
        world.scheduler.micros() + micros,
        () -> {
          if (life == scheduledIn) {
            perform(action);
          }
        });
  }

  /** Sets the machine's one timer. A real timer is always a little late. */
  void wakeAt(long monotonicNanos, Runnable tick) {
    long id = ++wake;
    long micros = Math.max(0, monotonicNanos / 1000 - now().monotonicNanos() / 1000);
    later(
        Math.min(micros, 3_600_000_000L) + 50,
        () -> {
          if (wake == id) {
            tick.run();
          }
        });
  }

  void poweredOn() {
    running = true;
    // A monotonic clock may start anywhere, below zero too.
    bootMicros = world.scheduler.micros() - world.random.nextLong(-1L << 36, 1L << 40);
  }

  void poweredOff() {
    running = false;
    paused = false;
    frozen.clear();
    life++;
    world.network.unplug(this);
  }

  @Override
  public String toString() {
    return name;
  }
}
