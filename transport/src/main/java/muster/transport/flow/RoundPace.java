package muster.transport.flow;

/**
 * How long a hub's socket rests between rounds of reading and sending. Each round wakes several
 * threads with cold caches, so rounds are further apart where distance, load or lag hides the wait.
 * journal/peak-on-full-cores.md has the gain. For one thread.
 */
public final class RoundPace {
  private static final long NEAR_NANOS = 1_500_000;
  private static final long FAR_NANOS = 3_000_000;
  private static final long FAR_ROUND_TRIP_MILLIS = 50;

  /** Against a shorter lag, longer rests saved no CPU and added to the wait. */
  private static final int MILD_LAG_MILLIS = 40;

  /** While most hubs lag by more, a rest is that part of the excess, and at most this. */
  private static final int LAG_FOR_EACH_REST = 4;

  private static final long STRAINED_NANOS = 6_000_000;

  /** With less traffic there is CPU to spare. */
  private static final double BUSY_BYTES_PER_SECOND = 1_000_000;

  private LinkState seen = LinkState.UNMEASURED;
  private long restNanos = NEAR_NANOS;
  private boolean slow;

  @SuppressWarnings("ReferenceEquality") // A state is replaced only every few rounds.
  public long restNanos(LinkState links) {
    if (links != seen) {
      seen = links;
      slow = links.arrivingBytesPerSecond() >= BUSY_BYTES_PER_SECOND && mostAreFar(links);
      int excessMillis = links.median(HubLoad::lagMillis) - MILD_LAG_MILLIS;
      long strainedNanos = excessMillis * 1_000_000L / LAG_FOR_EACH_REST;
      long leastNanos = slow || links.isInSurge() ? FAR_NANOS : NEAR_NANOS;
      restNanos = Math.clamp(strainedNanos, leastNanos, STRAINED_NANOS);
      // Where all else waits for the cores as well, nothing is hastened by ending a rest.
      slow &= restNanos == FAR_NANOS;
    }
    return restNanos;
  }

  /** Whether the last rest is long enough to be worth ending for what a save waits for. */
  public boolean isSlow() {
    return slow;
  }

  private static boolean mostAreFar(LinkState links) {
    int far = 0;
    for (PathState path : links.paths().values()) {
      far += path.roundTripMillis() >= FAR_ROUND_TRIP_MILLIS ? 1 : 0;
    }
    return 2 * far > links.paths().size();
  }
}
