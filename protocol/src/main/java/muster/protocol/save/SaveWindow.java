package muster.protocol.save;

/**
 * How many bytes a hub may have sent that its peers are not known to hold. It grows only by what
 * arrives, and never past twice what is saved in the time that a save may take. A queue that is
 * measured on the way can only shrink it. journal/one-window.md has the options that were tried.
 */
final class SaveWindow {
  static final int MIN_BYTES = 4 << 10;
  private static final int MAX_BYTES = 32 << 20;

  /** The queue to keep while there is more to send than the cluster carries. */
  private static final int TARGET_MILLIS = 80;

  /** The same for backlogs, since the units that stayed wait in that queue too. */
  private static final int BACKLOG_TARGET_MILLIS = 12;

  /** What a save may take beyond its least time, in the bound by the rate of saves. */
  private static final int SLACK_MILLIS = 250;

  /** In windows for each round, and the part of a round that a pause may save up. */
  private static final double PACE = 1.25;

  private static final double BURST_SHARE = 0.1;

  private static final int MIN_ROUND_MILLIS = 50;

  /** After so many rounds with next to no queue, the window doubles with each. */
  private static final int CALM_ROUNDS = 3;

  /** The most in a round otherwise. */
  private static final double WARY_GROWTH = 0.2;

  /** Added in each round for each log that waits, which evens out the logs of different hubs. */
  private static final int STEP_BYTES = 256;

  /** A cut starts from no more than this multiple of what was under way. */
  private static final double USE = 1.25;

  /** The part of a queue's excess that one round takes away. Its news is a round old. */
  private static final double CUT = 0.5;

  private static final int MAX_STEPS = 32;

  /** What is left of the best rate of saves after the time that a save may take. */
  private static final double RATE_MEMORY = 0.7;

  /**
   * What the hub has measured.
   *
   * @param linkMillis the queue on the way to the hubs that are to keep up
   * @param lagMillis the queue for their cores
   * @param firstBytes what may be under way while nothing is known
   * @param floorBytes lag alone shrinks the window no further than this
   * @param wayMillis a round trip and the disks' syncs, which a save takes however little is sent
   * @param waitingLogs how many logs have more to send
   * @param backlogsOnly whether all of those are of units that return or have gone
   */
  record Measures(
      long linkMillis,
      long lagMillis,
      long firstBytes,
      long floorBytes,
      long wayMillis,
      int waitingLogs,
      boolean backlogsOnly) {}

  private double bytes = MIN_BYTES;
  private double boundBytes = MIN_BYTES;
  private boolean used;
  private long flyingBytes;
  private double pacedUntilMillis = -Double.MAX_VALUE;

  /** How much of each byte that arrives is added. */
  private double growth = 1;

  private int calmRounds = CALM_ROUNDS;
  private double bytesPerMilli;
  private double usualMillis = 200;
  private double allowedMillis = SLACK_MILLIS;
  private double leastMillis = Double.MAX_VALUE;
  private Round round;

  private static final class Round {
    final long startMillis;
    long mostFlyingBytes;
    long arrivedBytes;
    long leastLagMillis = Long.MAX_VALUE;
    long sumLinkMillis;
    int reviews;
    long leastMillis = Long.MAX_VALUE;
    long sumMillis;
    int samples;

    Round(long startMillis, long flyingBytes) {
      this.startMillis = startMillis;
      this.mostFlyingBytes = flyingBytes;
    }

    long linkMillis() {
      return sumLinkMillis / reviews;
    }
  }

  SaveWindow(long nowMillis) {
    round = new Round(nowMillis, 0);
  }

  long bytes() {
    return (long) bytes;
  }

  long flyingBytes() {
    return flyingBytes;
  }

  /** How long saves have lately taken, from when their records were sent. */
  long usualMillis() {
    return (long) usualMillis;
  }

  /** When more may be sent, if there is room. */
  long pacedUntilMillis() {
    return (long) pacedUntilMillis;
  }

  /** A window is spread over most of a round, since a burst would make a queue by itself. */
  void sent(int sentBytes, long nowMillis) {
    double spreadMillis = Math.min(usualMillis, allowedMillis);
    double fromMillis = Math.max(pacedUntilMillis, nowMillis - spreadMillis * BURST_SHARE);
    // What is sent beyond the window is held to account by the window, and not twice.
    pacedUntilMillis =
        Math.min(
            fromMillis + sentBytes * spreadMillis / (PACE * bytes), nowMillis + spreadMillis / 2);
    flyingBytes += sentBytes;
    round.mostFlyingBytes = Math.max(round.mostFlyingBytes, flyingBytes);
  }

  /** Enough peers hold so much more. */
  void arrived(int arrivedBytes) {
    flyingBytes -= arrivedBytes;
    round.arrivedBytes += arrivedBytes;
    used = true;
    bytes = Math.max(bytes, Math.min(bytes + growth * arrivedBytes, USE * boundBytes));
  }

  /** Records that were sent only once took so long to arrive. */
  void timed(long millis) {
    // One quick save shows that an outage is over.
    usualMillis = Math.min(usualMillis, 2.0 * millis + MIN_ROUND_MILLIS);
    round.leastMillis = Math.min(round.leastMillis, millis);
    round.sumMillis += millis;
    round.samples++;
  }

  /** So much will not be waited for any longer. */
  void givenUp(int givenUpBytes) {
    flyingBytes -= givenUpBytes;
  }

  /** Call it many times a second while anything is under way. */
  void review(Measures now, long nowMillis) {
    if (!used) {
      bytes = (double) now.firstBytes;
      boundBytes = bytes;
    }
    usualMillis = Math.max(usualMillis, (double) now.wayMillis);
    double baseMillis = Math.max((double) now.wayMillis, Math.min(leastMillis, usualMillis));
    allowedMillis = baseMillis + SLACK_MILLIS;
    long targetMillis =
        now.backlogsOnly && bytes > now.firstBytes / 2.0
            ? Math.max(BACKLOG_TARGET_MILLIS, now.wayMillis / 20)
            : Math.max(TARGET_MILLIS, now.wayMillis / 8);
    long lagMillis = bytes > now.floorBytes ? now.lagMillis * targetMillis / TARGET_MILLIS : 0;
    long queueMillis = Math.max(now.linkMillis, lagMillis);
    round.leastLagMillis = Math.min(round.leastLagMillis, lagMillis);
    round.sumLinkMillis += now.linkMillis;
    round.reviews++;
    if (3 * queueMillis > targetMillis) {
      // News of a queue is a round old, so doubling stops at the first sign of one.
      growth = Math.min(growth, queueMillis > targetMillis ? 0 : WARY_GROWTH);
    }
    long roundMillis = nowMillis - round.startMillis;
    if (roundMillis < Math.max(MIN_ROUND_MILLIS, usualMillis)) {
      return;
    }
    followTimes(now.firstBytes);
    bytesPerMilli =
        Math.max(
            bytesPerMilli * StrictMath.pow(RATE_MEMORY, roundMillis / allowedMillis),
            (double) round.arrivedBytes / roundMillis);
    double floorBytes = Math.max(MIN_BYTES, round.linkMillis() > targetMillis ? 0 : now.floorBytes);
    boundBytes =
        Math.clamp(
            2 * bytesPerMilli * allowedMillis,
            Math.max((double) now.firstBytes, floorBytes),
            MAX_BYTES);
    followQueue(targetMillis, floorBytes, now);
    bytes = Math.min(bytes, boundBytes);
    round = new Round(nowMillis, flyingBytes);
  }

  private void followTimes(long firstBytes) {
    if (round.samples > 0) {
      // What waited through an outage says nothing of the next save.
      double meanMillis =
          Math.min(
              (double) round.sumMillis / round.samples,
              2 * Math.min(usualMillis, (double) round.leastMillis) + 200);
      usualMillis += (meanMillis - usualMillis) / 2;
      // A longer time is a longer way, unless this hub's own records may have made the queue.
      boolean filled = round.mostFlyingBytes > firstBytes * 3 / 2;
      double sampleMillis = Math.min((double) round.leastMillis, usualMillis);
      leastMillis =
          sampleMillis < leastMillis
              ? sampleMillis
              : leastMillis + (sampleMillis - leastMillis) * (filled ? 0 : 0.25);
    }
  }

  /**
   * Only the least lag of a round counts, since pauses pass. A link that is full in bursts drops.
   */
  private void followQueue(long targetMillis, double floorBytes, Measures now) {
    long queueMillis = Math.max(round.linkMillis(), round.leastLagMillis);
    double excess = (queueMillis - targetMillis) / Math.max(100, usualMillis);
    calmRounds = 3 * queueMillis < targetMillis ? calmRounds + 1 : 0;
    if (excess > 0) {
      double cutBytes =
          Math.min(bytes, USE * round.mostFlyingBytes)
              * Math.max(0.5, 1 - excess * (targetMillis < TARGET_MILLIS ? 3 * CUT : CUT));
      bytes = Math.max(cutBytes, Math.min(bytes, floorBytes));
    }
    long stepBytes =
        now.backlogsOnly ? STEP_BYTES / 4 : STEP_BYTES * Math.clamp(now.waitingLogs, 1, MAX_STEPS);
    bytes += Math.min(round.arrivedBytes, stepBytes);
    growth = calmRounds >= CALM_ROUNDS ? 1 : Math.clamp(-excess / 2, 0, WARY_GROWTH);
  }
}
