package muster.lab.timed;

import muster.lab.history.Observation;
import muster.lab.scenario.Slowdown;

/**
 * What every hub runs on.
 *
 * @param cpuFactor multiplies every {@link Cost}
 */
public record Hardware(double cpuFactor, double diskMegabytesPerSecond, double syncMillis) {
  /** The machines on which the costs were measured. */
  public static final Hardware MEASURED = new Hardware(1, 200, 1);

  Observation.Started started(Computer hub) {
    return new Observation.Started(
        hub.nowMillis(),
        hub.id.index(),
        hub.processor.cores(),
        1 / cpuFactor,
        syncMillis,
        diskMegabytesPerSecond * 1e6);
  }

  long commitNanos(long bytes, Slowdown slowdown) {
    return (long)
        ((syncMillis + slowdown.syncMillis()) * 1e6 + bytes * 1e3 / diskMegabytesPerSecond);
  }
}
