package muster.transport.flow;

/**
 * The one owner of what a hub takes from its units. Live records go by the pace of most hubs.
 * Backlogs get only what that leaves at those hubs. Neither outruns the hub's own uplink.
 */
public final class IntakeControl {
  /** Holding live records back for a pause would only add a backlog to it. */
  private static final IntakeRate.Tuning LIVE =
      new IntakeRate.Tuning(120, 350, 1.9, 0.2, Double.MAX_VALUE, false);

  /**
   * Backlogs give way first and return slowly. Jitter leaves less than their queue in the measures.
   */
  private static final IntakeRate.Tuning BACKLOG = new IntakeRate.Tuning(25, 0, 1.3, 0.06, 1, true);

  /** Records wait no longer than this for the hub's own uplink. */
  private static final long UPLINK_WAIT_MILLIS = 200;

  /** Live records wait behind a backlog, and so does the cut that a queue elsewhere calls for. */
  private static final long BACKLOG_WAIT_MILLIS = 50;

  /** Added to two round trips, for the news of a queue to be measured and told. */
  private static final long ROUND_MILLIS = 100;

  /** A hub may always take this share of its even part of the cluster's records as live ones. */
  private static final double LEAST_LIVE_SHARE = 0.2;

  /**
   * With the share above, this must stay well under 1, or no queue could cut the cluster's rate.
   */
  private static final double LIGHT_SHARE = 0.5;

  /** Below this, so few live records could meet a queue that a backlog need not start with care. */
  private static final double QUIET_BYTES_PER_SECOND = 20e3;

  /** When the other hubs take this many times what is usual, they have backlogs too. */
  private static final double CROWDED_SHARE = 1.1;

  /**
   * Nobody knows what a link carries until it has been full, so many hubs must near that slowly.
   */
  private static final double CROWDED_GROWTH_PER_SECOND = 0.2;

  /** In a round, beside live records. */
  private static final double LONE_GROWTH = 0.35;

  /** The same once it outweighs them, and so could by itself fill links that had room. */
  private static final double HEAVY_GROWTH = 0.12;

  /** The same as that of the cluster's rate, from which this hub's is taken away. */
  private static final long RATE_MEMORY_MILLIS = 700;

  private static final long USUAL_MEMORY_MILLIS = 2_000;
  private static final double LEAST_BACKLOG_SHARE = 0.03;
  private static final double MIN_BYTES_PER_SECOND = 4e3;
  private static final double UNLIMITED_BYTES_PER_SECOND = 1e10;

  private final IntakeRate live;
  private final IntakeRate backlog;
  private final RateMeter ownLive;
  private final RateMeter ownBacklog;
  private final RateMeter ownReleases;

  /** What the other hubs took before this hub's present backlog. */
  private double usualBytesPerSecond;

  private long reviewedAtMillis;
  private double clusterBytesPerSecond;
  private double uplinkRoomBytes = UNLIMITED_BYTES_PER_SECOND;

  /** The part of that which backlogs leave free. */
  private double liveRoomBytes;

  public IntakeControl(long nowMillis) {
    this.live = new IntakeRate(LIVE, UNLIMITED_BYTES_PER_SECOND, nowMillis);
    this.backlog = new IntakeRate(BACKLOG, MIN_BYTES_PER_SECOND, nowMillis);
    this.ownLive = new RateMeter(RATE_MEMORY_MILLIS, nowMillis);
    this.ownBacklog = new RateMeter(RATE_MEMORY_MILLIS, nowMillis);
    this.ownReleases = new RateMeter(RATE_MEMORY_MILLIS, nowMillis);
    this.reviewedAtMillis = nowMillis;
  }

  public boolean hasUplinkRoom() {
    return uplinkRoomBytes > 0;
  }

  /**
   * A unit that has had well under an even share of the whole cluster never waits for the others.
   */
  public boolean allowsLive(double unitBytesPerSecond, int enrolledUnits, long nowMillis) {
    return hasUplinkRoom()
        && (isLight(unitBytesPerSecond, enrolledUnits) || live.allows(nowMillis));
  }

  public boolean isLight(double unitBytesPerSecond, int enrolledUnits) {
    return unitBytesPerSecond * enrolledUnits < LIGHT_SHARE * clusterBytesPerSecond;
  }

  public boolean hasRoomForBacklog() {
    return uplinkRoomBytes > liveRoomBytes;
  }

  public boolean allowsBacklog(long nowMillis) {
    return hasRoomForBacklog() && backlog.allows(nowMillis);
  }

  /**
   * Records that the hub has accepted can wait nowhere else. So on its own uplink they give way to
   * live ones only once they have had as much of it as the busiest unit.
   */
  public boolean allowsRelease(double busiestBytesPerSecond, long nowMillis) {
    boolean hasTurn = hasUplinkRoom() && ownReleases.perSecond(nowMillis) < busiestBytesPerSecond;
    return (hasTurn || hasRoomForBacklog()) && backlog.allows(nowMillis);
  }

  public double backlogBytesPerSecond() {
    return backlog.bytesPerSecond();
  }

  public void took(int bytes, boolean isBacklog, long nowMillis) {
    (isBacklog ? backlog : live).took(bytes, nowMillis);
    (isBacklog ? ownBacklog : ownLive).add(bytes, nowMillis);
    uplinkRoomBytes -= bytes;
  }

  /** Records that the hub already held go as a backlog, but are no part of the cluster's rate. */
  public void released(int bytes, long nowMillis) {
    backlog.took(bytes, nowMillis);
    ownReleases.add(bytes, nowMillis);
    uplinkRoomBytes -= bytes;
  }

  /**
   * Sets the rates from the latest news of the links.
   *
   * @param clusterBytesPerSecond of records from every source
   * @param unsentBytes what has been taken, and not yet given to the transport
   */
  public void review(
      LinkState links,
      int spareHubs,
      long roundTripMillis,
      double clusterBytesPerSecond,
      long unsentBytes,
      long nowMillis) {
    uplinkRoomBytes =
        links.uplinkBytesPerSecond() * (UPLINK_WAIT_MILLIS - links.own().sendWaitMillis()) / 1000
            - unsentBytes;
    // On a very long path bundles are far apart, and a short wait would leave the link idle.
    long backlogWaitMillis =
        Math.clamp(roundTripMillis / 25, BACKLOG_WAIT_MILLIS, UPLINK_WAIT_MILLIS);
    liveRoomBytes = links.uplinkBytesPerSecond() * (UPLINK_WAIT_MILLIS - backlogWaitMillis) / 1000;
    this.clusterBytesPerSecond = clusterBytesPerSecond;
    long roundMillis = ROUND_MILLIS + 2 * roundTripMillis;
    int hubs = links.peers().size() + 1;
    double even = clusterBytesPerSecond / hubs;
    live.review(
        links.paceQueueMillis(spareHubs),
        roundMillis,
        MIN_BYTES_PER_SECOND + LEAST_LIVE_SHARE * even,
        UNLIMITED_BYTES_PER_SECOND,
        nowMillis);
    followUsualRate(nowMillis);
    backlog.limitGrowth(mostBacklogGrowth(roundMillis, nowMillis));
    backlog.review(
        links.paceQueueMillis(spareHubs),
        roundMillis,
        MIN_BYTES_PER_SECOND + LEAST_BACKLOG_SHARE * even,
        firstBacklogRate(links, nowMillis),
        nowMillis);
  }

  /** All hubs may start at once. They then about double the cluster's rate, if there is room. */
  private double firstBacklogRate(LinkState links, long nowMillis) {
    int hubs = links.peers().size() + 1;
    // The average hub sends as much as the whole cluster takes in.
    double byMedian =
        1e3 * links.median(load -> (int) (load.roomBytesPerSecond() / 1e3)) / hubs / 2;
    double byMean = links.relaysRoomBytesPerSecond() / links.concentration() / hubs / 2;
    double doubling = Math.max(usualBytesPerSecond / hubs, ownLive.perSecond(nowMillis));
    if (isQuiet(nowMillis)) {
      return Math.clamp(doubling, byMedian, Math.max(byMedian, byMean));
    }
    // A hub with more of the live records has more of the units that return.
    double shares = Math.clamp(doubling * hubs / (1 + clusterBytesPerSecond), 1, hubs);
    return Math.clamp(doubling, byMedian / 8, shares * Math.max(byMedian, byMean));
  }

  private double mostBacklogGrowth(long roundMillis, long nowMillis) {
    if (usualBytesPerSecond >= QUIET_BYTES_PER_SECOND
        && othersBytesPerSecond(nowMillis) > CROWDED_SHARE * usualBytesPerSecond) {
      return CROWDED_GROWTH_PER_SECOND * roundMillis / 1000;
    }
    boolean heavy = backlog.bytesPerSecond() > othersBytesPerSecond(nowMillis);
    return isQuiet(nowMillis) ? 1 : heavy ? HEAVY_GROWTH : LONE_GROWTH;
  }

  private boolean isQuiet(long nowMillis) {
    return othersBytesPerSecond(nowMillis) < QUIET_BYTES_PER_SECOND;
  }

  /**
   * Of the other hubs. The meters differ by a little, which a fast backlog must not take for
   * theirs.
   */
  private double othersBytesPerSecond(long nowMillis) {
    return Math.max(
        0,
        clusterBytesPerSecond
            - 1.1 * (ownBacklog.perSecond(nowMillis) + ownLive.perSecond(nowMillis)));
  }

  private void followUsualRate(long nowMillis) {
    double own = ownBacklog.perSecond(nowMillis);
    long elapsedMillis = nowMillis - reviewedAtMillis;
    reviewedAtMillis = nowMillis;
    double memoryMillis =
        own < MIN_BYTES_PER_SECOND / 4 ? USUAL_MEMORY_MILLIS : 20 * USUAL_MEMORY_MILLIS;
    usualBytesPerSecond +=
        (othersBytesPerSecond(nowMillis) - usualBytesPerSecond)
            * elapsedMillis
            / (elapsedMillis + memoryMillis);
  }
}
