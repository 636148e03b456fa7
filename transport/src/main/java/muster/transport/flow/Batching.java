package muster.transport.flow;

import muster.transport.circuit.Packet;

/**
 * How long a hub and its units gather before they send. Each batch, bundle and inventory costs a
 * signature and a packet at every hub, so the waits grow with distance, with a lack of CPU and on a
 * thin uplink.
 *
 * @param roundTripMillis to the median peer
 * @param lagMillis how far the median hub's processor has lately been behind, or would be at this
 *     rate with the usual batches
 * @param recordsPerSecond of the whole cluster
 * @param queueMillis how long records have lately waited for the links of most hubs
 */
public record Batching(
    int peers,
    long roundTripMillis,
    long lagMillis,
    double recordsPerSecond,
    double uplinkBytesPerSecond,
    long queueMillis) {
  /** What a unit leaves between batches unless it is told more. */
  public static final long UNIT_MILLIS = 20;

  private static final long MAX_UNIT_MILLIS = 600;

  /** Timers fire this late on a healthy machine. */
  private static final long USUAL_LAG_MILLIS = 4;

  /** Bursts and jitter explain this much on links that have room. */
  private static final long USUAL_QUEUE_MILLIS = 20;

  /**
   * Beyond twice that, units wait this much more for each millisecond. A record meets the lag about
   * ten times on its way to a proof, so gathering adds no more than the queues that it shortens.
   */
  private static final int UNIT_MILLIS_FOR_LAG = 10;

  /** Beyond the peak's rate, hubs gather as for a millisecond of lag for each so many more. */
  private static final double PEAK_RECORDS_PER_SECOND = 20_000;

  private static final double RECORDS_PER_SECOND_FOR_LAG = 2_200;

  /** Neither inventories nor units' receipts take more of the uplink than this. */
  private static final double CONTROL_SHARE = 0.2;

  /** From this rate on, the smallest bundles wait their longest. */
  private static final double BUSY_RECORDS_PER_SECOND = 12_000;

  /** A bundle of this size waits for the usual time. The next two are shares of that time. */
  private static final int USUAL_BUNDLE_BYTES = 6 << 10;

  private static final double SHORTEST = 0.7;
  private static final double LONGEST_EXTRA = 0.75;

  /** Between a last packet that is empty and one that is full, the wait falls by this share. */
  private static final double FIT_SHARE = 0.7;

  /** What a packet has room for, and about what leaves with a bundle's runs. */
  private static final int PACKET_BYTES = 1_420;

  private static final int BUNDLE_EXTRA_BYTES = 60;
  private static final double LOSSES_IN_A_BUNDLE = 0.16;

  /** Each bundle costs a signature and a packet at every hub. */
  private static final int MIN_BUNDLE_BYTES = 24 << 10;

  private static final int MAX_BUNDLE_BYTES = 256 << 10;

  /** The most that a queue on the links adds to each wait. */
  private static final long MAX_QUEUE_STRAIN_MILLIS = 60;

  private static final long MIN_CHORES_MILLIS = 25;

  private static final long MIN_INVENTORY_MILLIS = 8;

  /** Each costs a packet and about 50 microseconds at either end, so a tenth of a core in all. */
  private static final double MAX_UPDATES_PER_SECOND = 1_100;

  /** So updates alone keep no queue of more than a quarter of the time between them. */
  public static final long GAP_FOR_QUEUE = 4;

  /** Batches that grow with the rate keep away the lag that they would otherwise answer. */
  public Batching {
    double beyondPeak = recordsPerSecond - PEAK_RECORDS_PER_SECOND;
    lagMillis = Math.max(lagMillis, (long) (beyondPeak / RECORDS_PER_SECOND_FOR_LAG));
  }

  /**
   * A bundle is of use only when it is whole, so most should arrive with no packet lost. In a quiet
   * cluster only backlogs fill bundles, and they are better off with fewer receipts.
   */
  public int bundleBytes(double lossShare) {
    return isBusy()
        ? (int)
            Math.clamp(
                LOSSES_IN_A_BUNDLE * Packet.USUAL_BYTES / lossShare,
                MIN_BUNDLE_BYTES,
                MAX_BUNDLE_BYTES)
        : MAX_BUNDLE_BYTES;
  }

  /**
   * After a bundle, until the next, if so much waits for that. A bundle costs the same however few
   * records it hastens, so a large one leaves sooner, and a small one later. So does one that would
   * leave its last packet mostly empty.
   */
  public long bundleMillis(long waitingBytes) {
    long usual = Math.max(Math.clamp(peers / 2, 2, 20), roundTripMillis / 5);
    double longest = 1 + LONGEST_EXTRA * Math.min(1, recordsPerSecond / BUSY_RECORDS_PER_SECOND);
    double share =
        Math.clamp(USUAL_BUNDLE_BYTES / (1.0 + waitingBytes), isBusy() ? SHORTEST : 1, longest);
    double unfilled =
        Math.floorMod(-waitingBytes - BUNDLE_EXTRA_BYTES, PACKET_BYTES) / (double) PACKET_BYTES;
    double fit = isBusy() ? 1 + FIT_SHARE * (unfilled - 0.5) : 1;
    return (long) (usual * share * fit) + strainMillis();
  }

  /**
   * How long a unit gathers records into one batch.
   *
   * @param receiptBytes what it takes to answer one batch of every busy unit
   */
  public long unitMillis(long receiptBytes) {
    long strained = UNIT_MILLIS + UNIT_MILLIS_FOR_LAG * (lagMillis - 2 * USUAL_LAG_MILLIS);
    return Math.clamp(Math.max(strained, toFit(receiptBytes)), UNIT_MILLIS, MAX_UNIT_MILLIS);
  }

  /**
   * Inventories much closer together than a round trip would cost more than they gain.
   *
   * @param roundBytes what one inventory takes to send to every peer
   */
  public long inventoryMillis(long roundBytes) {
    long useful = Math.max(MIN_INVENTORY_MILLIS, roundTripMillis / 2) + strainMillis();
    return Math.max(useful, (long) updatingMillis(peers, roundBytes));
  }

  /**
   * The time between a busy hub's reviews of its loops, which gain nothing by outrunning its lag.
   *
   * @param ownLagMillis how long events have lately waited for this hub's own thread
   */
  public long choresMillis(long ownLagMillis) {
    return Math.max(MIN_CHORES_MILLIS, Math.max(2 * lagMillis - MIN_CHORES_MILLIS, ownLagMillis));
  }

  /** How long the shares of CPU and uplink that updates have take to pay for so many. */
  public double updatingMillis(int updates, long bytes) {
    return Math.max(1000 * updates / MAX_UPDATES_PER_SECOND, (double) toFit(bytes));
  }

  /**
   * The least time between updates to a hub whose downlink has this queue. It is short if live
   * records are most of what that link carries, since fewer updates would then hardly help.
   */
  public static long updateGapMillis(long roundBytes, int queueMillis, double liveBytesPerSecond) {
    return (long)
        Math.min(
            (double) GAP_FOR_QUEUE * queueMillis,
            1000 * roundBytes / (CONTROL_SHARE * liveBytesPerSecond + 1));
  }

  private boolean isBusy() {
    return 2 * recordsPerSecond > BUSY_RECORDS_PER_SECOND;
  }

  /** Waiting for more costs little beside the queues that it shortens. */
  private long strainMillis() {
    return Math.max(
        2 * (lagMillis - USUAL_LAG_MILLIS),
        Math.clamp(2 * (queueMillis - USUAL_QUEUE_MILLIS), 0, MAX_QUEUE_STRAIN_MILLIS));
  }

  private long toFit(long bytes) {
    return (long) (1000 * bytes / (CONTROL_SHARE * uplinkBytesPerSecond));
  }
}
