package muster.lab.scenario;

/**
 * What holds a hub's machine back.
 *
 * @param cores the seconds of CPU that the hub may use in a second
 * @param syncMillis what each sync of its disk takes beyond the usual
 */
public record Slowdown(double cores, double syncMillis) {
  public static final Slowdown NONE = new Slowdown(Double.POSITIVE_INFINITY, 0);

  /** The worse of the two, in each respect. */
  Slowdown and(Slowdown other) {
    return new Slowdown(Math.min(cores, other.cores), Math.max(syncMillis, other.syncMillis));
  }
}
