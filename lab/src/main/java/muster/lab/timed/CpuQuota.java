package muster.lab.timed;

/**
 * The CPU that a scenario leaves a hub, given out as Linux does for a control group: once the hub
 * has used its part of a period, all its threads stand until the next.
 */
final class CpuQuota {
  private static final long PERIOD_NANOS = 100 * Computer.MILLI;

  /** No two hubs' periods begin together. */
  private static final long OFFSET_NANOS = 37 * Computer.MILLI;

  private final Computer computer;
  private long periodEndNanos;
  private double usedNanos;

  CpuQuota(Computer computer) {
    this.computer = computer;
    this.periodEndNanos = TimedRun.START_NANOS + computer.id.index() * OFFSET_NANOS % PERIOD_NANOS;
  }

  /** When a thread may next ask to run; a time that has passed if it may run now. */
  long runsFromNanos() {
    double allowedNanos = computer.state().slowdown().cores() * PERIOD_NANOS;
    if (computer.nanos() >= periodEndNanos) {
      long periods = (computer.nanos() - periodEndNanos) / PERIOD_NANOS + 1;
      periodEndNanos += periods * PERIOD_NANOS;
      usedNanos = Math.max(0, usedNanos - (double) periods * allowedNanos);
    }
    return usedNanos < allowedNanos ? Long.MIN_VALUE : periodEndNanos;
  }

  void spend(long nanos) {
    usedNanos += (double) nanos;
  }
}
