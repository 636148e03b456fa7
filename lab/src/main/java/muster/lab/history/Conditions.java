package muster.lab.history;

import java.util.List;

/**
 * What the planned faults excuse, and what they leave the cluster bound to do. No fault excuses a
 * wrong answer from an honest hub.
 *
 * @param partitions when the network was split
 * @param copiesSurvive whether fewer than W hubs end up out of reach, wiped or lying, so that every
 *     saved record must be found
 */
public record Conditions(
    List<Unit> units, List<Hub> hubs, Spans partitions, boolean copiesSurvive) {
  /** How long a fault must have been over, or a partition steady, before progress is demanded. */
  public static final long GRACE_MILLIS = 10_000;

  /** Reads share a recent proof, which a hub may have made while it still lied. */
  private static final long LIE_LINGERS_MILLIS = 2_000;

  /**
   * One unit's lot.
   *
   * @param unserved when it was down or silent, or had no working hub in reach
   * @param diskFull when it could not queue records
   * @param mustSave whether it ends up in reach of enough honest hubs to save all that it has
   */
  public record Unit(Spans unserved, Spans diskFull, boolean mustSave) {
    public static final Unit HEALTHY = new Unit(Spans.NEVER, Spans.NEVER, true);
  }

  /**
   * One hub's lot.
   *
   * @param down when it was killed, destroyed or paused; a restart is a moment of this
   * @param cutOff when the network let it reach fewer than R hubs
   * @param mustProve whether it ends up honest, and in reach of R honest hubs
   */
  public record Hub(Spans down, Spans cutOff, Spans lying, boolean mustProve) {
    public static final Hub HEALTHY = new Hub(Spans.NEVER, Spans.NEVER, Spans.NEVER, true);

    public Spans disturbed() {
      return down.or(cutOff).or(lying);
    }
  }

  /** Whether the hub may have lied at any moment from one time to another. */
  public boolean mayLie(int hub, long fromMillis, long toMillis) {
    return hubs.get(hub)
        .lying()
        .touches(fromMillis - LIE_LINGERS_MILLIS, toMillis + HistoryChecker.CLOCK_TOLERANCE_MILLIS);
  }

  /** From when the reads at every hub that has stopped lying count again. */
  public long liesOverMillis() {
    return hubs.stream()
        .flatMap(hub -> hub.lying().spans().stream())
        .filter(span -> span.toMillis() != Spans.FOREVER)
        .mapToLong(span -> span.toMillis() + LIE_LINGERS_MILLIS)
        .max()
        .orElse(0);
  }

  boolean atLiar(Read read) {
    return mayLie(read.hub(), read.askedMillis(), read.atMillis());
  }
}
