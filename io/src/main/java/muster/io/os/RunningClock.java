package muster.io.os;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * The time for which this process has been running. A wait that is timed by it does not run out
 * while the process is stopped, with the answer unread in a socket. Never use it for an age.
 */
public final class RunningClock {
  static final long TICK_NANOS = 250_000_000;

  /** A longer gap between two ticks counts as this much. */
  static final long MAX_STEP_NANOS = 2 * TICK_NANOS;

  public static final RunningClock PROCESS = ticking();

  /** A wait that is timed by the ordinary clock. */
  public interface TimedWait<E extends Exception> {
    /** Whether what it waits for has come. */
    boolean upTo(Duration timeout) throws E;
  }

  private record Tick(long realNanos, long runningNanos) {
    Tick at(long nowNanos) {
      return new Tick(nowNanos, runningNanos + Math.min(nowNanos - realNanos, MAX_STEP_NANOS));
    }
  }

  private final LongSupplier realNanos;
  private volatile Tick last;

  RunningClock(LongSupplier realNanos) {
    this.realNanos = realNanos;
    this.last = new Tick(realNanos.getAsLong(), 0);
  }

  /** From any fixed moment. */
  public long nanos() {
    return last.at(realNanos.getAsLong()).runningNanos();
  }

  public Duration since(long startNanos) {
    return Duration.ofNanos(nanos() - startNanos);
  }

  /**
   * Waits again for the time that a stall has taken. A wait that gives up early is not repeated.
   */
  public <E extends Exception> boolean await(Duration timeout, TimedWait<E> wait) throws E {
    long startNanos = nanos();
    for (Duration left = timeout; ; ) {
      long turnNanos = realNanos.getAsLong();
      if (wait.upTo(left)) {
        return true;
      }
      boolean early = left.minusNanos(realNanos.getAsLong() - turnNanos).isPositive();
      left = timeout.minus(since(startNanos));
      if (early || !left.isPositive()) {
        return false;
      }
    }
  }

  /** Called from one thread. */
  void tick() {
    Tick before = last;
    last = before.at(realNanos.getAsLong());
  }

  private static RunningClock ticking() {
    RunningClock clock = new RunningClock(System::nanoTime);
    Thread.ofPlatform()
        .name("running-clock")
        .daemon()
        .start(() -> {
          while (true) {
            // An interrupt would end every later rest at once.
            Thread.interrupted();
            LockSupport.parkNanos(TICK_NANOS);
            clock.tick();
          }
        });
    return clock;
  }
}
