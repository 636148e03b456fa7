package muster.protocol.save;

import muster.transport.flow.HubLoad;
import muster.transport.flow.LinkState;
import muster.transport.rate.RateMeter;

/**
 * What a hub quotes its units for a save. They move to the hub in reach that quotes least, so the
 * quote rises with this hub's own load. What slows every hub alike is left out.
 */
final class Placement {
  private static final long RATE_MEMORY_MILLIS = 700;

  /** What is added when one copy of the hub's own records would fill its uplink. */
  private static final double FULL_UPLINK_MILLIS = 800;

  /** Now and then a record of about this size holds up all that are behind it. */
  private static final int LARGE_RECORD_BYTES = 48 << 10;

  /** Each batch costs a hub about eight packets, so a thousand a second take most of a core. */
  private static final double MILLIS_FOR_EACH_BATCH_A_SECOND = 0.1;

  /**
   * A hub with more than this many even shares of the records cannot send enough copies first-hand,
   * and delays too many when it fails.
   */
  private static final double FREE_SHARES = 2.5;

  private static final double MILLIS_FOR_EACH_EXCESS_BYTE_A_SECOND = 0.2e-3;
  private static final double MAX_EXCESS_MILLIS = 400;

  /** A hub that is further behind serves its units first, and is no worse for them. */
  private static final int MAX_INTAKE_MILLIS = 1_000;

  /** Chores are never this far apart, unless the hub was frozen. */
  private static final long PAUSE_MILLIS = 400;

  private static final long PAUSE_MEMORY_MILLIS = 10_000;

  /** Half of what newcomers would bring, or else many would come on the strength of one quote. */
  private final RateMeter promised;

  private final RateMeter bytes;
  private final RateMeter batches;
  private double waitMillis;
  private double clusterBytesPerSecond;
  private long tickedAtMillis;
  private long pausedAtMillis = Long.MIN_VALUE / 2;
  private long stutterMillis;

  Placement(long nowMillis) {
    this.bytes = new RateMeter(RATE_MEMORY_MILLIS, nowMillis);
    this.promised = new RateMeter(RATE_MEMORY_MILLIS, nowMillis);
    this.tickedAtMillis = nowMillis;
    this.batches = new RateMeter(RATE_MEMORY_MILLIS, nowMillis);
  }

  void took(int batchBytes, long nowMillis) {
    bytes.add(batchBytes, nowMillis);
    batches.add(1, nowMillis);
  }

  /** One pause moves nobody. A second soon after it is taken for a habit. */
  void tick(double clusterBytesPerSecond, long nowMillis) {
    this.clusterBytesPerSecond = clusterBytesPerSecond;
    boolean pausedLately = nowMillis - pausedAtMillis < PAUSE_MEMORY_MILLIS;
    if (nowMillis - tickedAtMillis > PAUSE_MILLIS) {
      stutterMillis = nowMillis - tickedAtMillis;
      pausedAtMillis = nowMillis;
    }
    stutterMillis = pausedLately ? stutterMillis : 0;
    tickedAtMillis = nowMillis;
  }

  void quotedNewcomer(double bytesPerSecond, long nowMillis) {
    promised.set(promised.perSecond(nowMillis) + bytesPerSecond / 2, nowMillis);
  }

  double batchesPerSecond(long nowMillis) {
    return batches.perSecond(nowMillis);
  }

  /** For a unit that would add so much to what this hub takes. */
  long saveMillis(
      LinkState links, long roundTripMillis, double addedBytesPerSecond, long nowMillis) {
    int beyondUsualMillis = waitMillis(links.own()) - links.median(Placement::waitMillis);
    waitMillis += (Math.max(0, beyondUsualMillis) - waitMillis) / 16;
    return roundTripMillis
        + stutterMillis
        + (long)
            (waitMillis
                + (FULL_UPLINK_MILLIS * (bytes.perSecond(nowMillis) + addedBytesPerSecond)
                        + 1000.0 * LARGE_RECORD_BYTES)
                    / links.uplinkBytesPerSecond()
                + MILLIS_FOR_EACH_BATCH_A_SECOND * batches.perSecond(nowMillis));
  }

  /** What only busy units are quoted on top, since it is their moving that relieves a hub. */
  long excessMillis(LinkState links, double addedBytesPerSecond, long nowMillis) {
    double coming =
        addedBytesPerSecond > 0 ? addedBytesPerSecond + promised.perSecond(nowMillis) : 0;
    double free = clusterBytesPerSecond / (links.peers().size() + 1) * FREE_SHARES;
    double excess = bytes.perSecond(nowMillis) + coming - free;
    return (long) Math.clamp(MILLIS_FOR_EACH_EXCESS_BYTE_A_SECOND * excess, 0, MAX_EXCESS_MILLIS);
  }

  /** A batch comes in and goes out, and then its receipts come in. */
  private static int waitMillis(HubLoad load) {
    return load.sendWaitMillis() + 2 * Math.min(MAX_INTAKE_MILLIS, load.intakeMillis());
  }
}
