package muster.protocol.link;

/** How far this hub and its peers are behind with their work: in handling events, and in saving. */
public final class Strain {
  private static final int MAX_LAG_MILLIS = 255;
  private static final int MAX_SAVE_WAIT_MILLIS = 1_000;
  private static final long LAGGARD_MILLIS = 12;
  private static final double HARMLESS_LAG_MILLIS = 0.5;
  private static final double SLUGGISH_BELOW = 0.5;
  private static final long STRAINED_MILLIS = 8;
  private static final int WORST_OVER_MEDIAN = 16;

  private double lagMillis;
  private long medianLagMillis;
  private long usualLagMicros;
  private double ownUsualLagMillis;
  private long burdenMillis;
  private double saveWaitMillis;
  private long usualSaveWaitMillis;
  private long distanceMillis;

  Strain() {}

  void tick(Measured measured, long newDistanceMillis) {
    distanceMillis = newDistanceMillis;
    ownUsualLagMillis += (lagMillis() - ownUsualLagMillis) / 128;
    if (measured.isEmpty()) {
      medianLagMillis = 0;
      burdenMillis = 0;
      usualSaveWaitMillis = 0;
      return;
    }
    medianLagMillis = measured.median(peer -> peer.lagMillis);
    usualLagMicros = measured.median(peer -> (long) (1000 * peer.usualLagMillis));
    usualSaveWaitMillis =
        Math.min(MAX_SAVE_WAIT_MILLIS, measured.median(peer -> peer.saveWaitMillis));
    long worstMillis = measured.peers().stream().mapToLong(peer -> peer.lagMillis).max().orElse(0);
    burdenMillis =
        Math.min(
            Math.max(worstMillis, lagMillis()),
            WORST_OVER_MEDIAN * Math.max(0, medianLagMillis - 1));
  }

  /** A timer has fired this much after it was due. */
  public void late(long millis) {
    lagMillis += (Math.clamp(millis, 0, MAX_LAG_MILLIS) - lagMillis) / 8;
  }

  /** How late this hub is in handling events, for lack of CPU. */
  public int lagMillis() {
    return (int) lagMillis;
  }

  /** The lag of the median peer. */
  public long medianLagMillis() {
    return medianLagMillis;
  }

  /**
   * The lag of the worst hub, as far as the median bears it out. The hub with most units runs out
   * of CPU first, and needs the others to batch before they do too. But one slow hub among idle
   * ones must slow nobody.
   */
  public long burdenMillis() {
    return burdenMillis;
  }

  /** Whether most hubs are short of CPU, so that no other hub would serve a unit better. */
  public boolean isWidespread() {
    return medianLagMillis >= STRAINED_MILLIS;
  }

  /** Whether this hub is much shorter of CPU than most, so that others would do its work better. */
  public boolean isLaggard() {
    return lagMillis > Math.max(LAGGARD_MILLIS, distanceMillis / 8) + 3 * medianLagMillis;
  }

  /**
   * From 1 for a peer that usually runs no later than most, toward 0 for one on a slower machine.
   * Such a machine is the likeliest to stall, and its own reads are the slowest.
   */
  public double briskness(Peer peer) {
    return brisknessAt(peer.usualLagMillis);
  }

  /** Whether this hub usually runs well later than the median one. Fewer than half can. */
  public boolean isSluggish() {
    return brisknessAt(ownUsualLagMillis) < SLUGGISH_BELOW;
  }

  /** This hub's units have been waiting for saves this much longer than distance explains. */
  public void savesWaited(long millis) {
    saveWaitMillis += (Math.clamp(millis, 0, MAX_SAVE_WAIT_MILLIS) - saveWaitMillis) / 8;
  }

  /** It shows a queue anywhere on a record's way: for a link, a disk or any thread. */
  public long saveWaitMillis() {
    return (long) saveWaitMillis;
  }

  /** That of the median peer. */
  public long usualSaveWaitMillis() {
    return usualSaveWaitMillis;
  }

  private double brisknessAt(double usualLagMillis) {
    double ratio =
        (usualLagMicros / 1000.0 + HARMLESS_LAG_MILLIS) / (usualLagMillis + HARMLESS_LAG_MILLIS);
    return Math.min(1, ratio * ratio);
  }
}
