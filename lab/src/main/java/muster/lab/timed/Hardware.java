package muster.lab.timed;

/**
 * What every hub runs on.
 *
 * @param cpuFactor multiplies every {@link Cost}
 */
public record Hardware(double cpuFactor, double diskMegabytesPerSecond, double syncMillis) {
  /** The machines on which the costs were measured. */
  public static final Hardware MEASURED = new Hardware(1, 200, 1);

  long commitNanos(long bytes) {
    return (long) (syncMillis * 1e6 + bytes * 1e3 / diskMegabytesPerSecond);
  }
}
