package muster.transport.circuit;

import org.jspecify.annotations.Nullable;

/**
 * The rate at which a node sends, found from the queue on its own uplink. Light loss has no part in
 * it. It works in rounds, each of which ends once the packets sent at its rate have been timed.
 *
 * <p>While the link shows no queue and the rate is in use, the rate grows. A queue means that the
 * link is full, so what it delivers then is its size. The node sends less than that until the queue
 * is gone. A delay that sending less does not shorten is no queue, but a longer path.
 */
final class UplinkRate {
  /** Above what jitter leaves in the lower quartile of paths. */
  private static final int QUEUE_MILLIS = 25;

  /**
   * Until the link has been full, the rate keeps well ahead of its use, so bursts leave at once.
   */
  private static final double WELL_USED = 0.35;

  private static final double FULLY_USED = 0.8;
  private static final double FIRST_GROWTH = 0.015;
  private static final double MAX_GROWTH = 0.6;
  private static final double GATHERING = 1.35;
  private static final double WARY_GATHERING = 1.1;

  /** What takes over half of the rate may have been a stall, so the new size is tested at once. */
  private static final double GROWTH_AFTER_A_DEEP_CUT = 0.25;

  /** A queue this short may be jitter, so it cuts nothing, but growth gathers more slowly. */
  private static final int HINT_MILLIS = 5;

  /** A size that is not being tested is slowly forgotten, since links change. */
  private static final double DRIFT_PER_SECOND = 0.01;

  /**
   * The queue of a stall is gone this soon. One that lasts longer shows that a guess was far too
   * high.
   */
  private static final int ROUNDS_OF_A_STALL = 3;

  private static final double MIN_DRAIN = 0.1;
  private static final double MAX_DRAIN = 0.5;
  private static final int LEVEL_ROUNDS_FOR_A_LONGER_PATH = 3;
  private static final double MIN_BYTES_PER_SECOND = 1_000;
  private static final double MAX_BYTES_PER_SECOND = 4e9;

  /** Long links tend to be thin, so past this round trip the first guess falls with its square. */
  private static final double NEAR_MICROS = 150_000;

  /** A link with no room for a queue shows that it is full by loss alone. */
  private static final double FULL_LOSS = 0.4;

  /** Longer than the moments for which a satellite link loses half. */
  private static final long LOSS_SPELL_MICROS = 2_000_000;

  private static final int MIN_LOST_BYTES = 3 * Packet.USUAL_BYTES;

  /** One path's part in the rounds. */
  static final class Path {
    private final SharedQueue.Slot slot = new SharedQueue.Slot();
    private long heardInRound = -1;
  }

  /** The state before a queue was seen, which is restored if it proves to be none. */
  private record Before(double bytesPerSecond, double growth, long round) {}

  private final Runnable lengthened;
  private final SharedQueue queue = new SharedQueue();
  private double linkBytesPerSecond;

  /** The share of the link's rate that is held back, to drain a queue. */
  private double drain;

  private double growth = MAX_GROWTH;
  private @Nullable Before before;
  private int levelRounds;
  private int queueMillis;
  private long round;
  private int heardPaths;
  private long roundSinceMicros;
  private long sentBytes;
  private double lastSentPerSecond;
  private long deliveredBytes;
  private long deliveredBeforeSampling;
  private boolean sampled;
  private long spellSinceMicros;
  private long spellDeliveredBytes;
  private long spellLostBytes;

  /**
   * @param lengthened is told that the paths have grown longer
   */
  UplinkRate(double firstBytesPerSecond, Runnable lengthened, long nowMicros) {
    this.linkBytesPerSecond = firstBytesPerSecond;
    this.lengthened = lengthened;
    this.roundSinceMicros = nowMicros;
    this.spellSinceMicros = nowMicros;
  }

  double bytesPerSecond() {
    return linkBytesPerSecond * (1 - drain);
  }

  /** The rate, but for any cut that is only to drain a queue. */
  double linkBytesPerSecond() {
    return linkBytesPerSecond;
  }

  void sent(int bytes) {
    sentBytes += bytes;
  }

  void delivered(int bytes) {
    deliveredBytes += bytes;
    spellDeliveredBytes += bytes;
  }

  void lost(int bytes) {
    spellLostBytes += bytes;
  }

  void sample(Path path, int pathQueueMillis, long sentAtMicros, long nowMicros) {
    if (!sampled) {
      sampled = true;
      double nearness = Math.min(1, NEAR_MICROS / Math.max(1, nowMicros - sentAtMicros));
      linkBytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, linkBytesPerSecond * nearness * nearness);
    }
    if (nowMicros - spellSinceMicros >= LOSS_SPELL_MICROS) {
      endSpell(nowMicros);
    }
    if (path.heardInRound != round) {
      path.heardInRound = round;
      heardPaths++;
    }
    if (sentAtMicros < roundSinceMicros) {
      return;
    }
    if (queue.isEmpty()) {
      deliveredBeforeSampling = deliveredBytes;
    }
    queue.sample(path.slot, pathQueueMillis, nowMicros);
    if (queue.isTelling(heardPaths / 2 + 1, nowMicros)) {
      endRound(nowMicros);
    }
  }

  private void endSpell(long nowMicros) {
    if (spellLostBytes
        >= Math.max(MIN_LOST_BYTES, FULL_LOSS * (spellLostBytes + spellDeliveredBytes))) {
      double deliveredPerSecond = spellDeliveredBytes * 1e6 / (nowMicros - spellSinceMicros);
      linkBytesPerSecond =
          Math.max(
              MIN_BYTES_PER_SECOND,
              Math.min(linkBytesPerSecond * (1 - MIN_DRAIN), 2 * deliveredPerSecond));
      growth = FIRST_GROWTH;
    }
    spellSinceMicros = nowMicros;
    spellDeliveredBytes = 0;
    spellLostBytes = 0;
  }

  private void endRound(long nowMicros) {
    double seconds = (nowMicros - roundSinceMicros) / 1e6;
    double lately =
        (deliveredBytes - deliveredBeforeSampling) * 1e6 / (nowMicros - queue.sinceMicros());
    int lastMillis = queueMillis;
    queueMillis = queue.endRound();
    if (queueMillis > QUEUE_MILLIS) {
      drain(Math.max(lately, deliveredBytes / seconds), lastMillis - queueMillis, seconds);
    } else if (before != null) {
      // The last step of growth was never borne out, so taking it back is no sign of a stall.
      double proven = before.bytesPerSecond() / (1 + before.growth());
      boolean wasGuess =
          before.growth() == MAX_GROWTH
              && linkBytesPerSecond < proven / 4
              && round - before.round() > ROUNDS_OF_A_STALL;
      growth = !wasGuess && linkBytesPerSecond < proven / 2 ? GROWTH_AFTER_A_DEEP_CUT : growth;
      before = null;
      drain = 0;
    } else {
      grow(sentBytes / seconds / linkBytesPerSecond, seconds);
    }
    linkBytesPerSecond = Math.clamp(linkBytesPerSecond, MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND);
    round++;
    heardPaths = 0;
    roundSinceMicros = nowMicros;
    lastSentPerSecond = sentBytes / seconds;
    sentBytes = 0;
    deliveredBytes = 0;
  }

  /** Growth is gentle near a known size, and gathers pace for as long as it meets no queue. */
  private void grow(double use, double seconds) {
    if (use > (growth < MAX_GROWTH ? FULLY_USED : WELL_USED)) {

      linkBytesPerSecond *= 1 + growth;
      growth =
          Math.min(MAX_GROWTH, growth * (queueMillis > HINT_MILLIS ? WARY_GATHERING : GATHERING));
    } else if (use > WELL_USED) {
      linkBytesPerSecond *= 1 + DRIFT_PER_SECOND * seconds;
    }
  }

  /** A round's samples are from its start, so they show what the round before it did. */
  private void drain(double deliveredPerSecond, int fallMillis, double seconds) {
    double leastFallMillis = 1000 * seconds * drain / 4;
    boolean overflowing = deliveredPerSecond < FULLY_USED * lastSentPerSecond;
    drain = Math.clamp(queueMillis / 2000.0 / seconds, MIN_DRAIN, MAX_DRAIN);
    if (before == null || overflowing || fallMillis < -leastFallMillis) {
      before = before == null ? new Before(linkBytesPerSecond, growth, round) : before;
      linkBytesPerSecond = Math.min(linkBytesPerSecond, deliveredPerSecond);
      growth = FIRST_GROWTH;
      levelRounds = 0;
    } else if (fallMillis > leastFallMillis) {
      levelRounds = 0;
    } else if (++levelRounds < LEVEL_ROUNDS_FOR_A_LONGER_PATH) {
      linkBytesPerSecond = Math.min(linkBytesPerSecond, deliveredPerSecond / (1 - drain));
      drain = Math.max(drain, 3 * MIN_DRAIN);
    } else {
      lengthened.run();
      linkBytesPerSecond = before.bytesPerSecond();
      growth = before.growth();
      before = null;
      queueMillis = 0;
      drain = 0;
    }
  }
}
