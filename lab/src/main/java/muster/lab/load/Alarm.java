package muster.lab.load;

/** A timer that is cheap to put off, which a node does after nearly every packet. */
public final class Alarm {
  private static final long NEVER = Long.MAX_VALUE;

  /** The time and the one thread that an alarm lives by. */
  public interface Clock {
    long nanos();

    void later(long nanos, Runnable action);
  }

  private final Clock clock;
  private final Runnable ring;
  private long dueNanos = NEVER;

  /** When it will next look at the time. Putting an alarm off needs no new event. */
  private long lookNanos = NEVER;

  public Alarm(Clock clock, Runnable ring) {
    this.clock = clock;
    this.ring = ring;
  }

  /** Rings at this time, in place of any other. */
  public void set(long nanos) {
    dueNanos = nanos;
    if (nanos < lookNanos) {
      lookNanos = nanos;
      clock.later(nanos, () -> look(nanos));
    }
  }

  /** Rings at this time, unless it is set for an earlier one. */
  public void setBy(long nanos) {
    set(Math.min(nanos, dueNanos));
  }

  private void look(long plannedNanos) {
    if (plannedNanos != lookNanos) {
      return;
    }
    lookNanos = NEVER;
    if (dueNanos <= clock.nanos()) {
      dueNanos = NEVER;
      ring.run();
    } else {
      set(dueNanos);
    }
  }
}
