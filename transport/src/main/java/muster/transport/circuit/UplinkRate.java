package muster.transport.circuit;

import java.util.Objects;
import java.util.function.IntSupplier;
import muster.transport.circuit.UplinkRound.Sample;
import muster.transport.rate.RateMeter;
import org.jspecify.annotations.Nullable;

/**
 * The rate at which a node sends, set anew after each {@link UplinkRound}.
 *
 * <ul>
 *   <li><b>Probe.</b> While the rate is in use and meets no queue, it grows by a step that doubles
 *       each round, as Copa's velocity does. The largest step is slow start, where a node begins.
 *   <li><b>Drain.</b> A queue shows a full link, whose size is the delivery rate. The node sends
 *       less than that until the queue is gone.
 *   <li><b>Undo.</b> A cut is taken back if draining leaves the delay level, which shows a longer
 *       path, or if an app-limited node met a delay that passed at once.
 * </ul>
 *
 * <p>No measure can tell a node's full uplink from the full downlinks of all its peers. Sending
 * less is right for both, and probing makes up for either within a few round trips of its end.
 */
final class UplinkRate {
  /** Above what jitter leaves in the lower quartile of paths. */
  private static final int QUEUE_MILLIS = 25;

  /** An app-limited node takes a shorter delay for a pause, or for other hubs' traffic. */
  private static final int LONG_QUEUE_MILLIS = 190;

  /** In slow start the rate keeps well ahead of its use, so that bursts leave at once. */
  private static final double WELL_USED = 0.35;

  private static final double FULLY_USED = 0.8;
  private static final double KEEPING_UP = 0.95;

  /** Of what was sent, on a link that has room. A damaged one loses the rest. */
  private static final double DELIVERED = 0.8;

  /** The same after a delay that was explained away, and may yet have been a queue. */
  private static final double DELIVERED_IF_DELAYED = 0.98;

  /** Below this, so few packets end a round that chance could leave a link overflowing. */
  private static final double FEW_PACKETS_BYTES_PER_SECOND = 70e3;

  private static final double BURST_SECONDS = 2;
  private static final double HEAVY_LOSS = 0.2;
  private static final double MIN_GROWTH = 0.01;
  private static final double SLOW_START = 1;

  /** What the step is multiplied by after a delay that may be jitter, or the start of a queue. */
  private static final double WARY_ACCELERATION = 1.1;

  /** A size that is not being tested is slowly forgotten, since links change. */
  private static final double DRIFT_PER_SECOND = 0.01;

  private static final double DEEPEST_CUT = 1 / 3.0;
  private static final double MIN_DRAIN = 0.1;
  private static final double TESTING_DRAIN = 0.3;
  private static final double MAX_DRAIN = 0.5;
  private static final double MIN_BYTES_PER_SECOND = 1_000;
  private static final double MAX_BYTES_PER_SECOND = 4e9;

  /** No node starts with less than this in a round trip (RFC 6928). */
  private static final int INITIAL_WINDOW_BYTES = 10 * Packet.USUAL_BYTES;

  /** Long links tend to be thin, so past this round trip the first guess falls with its square. */
  private static final double NEAR_MICROS = 150_000;

  private static final long ANSWERS_MEMORY_MILLIS = 1_000;

  /**
   * How a node starts.
   *
   * @param bytesPerSecond the first guess, for a round trip of {@link #NEAR_MICROS}
   * @param nearBytesPerSecond the most that it rises to on shorter ones
   * @param mostGrowth the step of slow start, as a share of the rate
   */
  record Start(double bytesPerSecond, double nearBytesPerSecond, double mostGrowth) {
    /** So that a busy unit does not fall behind each time that it moves. */
    static final Start UNIT = new Start(500e3, 2e6, 1);

    /** A hub's overshoot delays the receipts of every other, so it does not quite double. */
    static Start ofHub(double bytesPerSecond) {
      return new Start(bytesPerSecond, bytesPerSecond, 0.6);
    }
  }

  /** A cut, with what undoing it restores. */
  private static final class Cut {
    final double fromBytesPerSecond;
    final double fromGrowth;

    /** Whether the link has shown that it is full. */
    boolean confirmed;

    /** Whether the last round of draining left the delay as it was. */
    boolean level;

    Cut(double fromBytesPerSecond, double fromGrowth) {
      this.fromBytesPerSecond = fromBytesPerSecond;
      this.fromGrowth = fromGrowth;
    }
  }

  final UplinkRound round;
  final UplinkLoss loss;
  final Lateness lateness = new Lateness();
  private final Start start;
  private final Runnable lengthened;
  private final IntSupplier inwardMillis;
  private final RateMeter answers;

  /** Whether the rate has never been cut. */
  private boolean guessing = true;

  private Sample last = Sample.NONE;
  private long leastRoundTripMicros = Long.MAX_VALUE;
  private double linkBytesPerSecond;

  /** About the most that has been delivered with no sign of a queue, since the last cut. */
  private double provenBytesPerSecond;

  /** The next step as a share of the rate, and what the last round added. */
  private double growth = SLOW_START;

  private double stepBytesPerSecond;

  /** The share of the link's rate that is held back. */
  private double drain;

  private @Nullable Cut forQueue;
  private @Nullable Cut forLoss;

  /**
   * @param lengthened is told that the paths have grown longer
   * @param inwardMillis the queue that the paths towards this node share
   */
  UplinkRate(Start start, Runnable lengthened, IntSupplier inwardMillis, long nowMicros) {
    this.inwardMillis = inwardMillis;
    this.start = start;
    this.linkBytesPerSecond = start.bytesPerSecond();
    this.lengthened = lengthened;
    this.round = new UplinkRound(nowMicros);
    this.loss = new UplinkLoss(nowMicros);
    this.answers = new RateMeter(ANSWERS_MEMORY_MILLIS, nowMicros / 1000);
  }

  boolean isDraining() {
    return drain > 0;
  }

  /** Whether the link has shown, since the last cut, that it is at least that wide. */
  boolean hasCarriedFirstGuess() {
    return provenBytesPerSecond >= start.bytesPerSecond();
  }

  double bytesPerSecond() {
    return linkBytesPerSecond * (1 - drain);
  }

  /** The rate, but for any cut that is only to drain a queue. */
  double linkBytesPerSecond() {
    return linkBytesPerSecond;
  }

  /** Every path has ended, and the link may have changed. Slow start goes on from the rate. */
  void restart() {
    endDrain();
    growth = SLOW_START;
    linkBytesPerSecond = Math.max(linkBytesPerSecond, initialBytesPerSecond());
  }

  /**
   * A unit has acknowledged so much. A hub that is short of CPU times its peers seldom and badly,
   * but its link is no thinner than what it is seen to carry.
   */
  void answered(int bytes, long nowMicros) {
    answers.add(bytes, nowMicros / 1000);
    linkBytesPerSecond = Math.max(linkBytesPerSecond, answers.perSecond(nowMicros / 1000));
  }

  /** Takes the queue that a packet has met on its way out. */
  void sample(UplinkRound.Path path, int queueMillis, long sentAtMicros, long nowMicros) {
    guess(Math.max(1, nowMicros - sentAtMicros));
    follow(loss.review(nowMicros));
    Sample sample = round.time(path, queueMillis, sentAtMicros, nowMicros);
    if (sample != null) {
      Sample explained = explained(sample);
      follow(explained, explained.queueMillis() < sample.queueMillis(), nowMicros);
    }
  }

  /** The nearest peer sets the first guess, so one that is slow to answer does no harm. */
  private void guess(long roundTripMicros) {
    if (roundTripMicros >= leastRoundTripMicros || !guessing) {
      return;
    }
    double known = leastRoundTripMicros == Long.MAX_VALUE ? 0 : linkBytesPerSecond;
    leastRoundTripMicros = roundTripMicros;
    double nearness = NEAR_MICROS / roundTripMicros;
    double guessed =
        Math.min(start.nearBytesPerSecond(), start.bytesPerSecond() * nearness * nearness);
    linkBytesPerSecond = Math.max(known, Math.max(guessed, initialBytesPerSecond()));
  }

  private double initialBytesPerSecond() {
    return Math.min(
        start.bytesPerSecond(),
        Math.max(MIN_BYTES_PER_SECOND, INITIAL_WINDOW_BYTES * 1e6 / leastRoundTripMicros));
  }

  private void follow(UplinkLoss.@Nullable Finding finding) {
    switch (finding) {
      case null -> {}
      case UplinkLoss.Finding.Full(double size) -> {
        forLoss = new Cut(linkBytesPerSecond, growth);
        cutTo(Math.min(linkBytesPerSecond, size) * (1 - MIN_DRAIN));
      }
      case UplinkLoss.Finding.Random() -> undo(Objects.requireNonNull(forLoss));
    }
  }

  /**
   * Leaves out a delay that one packet's time on the link explains, or the node's own pauses. A
   * link's buffer may be shorter than those, and then shows that it is full by its loss.
   */
  private Sample explained(Sample sample) {
    long pauseMillis = lateness.endRound();
    // By Little's law, a shorter queue holds less than one packet of this node's.
    double packetMillis =
        1000 * Packet.USUAL_BYTES / Math.min(linkBytesPerSecond, sample.sentPerSecond());
    double explainedMillis =
        packetMillis + (pauseMillis > 0 ? pauseMillis + QUEUE_MILLIS : SharedQueue.NOISE_MILLIS);
    // Each cut makes a packet's time longer, which would soon hide a delay that draining has left.
    boolean undrained = forQueue != null && 4 * sample.queueMillis() > 3 * last.queueMillis();
    return !undrained
            && sample.queueMillis() > QUEUE_MILLIS
            && sample.queueMillis() <= explainedMillis
            && !sample.lostOver(HEAVY_LOSS)
        ? sample.withoutQueue()
        : sample;
  }

  private void follow(Sample sample, boolean excused, long nowMicros) {
    double beforeStep = linkBytesPerSecond - stepBytesPerSecond;
    boolean stepped = stepBytesPerSecond > 0;
    stepBytesPerSecond = 0;
    if (sample.queueMillis() <= 2 * SharedQueue.NOISE_MILLIS) {
      provenBytesPerSecond =
          Math.max(
              provenBytesPerSecond,
              Math.min(last.sentPerSecond(), sample.deliveredPerSecond()) / KEEPING_UP);
    }
    if (sample.queueMillis() > QUEUE_MILLIS) {
      if (!meetQueue(sample)) {
        sample = sample.withoutQueue();
      }
    } else if (forQueue != null) {
      if (!forQueue.confirmed) {
        undo(forQueue);
      }
      endDrain();
    } else if (sample.lostOver(loss.usual())) {
      if (stepped) {
        double size = sample.deliveredPerSecond() / (1 - loss.usual());
        cutTo(Math.min(beforeStep, Math.max(linkBytesPerSecond / 2, size)));
      }
    } else if (growth < SLOW_START && isFilling(sample)) {
      cutTo(beforeStep);
    } else if (!loss.isHigh(nowMicros)) {
      probe(sample, excused ? DELIVERED_IF_DELAYED : DELIVERED);
    }
    last = sample;
  }

  /** Whether a queue has begun, though it is still short. */
  private boolean isFilling(Sample sample) {
    return sample.queueMillis() > last.queueMillis() + 2 * SharedQueue.NOISE_MILLIS
        && sample.deliveredPerSecond() < KEEPING_UP * sample.sentPerSecond();
  }

  private void probe(Sample sample, double leastDelivered) {
    double use = sample.sentPerSecond() / linkBytesPerSecond;
    if (use <= FULLY_USED && sample.seconds() <= BURST_SECONDS) {
      // One burst says little, and a thin link that seems wide is soon flooded with relaying.
      use = Math.min(use, last.sentPerSecond() / linkBytesPerSecond);
    }
    boolean starting = growth == SLOW_START;
    // A buffer hides a round or two of excess, but deliveries then fall behind what was sent.
    boolean keepsUp =
        guessing
            || sample.deliveredPerSecond()
                >= leastDelivered * Math.min(sample.sentPerSecond(), last.sentPerSecond());
    if (!keepsUp) {
      growth = Math.max(MIN_GROWTH, growth / 2);
    } else if (use > (starting ? WELL_USED : FULLY_USED)) {
      boolean wary = !starting && sample.queueMillis() > SharedQueue.NOISE_MILLIS;
      double onePacket = Packet.USUAL_BYTES / sample.seconds() / linkBytesPerSecond;
      growth = wary ? growth : Math.clamp(onePacket, growth, SLOW_START);
      stepBytesPerSecond =
          linkBytesPerSecond * Math.min(start.mostGrowth(), wary ? growth / 2 : growth);
      growth = Math.min(SLOW_START, growth * (wary ? WARY_ACCELERATION : 2));
      linkBytesPerSecond = Math.min(MAX_BYTES_PER_SECOND, linkBytesPerSecond + stepBytesPerSecond);
    } else if (use > WELL_USED) {
      linkBytesPerSecond *= 1 + DRIFT_PER_SECOND * sample.seconds();
    }
  }

  /** Cuts the rate and drains. False if the delay proves to be a longer path. */
  private boolean meetQueue(Sample sample) {
    boolean byChance =
        sample.lastlyDeliveredPerSecond() < FEW_PACKETS_BYTES_PER_SECOND
            && (forQueue != null || sample.lostBytes() > 0);
    double delivered =
        Math.max(sample.deliveredPerSecond(), byChance ? 0 : sample.lastlyDeliveredPerSecond());
    int riseMillis = sample.queueMillis() - last.queueMillis();
    // A quarter of what the last round's drain should have taken off the queue.
    double tellingMillis = 1000 * sample.seconds() * drain / 4;
    boolean rising = riseMillis > Math.max(SharedQueue.NOISE_MILLIS, tellingMillis);
    Cut cut = forQueue;
    if (cut == null) {
      boolean appLimited = isAppLimited(sample);
      if (appLimited && sample.queueMillis() <= LONG_QUEUE_MILLIS && !sample.lostOver(HEAVY_LOSS)) {
        // Other hubs' traffic would hardly hold a queue at one length.
        boolean level = Math.abs(riseMillis) <= SharedQueue.NOISE_MILLIS;
        if (level) {
          lengthened.run();
        }
        return !level;
      }
      cut = new Cut(linkBytesPerSecond, growth);
      cut.confirmed = !appLimited || sample.lostOver(HEAVY_LOSS);
      rising = true;
    } else {
      cut.confirmed |= rising || sample.lostOver(HEAVY_LOSS);
    }
    forQueue = cut;
    provenBytesPerSecond = 0;
    drain = Math.clamp(sample.queueMillis() / 2000.0 / sample.seconds(), MIN_DRAIN, MAX_DRAIN);
    boolean wasLevel = cut.level;
    cut.level = false;
    // A link that had narrowed would queue or lose what it did not deliver.
    boolean unchanged =
        Math.abs(riseMillis) <= SharedQueue.NOISE_MILLIS
            && sample.lostBytes() <= loss.usual() * delivered * sample.seconds();
    double sent = Math.min(last.sentPerSecond(), sample.sentPerSecond());
    if (rising || (!unchanged && delivered < FULLY_USED * sent)) {
      // A round ends before most of a burst is acknowledged. Only loss shows that it has not
      // arrived.
      cutTo(
          sample.lostOver(HEAVY_LOSS)
              ? delivered
              : Math.max(delivered, DEEPEST_CUT * sample.sentPerSecond()));
    } else if (-riseMillis > tellingMillis) {
      linkBytesPerSecond =
          Math.max(
              linkBytesPerSecond, Math.min(cut.fromBytesPerSecond, sample.deliveredPerSecond()));
    } else if (!wasLevel && !isLevelBothWays(sample)) {
      cut.level = true;
      cutTo(delivered / (1 - drain));
      drain = Math.max(drain, TESTING_DRAIN);
    } else {
      lengthened.run();
      undo(cut);
      endDrain();
      return false;
    }
    return true;
  }

  /** Two queues would hardly stand still at one length. */
  private boolean isLevelBothWays(Sample sample) {
    return Math.abs(sample.queueMillis() - last.queueMillis()) <= SharedQueue.NOISE_MILLIS
        && Math.abs(sample.queueMillis() - inwardMillis.getAsInt()) <= SharedQueue.NOISE_MILLIS;
  }

  /** Whether the node is sending less than it might, and hardly more than the link has carried. */
  private boolean isAppLimited(Sample sample) {
    return sample.sentPerSecond() <= FULLY_USED * linkBytesPerSecond
        && FULLY_USED * Math.max(sample.sentPerSecond(), last.sentPerSecond())
            <= provenBytesPerSecond;
  }

  private void cutTo(double bytesPerSecond) {
    linkBytesPerSecond =
        Math.max(MIN_BYTES_PER_SECOND, Math.min(linkBytesPerSecond, bytesPerSecond));
    growth = MIN_GROWTH;
    stepBytesPerSecond = 0;
    guessing = false;
  }

  private void undo(Cut cut) {
    linkBytesPerSecond = cut.fromBytesPerSecond;
    growth = cut.fromGrowth;
  }

  private void endDrain() {
    forQueue = null;
    drain = 0;
  }
}
