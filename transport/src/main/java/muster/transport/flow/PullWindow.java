package muster.transport.flow;

import muster.transport.rate.RateMeter;
import org.jspecify.annotations.Nullable;

/**
 * How much a hub may have asked for and not yet received. It grows only by what arrives, which fits
 * it to slow donors, and to a link whose queue cannot be measured. Once the downlink has a queue,
 * it moves by that queue's distance from a target, as in FAST TCP.
 */
public final class PullWindow {
  private static final int FIRST_BYTES = 128 << 10;
  private static final int MAX_BYTES = 48 << 20;

  /** The window holds no more than arrives in this time and two round trips. */
  private static final long SLOW_MILLIS = 2_000;

  /** Above what jitter leaves in the measure of the downlink. */
  static final int QUEUE_MILLIS = 25;

  /** The queue to keep. It is longer on a long path, where it swings further. */
  private static final int TARGET_MILLIS = 50;

  private static final int TARGETS_IN_A_ROUND_TRIP = 5;

  /** The window doubles in each round again, after so many with no queue. */
  private static final int CALM_ROUNDS = 3;

  /** The most that a round adds otherwise, and the most that it takes away. */
  private static final double WARY_GROWTH = 0.25;

  private static final double DEEPEST_CUT = 0.5;

  /** A queue that passes sooner stops the growth, and no more. */
  private static final double BURST_ROUNDS = 0.75;

  /** A queue well over the target shows, for so long, that the link's buffer holds the target. */
  private static final long DEEP_MEMORY_MILLIS = 10_000;

  /** A deep buffer has shown that within this time of its first queue. */
  private static final long FILLING_MILLIS = 1_000;

  private static final int FILLING_ROUND_TRIPS = 8;

  private static final long ARRIVING_MEMORY_MILLIS = 200;

  /** Answers that wait longer than this for the processor shrink the window. */
  private static final int LAG_MILLIS = 100;

  /** Lag shrinks it no further, since small answers cost more for each record. */
  private static final int LAGGING_BYTES = 256 << 10;

  /** Answers that come sooner than this show a link that is not thin. */
  private static final long QUICK_MILLIS = 200;

  private static final int MIN_PULL_BYTES = 8 << 10;
  public static final int MAX_PULL_BYTES = 512 << 10;
  private static final int MAX_SHARES = 24;

  /** One answer takes no more of its donor's spare uplink than this. */
  private static final long DONOR_MILLIS = 50;

  /**
   * What the hub has measured.
   *
   * @param queueMillis on its downlink
   * @param lagMillis how long messages then wait for the protocol
   * @param unfinishedBytes what has come of the answers that are not yet whole
   */
  public record Measures(
      long roundTripMillis, int queueMillis, int lagMillis, long unfinishedBytes) {
    public boolean isClear() {
      return queueMillis <= QUEUE_MILLIS && lagMillis <= LAG_MILLIS;
    }
  }

  private final RateMeter arriving;
  private double windowBytes = FIRST_BYTES;
  private int shares = MAX_SHARES;
  private long askedBytes;
  private long unfinishedBytes;
  private long answeredBytes;

  /** All that has arrived, in whole answers or not. */
  private long arrivedBytes;

  private boolean inUse;

  /** How much of each byte that arrives is added. */
  private double growth = 1;

  private long underTargetAtMillis;
  private long queuedAtMillis = Long.MIN_VALUE / 2;
  private long shallowFromMillis = Long.MIN_VALUE / 2;
  private double answerMillis;
  private long reviewedAtMillis;
  private long spellSinceMillis;
  private long arrivedBeforeSpellBytes;

  public PullWindow(long nowMillis) {
    arriving = new RateMeter(ARRIVING_MEMORY_MILLIS, nowMillis);
    reviewedAtMillis = nowMillis;
    spellSinceMillis = nowMillis;
  }

  public long bytes() {
    return (long) windowBytes;
  }

  public boolean isOpen() {
    return awaitedBytes() < windowBytes;
  }

  /** Small on a slow link or from a thin donor, so that no one answer holds up a log for long. */
  public int pullBytes(@Nullable HubLoad donor) {
    double donors =
        donor == null ? MAX_PULL_BYTES : donor.roomBytesPerSecond() * DONOR_MILLIS / 1000;

    return Math.clamp(
        (long) Math.min(donors, windowBytes / shares), MIN_PULL_BYTES, mostPullBytes());
  }

  /** Nothing is known of the link at first, so pulls start small and grow with what has come. */
  private int mostPullBytes() {
    boolean quick = answerMillis > 0 && answerMillis < QUICK_MILLIS;
    return quick ? MAX_PULL_BYTES : Math.clamp(arrivedBytes / 2, MIN_PULL_BYTES, MAX_PULL_BYTES);
  }

  /** With few donors each pull must be larger, or they could never fill the window. */
  public void shareAmong(int donors) {
    shares = Math.clamp(2L * donors, 2, MAX_SHARES);
  }

  /** How long answers have been taking. */
  public long answerMillis() {
    return (long) answerMillis;
  }

  /** Pushes have stopped, and pulls must at once bring the so many bytes that were under way. */
  public void takeOver(double bytes) {
    windowBytes = Math.clamp(bytes, windowBytes, MAX_BYTES);
  }

  /** What has been asked for, and has not come. */
  public long askedBytes() {
    return askedBytes;
  }

  /** The bytes are a guess at the answer's size. */
  public void asked(int bytes) {
    askedBytes += bytes;

    inUse = awaitedBytes() > windowBytes / 2;
  }

  public void answered(int guessedBytes, long bytes, long tookMillis) {
    askedBytes -= guessedBytes;
    if (bytes > 0) {
      answerMillis += (tookMillis - answerMillis) / (answerMillis == 0 ? 1 : 8);
      answeredBytes += bytes;
      count(Math.max(0, unfinishedBytes - bytes));
    }
  }

  /** An answer that came after it was given up shows that the hub is too impatient. */
  public void late(long tookMillis) {
    answerMillis = Math.max(answerMillis, tookMillis / 3.0);
  }

  public void abandoned(int guessedBytes) {
    askedBytes -= guessedBytes;
  }

  /** Call it many times a second while anything is asked for. */
  public void review(Measures now, long nowMillis) {
    arriving.follow(arrivedBytes, nowMillis);
    followQueues(now, nowMillis);
    count(now.unfinishedBytes());
    if (askedBytes == 0) {
      beginSpell(nowMillis);
    } else if (nowMillis - spellSinceMillis > SLOW_MILLIS + 2 * now.roundTripMillis()) {
      if (inUse) {
        long spellBytes = Math.max(MIN_PULL_BYTES, arrivedBytes - arrivedBeforeSpellBytes);
        windowBytes = Math.min(windowBytes, (double) spellBytes);
      }
      beginSpell(nowMillis);
    }
  }

  private void followQueues(Measures now, long nowMillis) {
    // An answer also waits at its donor, which does not delay the news of a queue.
    double roundMillis =
        TARGET_MILLIS
            + Math.clamp(
                answerMillis,
                (double) now.roundTripMillis(),
                2.0
                    * (now.roundTripMillis()
                        + Math.max(0, now.queueMillis())
                        + now.lagMillis()
                        + TARGET_MILLIS));
    long targetMillis = Math.max(TARGET_MILLIS, now.roundTripMillis() / TARGETS_IN_A_ROUND_TRIP);
    double queueMillis = wholeQueueMillis(now, targetMillis, nowMillis);
    underTargetAtMillis = queueMillis > targetMillis ? underTargetAtMillis : nowMillis;
    boolean burst =
        queueMillis > targetMillis && nowMillis - underTargetAtMillis < BURST_ROUNDS * roundMillis;
    double excessMillis = burst ? 0 : queueMillis - targetMillis;
    queuedAtMillis = now.queueMillis() > QUEUE_MILLIS ? nowMillis : queuedAtMillis;
    if (now.lagMillis() > LAG_MILLIS && windowBytes > LAGGING_BYTES) {
      excessMillis = Math.max(excessMillis, now.lagMillis() - LAG_MILLIS);
    }
    boolean calm = excessMillis < 0 && nowMillis - queuedAtMillis > CALM_ROUNDS * roundMillis;
    growth = calm ? 1 : Math.clamp(-excessMillis / roundMillis, 0, WARY_GROWTH);
    if (excessMillis > 0 && inUse) {
      double rounds = Math.min(1, (nowMillis - reviewedAtMillis) / roundMillis);
      double kept = 1 - rounds * Math.min(DEEPEST_CUT, excessMillis / roundMillis);
      windowBytes = Math.max(MIN_PULL_BYTES, kept * windowBytes);
    }
    reviewedAtMillis = nowMillis;
  }

  /**
   * A buffer that is shorter than the target drops the rest of the queue, which then waits at the
   * donors to be sent again. So if the link is full, and its queue never passes the target by much,
   * the queue is taken to be all that is awaited beyond a round trip.
   */
  private double wholeQueueMillis(Measures now, long targetMillis, long nowMillis) {
    if (2L * now.queueMillis() > 3 * targetMillis) {
      shallowFromMillis = nowMillis + DEEP_MEMORY_MILLIS;
    } else if (askedBytes == 0 || nowMillis - queuedAtMillis > SLOW_MILLIS) {
      long fillingMillis = Math.max(FILLING_MILLIS, FILLING_ROUND_TRIPS * now.roundTripMillis());
      shallowFromMillis = Math.max(shallowFromMillis, nowMillis + fillingMillis);
    }
    double awaitedMillis = 1000 * awaitedBytes() / Math.max(1, arriving.perSecond(nowMillis));
    return nowMillis > shallowFromMillis && 2L * now.queueMillis() > targetMillis
        ? Math.max(now.queueMillis(), awaitedMillis - now.roundTripMillis())
        : now.queueMillis();
  }

  /**
   * What has come of an answer has left the link, so one that waits a round trip for a lost packet
   * holds up no other. But a thin link overflows if many donors are resending at once.
   */
  private double awaitedBytes() {
    return askedBytes - Math.clamp(windowBytes - FIRST_BYTES, 0, (double) unfinishedBytes);
  }

  private void count(long nowUnfinishedBytes) {
    unfinishedBytes = nowUnfinishedBytes;
    long moreBytes = Math.max(0, answeredBytes + unfinishedBytes - arrivedBytes);
    arrivedBytes += moreBytes;
    if (inUse) {
      windowBytes = Math.min(MAX_BYTES, windowBytes + growth * moreBytes);
    }
  }

  private void beginSpell(long nowMillis) {
    spellSinceMillis = nowMillis;
    arrivedBeforeSpellBytes = arrivedBytes;
  }
}
