package muster.transport.circuit;

import java.util.Objects;
import java.util.function.IntSupplier;
import muster.transport.flow.RateMeter;
import org.jspecify.annotations.Nullable;

/**
 * The rate at which a node sends, found from the queue on its own uplink. Light loss has no part in
 * it. It works in rounds, each of which ends once the packets sent at its rate have been timed.
 *
 * <p>While the link shows no queue and the rate is in use, the rate grows. A queue means that the
 * link is full, so what it delivers then is its size. The node sends less than that until the queue
 * is gone. A delay that sending less does not shorten is no queue, but a longer path. Nor is one
 * that the node's own pauses explain.
 */
final class UplinkRate {
  /** Above what jitter leaves in the lower quartile of paths. */
  private static final int QUEUE_MILLIS = 25;

  /**
   * Until the link has been full, the rate keeps well ahead of its use, so bursts leave at once.
   */
  private static final double WELL_USED = 0.35;

  private static final double FULLY_USED = 0.8;
  private static final double BURST_SECONDS = 2;
  private static final double KEEPING_UP = 0.95;
  private static final double FIRST_GROWTH = 0.015;
  private static final double MAX_GROWTH = 0.6;
  private static final double GATHERING = 1.35;
  private static final double WARY_GATHERING = 1.1;

  /** A node that is not filling its rate may take a shorter delay for a pause of its machine. */
  private static final int PAUSE_MILLIS = 100;

  /**
   * A pause is over this soon. A delay that is back before the second time has passed is a queue.
   */
  private static final long PAUSE_OVER_MICROS = 600_000;

  private static final long PAUSES_APART_MICROS = 4_000_000;

  private static final int CHANCE_LOSS_BYTES = 2 * Packet.USUAL_BYTES;

  /** Below this share of what its link has carried, a node blames no short delay on the link. */
  private static final double IDLE_SHARE = 0.4;

  /** Such a delay is mostly in the downlinks of all its peers, which another hub has filled. */
  private static final int IDLE_QUEUE_MILLIS = 190;

  /** A cut in a stall, or to what was merely being sent, shows only a least size. */
  private static final double GROWTH_AFTER_A_DOUBTFUL_CUT = 0.25;

  /** A link that then delivers this many times its new size had only stalled. */
  private static final double DISPROOF = 1.5;

  /**
   * A queue this short may be jitter, so it cuts nothing. Growth gathers slowly, or steps back if
   * it rises.
   */
  private static final int HINT_MILLIS = 5;

  /** A size that is not being tested is slowly forgotten, since links change. */
  private static final double DRIFT_PER_SECOND = 0.01;

  /** Paths that have not answered by this many times the first one's wait are not waited for. */
  private static final int STRAGGLERS_WAITS = 4;

  private static final long ANSWERS_MEMORY_MILLIS = 1_000;

  private static final double MIN_DRAIN = 0.1;
  private static final double MAX_DRAIN = 0.5;
  private static final int LEVEL_ROUNDS_FOR_A_LONGER_PATH = 2;
  private static final double MIN_BYTES_PER_SECOND = 1_000;
  private static final double MAX_BYTES_PER_SECOND = 4e9;

  /** Long links tend to be thin, so past this round trip the first guess falls with its square. */
  private static final double NEAR_MICROS = 150_000;

  /** One path's part in the rounds. */
  static final class Path {
    private final SharedQueue.Slot slot = new SharedQueue.Slot();
    private long heardInRound = -1;
  }

  /** The state before a queue was seen, which is restored if it proves to be none. */
  private record Before(double bytesPerSecond, double growth) {}

  final UplinkLoss loss;
  final Lateness lateness = new Lateness();
  private final double firstBytesPerSecond;

  /**
   * Above 1, the first guess also rises on paths that are nearer than {@link #NEAR_MICROS}, up to
   * its square.
   */
  double mostNearness = 1;

  private final Runnable lengthened;
  private final IntSupplier inwardMillis;
  private final SharedQueue queue = new SharedQueue();
  private final RateMeter answers;
  private double linkBytesPerSecond;

  /** The share of the link's rate that is held back, to drain a queue. */
  private double drain;

  private double growth = MAX_GROWTH;
  private @Nullable Before before;

  /** Whether the link has delivered well under what was sent, since the queue was seen. */
  private boolean overflowed;

  private int levelRounds;
  private int queueMillis;
  private long round;
  private int heardPaths;
  private long roundSinceMicros;
  private long sentBytes;
  private double lastSentPerSecond;
  private long deliveredBytes;
  private long lostBytes;
  private long deliveredBeforeSampling;
  private long leastRoundTripMicros = Long.MAX_VALUE;
  private long pausedAtMicros = Long.MIN_VALUE / 2;

  private @Nullable Before beforeLoss;

  /** About the most that has been sent with no sign of a queue, since the last cut. */
  private double provenBytesPerSecond;

  /**
   * @param lengthened is told that the paths have grown longer
   * @param inwardMillis the queue that the paths towards this node share
   */
  UplinkRate(
      double firstBytesPerSecond, Runnable lengthened, IntSupplier inwardMillis, long nowMicros) {
    this.linkBytesPerSecond = firstBytesPerSecond;
    this.lengthened = lengthened;
    this.inwardMillis = inwardMillis;
    this.roundSinceMicros = nowMicros;
    this.firstBytesPerSecond = firstBytesPerSecond;
    this.answers = new RateMeter(ANSWERS_MEMORY_MILLIS, nowMicros / 1000);
    this.loss = new UplinkLoss(nowMicros);
  }

  boolean isDraining() {
    return drain > 0;
  }

  boolean isBelowFirstGuess() {
    return bytesPerSecond() < firstBytesPerSecond;
  }

  /** Whether the link has shown, since the last cut, that it is at least that wide. */
  boolean hasCarriedFirstGuess() {
    return provenBytesPerSecond >= firstBytesPerSecond;
  }

  /** One that has yet to learn anything. */
  UplinkRate afresh(long nowMicros) {
    return new UplinkRate(firstBytesPerSecond, lengthened, inwardMillis, nowMicros);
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
  }

  void lost(int bytes) {
    lostBytes += bytes;
  }

  /**
   * A unit has acknowledged so much. A hub that is short of CPU times its peers seldom and badly,
   * but its link is no thinner than what it is seen to carry.
   */
  void answered(int bytes, long nowMicros) {
    answers.add(bytes, nowMicros / 1000);
    linkBytesPerSecond = Math.max(linkBytesPerSecond, answers.perSecond(nowMicros / 1000));
  }

  void sample(Path path, int pathQueueMillis, long sentAtMicros, long nowMicros) {
    guess(nowMicros - sentAtMicros);
    follow(loss.review(nowMicros));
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
    boolean overdue =
        nowMicros - roundSinceMicros
            > STRAGGLERS_WAITS * (queue.sinceMicros() - roundSinceMicros) + 1000L * PAUSE_MILLIS;
    if (queue.isTelling(overdue ? 1 : heardPaths / 2 + 1, nowMicros)) {
      endRound(nowMicros);
    }
  }

  /** The nearest peer sets the first guess, so one that is slow to answer does no harm. */
  private void guess(long roundTripMicros) {
    if (roundTripMicros < leastRoundTripMicros && growth == MAX_GROWTH) {
      double nearness = Math.min(mostNearness, NEAR_MICROS / Math.max(1, roundTripMicros));
      double least =
          leastRoundTripMicros == Long.MAX_VALUE ? MIN_BYTES_PER_SECOND : linkBytesPerSecond;
      linkBytesPerSecond = Math.max(least, firstBytesPerSecond * nearness * nearness);
      leastRoundTripMicros = roundTripMicros;
    }
  }

  private void follow(UplinkLoss.@Nullable Finding finding) {
    switch (finding) {
      case null -> {}
      case UplinkLoss.Finding.Full(double size) -> {
        beforeLoss = new Before(linkBytesPerSecond, growth);
        linkBytesPerSecond =
            Math.max(MIN_BYTES_PER_SECOND, Math.min(linkBytesPerSecond, size) * (1 - MIN_DRAIN));
        growth = FIRST_GROWTH;
      }
      case UplinkLoss.Finding.Random() -> restore(Objects.requireNonNull(beforeLoss));
    }
  }

  private void restore(Before state) {
    linkBytesPerSecond = state.bytesPerSecond();
    growth = state.growth();
  }

  private void endRound(long nowMicros) {
    double seconds = (nowMicros - roundSinceMicros) / 1e6;
    double lately =
        (deliveredBytes - deliveredBeforeSampling) * 1e6 / (nowMicros - queue.sinceMicros());
    int lastMillis = queueMillis;
    queueMillis = unlessPaused(queue.endRound());
    double use = sentBytes / seconds / linkBytesPerSecond;
    if (queueMillis <= 2 * HINT_MILLIS) {
      provenBytesPerSecond = Math.max(provenBytesPerSecond, lastSentPerSecond / KEEPING_UP);
    }
    if (queueMillis > QUEUE_MILLIS) {
      boolean growing = lastMillis > QUEUE_MILLIS && queueMillis > lastMillis + HINT_MILLIS;
      boolean idle =
          Math.max(sentBytes / seconds, lastSentPerSecond) < IDLE_SHARE * provenBytesPerSecond
              && queueMillis <= IDLE_QUEUE_MILLIS;
      if (before != null
          || use > FULLY_USED
          || (!idle && (growing || !mayBePause(sentBytes / seconds, nowMicros)))) {
        drain(Math.max(lately, deliveredBytes / seconds), lastMillis - queueMillis, seconds);
      }
    } else if (before != null) {
      boolean stalled = deliveredBytes / seconds > DISPROOF * linkBytesPerSecond;
      if (stalled || (!overflowed && linkBytesPerSecond < before.bytesPerSecond() / 2)) {
        growth = GROWTH_AFTER_A_DOUBTFUL_CUT;
      }
      before = null;
      drain = 0;
    } else if (growth < MAX_GROWTH
        && queueMillis > lastMillis + 2 * HINT_MILLIS
        && deliveredBytes < KEEPING_UP * sentBytes) {
      linkBytesPerSecond /= use > FULLY_USED ? 1 + growth : 1;
    } else if (!loss.isHigh(nowMicros)) {
      // One burst says little, and a thin link that seems wide is soon flooded with relaying.
      boolean lasting = use > FULLY_USED || seconds > BURST_SECONDS;
      grow(lasting ? use : Math.min(use, lastSentPerSecond / linkBytesPerSecond), seconds);
    }
    linkBytesPerSecond = Math.clamp(linkBytesPerSecond, MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND);
    round++;
    heardPaths = 0;
    roundSinceMicros = nowMicros;
    lastSentPerSecond = sentBytes / seconds;
    sentBytes = 0;
    deliveredBytes = 0;
    lostBytes = 0;
  }

  /** A link's buffer may be shorter than the pauses, and then shows that it is full by its loss. */
  private int unlessPaused(int delayMillis) {
    long pauseMillis = lateness.endRound();
    boolean losing = lostBytes > (1 - FULLY_USED) * sentBytes + CHANCE_LOSS_BYTES;
    return pauseMillis > 0 && delayMillis <= pauseMillis + QUEUE_MILLIS && !losing
        ? 0
        : delayMillis;
  }

  /**
   * Not if the node sends more than the link is known to carry. Nor far from its peers, where it
   * cannot afford the round that it would lose by a mistake.
   */
  private boolean mayBePause(double sentPerSecond, long nowMicros) {
    pausedAtMicros = nowMicros - pausedAtMicros > PAUSES_APART_MICROS ? nowMicros : pausedAtMicros;
    return Math.max(sentPerSecond, lastSentPerSecond) <= provenBytesPerSecond
        && leastRoundTripMicros <= NEAR_MICROS
        && queueMillis <= PAUSE_MILLIS
        && nowMicros - pausedAtMicros < PAUSE_OVER_MICROS;
  }

  /** Growth is gentle near a known size, and gathers pace for as long as it meets no queue. */
  private void grow(double use, double seconds) {
    if (use > (growth < MAX_GROWTH ? FULLY_USED : WELL_USED)) {
      // At a very low rate a round takes many seconds.
      growth = Math.clamp(FIRST_GROWTH * seconds * seconds, growth, MAX_GROWTH);
      linkBytesPerSecond *= 1 + growth;
      growth =
          Math.min(MAX_GROWTH, growth * (queueMillis > HINT_MILLIS ? WARY_GATHERING : GATHERING));
    } else if (use > WELL_USED) {
      linkBytesPerSecond *= 1 + DRIFT_PER_SECOND * seconds;
    }
  }

  /** Two queues would hardly stand still at one length. */
  private boolean isLevelBothWays(int fallMillis) {
    return Math.max(Math.abs(fallMillis), Math.abs(queueMillis - inwardMillis.getAsInt()))
        <= HINT_MILLIS;
  }

  /** A round's samples are from its start, so they show what the round before it did. */
  private void drain(double deliveredPerSecond, int fallMillis, double seconds) {
    double leastFallMillis = 1000 * seconds * drain / 4;
    boolean overflowing = deliveredPerSecond < FULLY_USED * lastSentPerSecond;
    provenBytesPerSecond = 0;
    overflowed = overflowing || (overflowed && before != null);
    drain = Math.clamp(queueMillis / 2000.0 / seconds, MIN_DRAIN, MAX_DRAIN);
    if (before == null || overflowing || fallMillis < -leastFallMillis) {
      before = before == null ? new Before(linkBytesPerSecond, growth) : before;
      linkBytesPerSecond = Math.min(linkBytesPerSecond, deliveredPerSecond);
      growth = FIRST_GROWTH;
      levelRounds = 0;
    } else if (fallMillis > leastFallMillis) {
      levelRounds = 0;
    } else if (++levelRounds < LEVEL_ROUNDS_FOR_A_LONGER_PATH && !isLevelBothWays(fallMillis)) {
      linkBytesPerSecond = Math.min(linkBytesPerSecond, deliveredPerSecond / (1 - drain));
      drain = Math.max(drain, 3 * MIN_DRAIN);
    } else {
      lengthened.run();
      restore(before);
      before = null;
      queueMillis = 0;
      drain = 0;
    }
  }
}
