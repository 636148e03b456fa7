package muster.transport.circuit;

import org.jspecify.annotations.Nullable;

/**
 * Measures a node's uplink, in rounds. A round ends once packets that left during it have been
 * timed on most paths. Those are its first packets, so its queue shows what the round before did.
 */
final class UplinkRound {
  /** Paths that have not answered by this many times the first one's wait are not waited for. */
  private static final int STRAGGLERS_WAITS = 4;

  private static final long STRAGGLERS_MICROS = 100_000;

  /** One path's part in the rounds. */
  static final class Path {
    private final SharedQueue.Slot slot = new SharedQueue.Slot();
    private long heardInRound = -1;
  }

  /**
   * What a round has shown. Rates are in bytes.
   *
   * @param queueMillis the delay that the paths share, above their least
   * @param lastlyDeliveredPerSecond while that delay was being timed
   */
  record Sample(
      double seconds,
      int queueMillis,
      double sentPerSecond,
      double deliveredPerSecond,
      double lastlyDeliveredPerSecond,
      long lostBytes) {
    static final Sample NONE = new Sample(1, 0, 0, 0, 0, 0);

    /** Whether more than that share was lost, and more than chance explains. */
    boolean lostOver(double share) {
      return lostBytes
          > share * (lostBytes + deliveredPerSecond * seconds) + 2 * Packet.USUAL_BYTES;
    }

    Sample withoutQueue() {
      return new Sample(
          seconds, 0, sentPerSecond, deliveredPerSecond, lastlyDeliveredPerSecond, lostBytes);
    }
  }

  private final SharedQueue queue = new SharedQueue();
  private long number;
  private int heardPaths;
  private long sinceMicros;
  private long sentBytes;
  private long deliveredBytes;
  private long lostBytes;
  private long deliveredBeforeTiming;

  UplinkRound(long nowMicros) {
    this.sinceMicros = nowMicros;
  }

  void sent(int bytes) {
    sentBytes += bytes;
  }

  void delivered(int bytes) {
    deliveredBytes += bytes;
  }

  void lost(int bytes) {
    lostBytes += bytes;
  }

  /** Takes the queue that a packet has met. If that ends the round, it begins the next. */
  @Nullable Sample time(Path path, int queueMillis, long sentAtMicros, long nowMicros) {
    if (path.heardInRound != number) {
      path.heardInRound = number;
      heardPaths++;
    }
    if (sentAtMicros < sinceMicros) {
      return null;
    }
    if (queue.isEmpty()) {
      deliveredBeforeTiming = deliveredBytes;
    }
    queue.sample(path.slot, queueMillis, nowMicros);
    boolean overdue =
        nowMicros - sinceMicros
            > STRAGGLERS_WAITS * (queue.sinceMicros() - sinceMicros) + STRAGGLERS_MICROS;
    return queue.isTelling(overdue ? 1 : heardPaths / 2 + 1, nowMicros) ? end(nowMicros) : null;
  }

  private Sample end(long nowMicros) {
    double seconds = (nowMicros - sinceMicros) / 1e6;
    double lastly =
        (deliveredBytes - deliveredBeforeTiming) * 1e6 / (nowMicros - queue.sinceMicros());
    Sample sample =
        new Sample(
            seconds,
            queue.endRound(),
            sentBytes / seconds,
            deliveredBytes / seconds,
            lastly,
            lostBytes);
    number++;
    heardPaths = 0;
    sinceMicros = nowMicros;
    sentBytes = 0;
    deliveredBytes = 0;
    lostBytes = 0;
    return sample;
  }
}
