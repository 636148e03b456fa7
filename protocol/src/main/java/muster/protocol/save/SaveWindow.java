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

  /** The lag to keep. Packets are not dropped for it, and it makes bundles larger and cheaper. */
  private static final int TARGET_LAG_MILLIS = 240;

  /** A save meets the lag about so many times, however little is sent. */
  private static final int LAGS_IN_A_SAVE = 3;

  private static final int MAX_LAGS_MILLIS = 1_500;

  /**
   * The window doubles with each round, once there has been next to no queue for so many, and none
   * over the target for that long.
   */
  private static final int CALM_ROUNDS = 3;

  private static final long CALM_MILLIS = 1_500;

  /** The most that is added in a round otherwise, and the most that is taken away. */
  private static final double WARY_GROWTH = 0.2;

  private static final double DEEPEST_CUT = 0.5;

  /** Added in each round, so that a small window grows too. */
  private static final int STEP_BYTES = 64;

  /** A cut starts from no more than this multiple of what was under way. */
  private static final double USE = 1.25;

  /** The part of a queue's distance from its target that one round makes up. */
  private static final double GAIN = 0.8;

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
   * @param need scales the target, so that hubs whose logs get less than others' take from those
   * @param backlogsOnly whether all logs that wait are of units that return or have gone
   */
  record Measures(
      long linkMillis,
      long lagMillis,
      long firstBytes,
      long floorBytes,
      long wayMillis,
      double need,
      boolean backlogsOnly) {
    Measures {
      firstBytes = Math.min(firstBytes, MAX_BYTES);
      floorBytes = Math.min(floorBytes, MAX_BYTES);
    }
  }

  private double bytes = MIN_BYTES;
  private double boundBytes = MIN_BYTES;
  private long flyingBytes;
  private double pacedUntilMillis = -Double.MAX_VALUE;

  /** How much of each byte that arrives is added. Below 0, it is taken away down to the floor. */
  private double growth = 1;

  private double floorBytes = MIN_BYTES;
  private long queuedAtMillis = Long.MIN_VALUE / 2;
  private long overTargetAtMillis = Long.MIN_VALUE / 2;
  private long underTargetAtMillis;
  private long arrivedBytes;
  private double bytesPerMilli;
  private double usualMillis = 200;
  private double allowedMillis = SLACK_MILLIS;
  private double leastMillis = Double.MAX_VALUE;
  private Round round;
  private Round lastRound;

  private static final class Round {
    final long startMillis;
    long mostFlyingBytes;
    long arrivedBytes;
    long leastLagMillis = Long.MAX_VALUE;
    long leastMillis = Long.MAX_VALUE;
    long sumMillis;
    int samples;

    Round(long startMillis, long flyingBytes) {
      this.startMillis = startMillis;
      this.mostFlyingBytes = flyingBytes;
    }
  }

  SaveWindow(long nowMillis) {
    round = new Round(nowMillis, 0);
    lastRound = round;
    underTargetAtMillis = nowMillis;
  }

  long bytes() {
    return (long) bytes;
  }

  long flyingBytes() {
    return flyingBytes;
  }

  /** All that has arrived since the hub started. */
  long arrivedBytes() {
    return arrivedBytes;
  }

  /** About the most that has lately arrived in a second. */
  double bytesPerSecond() {
    return 1000 * bytesPerMilli;
  }

  /** How long saves have lately taken, from when their records were sent. */
  long usualMillis() {
    return (long) usualMillis;
  }

  /** The same, but no more than the way and the hubs' lag explain. */
  long dueMillis() {
    return (long) Math.min(usualMillis, allowedMillis);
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
  void arrived(int moreBytes) {
    if (growth < 0) {
      shrinkTo(bytes + growth * moreBytes * Math.min(1, bytes / flyingBytes));
    } else {
      bytes = Math.max(bytes, Math.min(bytes + growth * moreBytes, USE * boundBytes));
    }
    flyingBytes -= moreBytes;
    round.arrivedBytes += moreBytes;
    arrivedBytes += moreBytes;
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
    if (arrivedBytes == 0) {
      bytes = (double) now.firstBytes;
      boundBytes = bytes;
    }
    usualMillis = Math.max(usualMillis, (double) now.wayMillis);
    double baseMillis = Math.max((double) now.wayMillis, Math.min(leastMillis, usualMillis));
    allowedMillis =
        baseMillis + SLACK_MILLIS + Math.min(MAX_LAGS_MILLIS, LAGS_IN_A_SAVE * now.lagMillis);
    followQueue(now, nowMillis);
    long roundMillis = nowMillis - round.startMillis;
    if (roundMillis < Math.max(MIN_ROUND_MILLIS, usualMillis)) {
      return;
    }
    followTimes(now.firstBytes);
    bytesPerMilli =
        Math.max(
            bytesPerMilli * StrictMath.pow(RATE_MEMORY, roundMillis / allowedMillis),
            (double) round.arrivedBytes / roundMillis);
    boundBytes =
        Math.clamp(
            2 * bytesPerMilli * allowedMillis,
            Math.max((double) now.firstBytes, floorBytes),
            MAX_BYTES);
    if (growth < 0 && flyingBytes > 0) {
      // Too little may arrive through a link that has faded to bring the window down.
      shrinkTo(bytes + growth * Math.max(0, bytes / 2 - round.arrivedBytes));
    }
    bytes = Math.min(bytes + Math.min(round.arrivedBytes, STEP_BYTES), boundBytes);
    lastRound = round;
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
   * Sets what arrivals do to the window. So it moves a little with each, and not once in a round,
   * whose news would be a round old. Only the least lag of a round counts, since pauses pass.
   */
  private void followQueue(Measures now, long nowMillis) {
    boolean givesWay = now.backlogsOnly && bytes > now.firstBytes / 2.0;
    double targetMillis =
        givesWay
            ? Math.max(BACKLOG_TARGET_MILLIS, now.wayMillis / 20)
            : Math.max(TARGET_MILLIS, now.wayMillis / 8) * now.need;
    round.leastLagMillis = Math.min(round.leastLagMillis, now.lagMillis);
    double lagMillis =
        bytes > now.floorBytes ? Math.min(round.leastLagMillis, lastRound.leastLagMillis) : 0;
    double lagShare = lagMillis / (TARGET_LAG_MILLIS * Math.max(1, now.need));
    double linkShare = now.linkMillis / targetMillis;
    queuedAtMillis = 3 * linkShare > 1 || 2 * lagShare > 1 ? nowMillis : queuedAtMillis;
    double excessMillis = (Math.max(linkShare, lagShare) - 1) * targetMillis;
    floorBytes = Math.max(MIN_BYTES, linkShare > 1 ? 0 : now.floorBytes);
    if (excessMillis > 0) {
      overTargetAtMillis = nowMillis;
      excessMillis *= givesWay ? 2 : 1;
    } else {
      underTargetAtMillis = nowMillis;
    }
    // By then a delay that is only a longer way has put more in flight.
    if (nowMillis - underTargetAtMillis > usualMillis) {
      long usedBytes = Math.max(round.mostFlyingBytes, lastRound.mostFlyingBytes);
      shrinkTo(Math.max(now.firstBytes / 2.0, USE * (double) usedBytes));
    }
    boolean calm =
        nowMillis - queuedAtMillis > CALM_ROUNDS * Math.max(MIN_ROUND_MILLIS, usualMillis)
            && nowMillis - overTargetAtMillis > CALM_MILLIS;
    growth =
        calm
            ? 1
            : Math.clamp(
                -GAIN * excessMillis / Math.max(100, usualMillis), -DEEPEST_CUT, WARY_GROWTH);
  }

  private void shrinkTo(double fewerBytes) {
    bytes = Math.min(bytes, Math.max(floorBytes, fewerBytes));
  }
}
