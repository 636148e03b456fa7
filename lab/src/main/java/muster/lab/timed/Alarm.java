package muster.lab.timed;

/** A program's timer, which can be set again and again. */
final class Alarm {
  private final Computer computer;
  private final Runnable ring;
  private long dueNanos = EventQueue.NEVER;

  /** When it will next look at the time. Putting an alarm off needs no new event. */
  private long lookNanos = EventQueue.NEVER;

  Alarm(Computer computer, Runnable ring) {
    this.computer = computer;
    this.ring = ring;
  }

  /** Rings at this true time, in place of any other. */
  void set(long nanos) {
    dueNanos = nanos;
    if (nanos < lookNanos) {
      lookNanos = nanos;
      computer.later(nanos, () -> look(nanos));
    }
  }

  /** Rings at this true time, unless it is set for an earlier one. */
  void setBy(long nanos) {
    set(Math.min(nanos, dueNanos));
  }

  private void look(long plannedNanos) {
    if (plannedNanos != lookNanos) {
      return;
    }
    lookNanos = EventQueue.NEVER;
    if (dueNanos <= computer.nanos()) {
      dueNanos = EventQueue.NEVER;
      ring.run();
    } else {
      set(dueNanos);
    }
  }
}
