package muster.transport.flow;

/** Decides whether a hub takes pushes. Nobody else decides that for it. */
public final class FeedingChoice {
  /** Pushes could not wait in memory until pulls had closed a gap of this many records. */
  private static final long FAR_RECORDS = 60_000;

  /** A hub that only pulls stays about a second behind, and at peak that is this many. */
  private static final long NEAR_RECORDS = 25_000;

  /**
   * Over the queue at which the cluster slows down. While the queue that sets the pace is long too,
   * the cluster is still slowing, and this hub waits for that.
   */
  private static final int OUTRUN_QUEUE_MILLIS = 140;

  /** A link drops what it cannot queue. Memory holds far more, and a cold processor soon gains. */
  private static final int LAG_FOR_EACH_QUEUE_MILLI = 8;

  /** Longer than a burst or a pause takes to clear. */
  private static final long OUTRUN_MILLIS = 1_000;

  /** When pushes begin again they meet the answers to pulls, which makes a queue for this long. */
  private static final long SETTLING_MILLIS = 1_500;

  /** Whether the gap is closing is judged over this long. */
  private static final long TREND_MILLIS = 1_500;

  private Feeding feeding = Feeding.PUSHED;
  private long keptUpAtMillis;
  private long trendSinceMillis;
  private long trendBehindRecords;

  public FeedingChoice(long nowMillis) {
    this.keptUpAtMillis = nowMillis;
  }

  public Feeding feeding() {
    return feeding;
  }

  /**
   * Call it several times a second.
   *
   * @param behindRecords how many records its peers hold that it lacks
   */
  public void review(LinkState links, int liars, long behindRecords, long nowMillis) {
    if (feeding == Feeding.PUSHED) {
      int bearableMillis = Math.max(OUTRUN_QUEUE_MILLIS, 3 * links.paceQueueMillis(liars) / 2);
      HubLoad own = links.own();
      if (Math.max(own.linkMillis(), own.intakeMillis() / LAG_FOR_EACH_QUEUE_MILLI)
          <= bearableMillis) {
        keptUpAtMillis = Math.max(keptUpAtMillis, nowMillis);
      }
      if (nowMillis - keptUpAtMillis > OUTRUN_MILLIS && links.mayBeOutrun() > 0) {
        feeding = Feeding.OUTRUN;
      } else if (behindRecords > FAR_RECORDS) {
        feeding = Feeding.CATCHING_UP;
      }
      beginTrend(behindRecords, nowMillis);
    } else if (feeding == Feeding.CATCHING_UP
        ? behindRecords <= NEAR_RECORDS
        : hasGained(behindRecords, nowMillis)) {
      feeding = Feeding.PUSHED;
      keptUpAtMillis = nowMillis + SETTLING_MILLIS;
    }
  }

  private boolean hasGained(long behindRecords, long nowMillis) {
    if (nowMillis - trendSinceMillis < TREND_MILLIS) {
      return false;
    }
    boolean gained = behindRecords <= Math.min(NEAR_RECORDS, trendBehindRecords);
    beginTrend(behindRecords, nowMillis);
    return gained;
  }

  private void beginTrend(long behindRecords, long nowMillis) {
    trendSinceMillis = nowMillis;
    trendBehindRecords = behindRecords;
  }
}
