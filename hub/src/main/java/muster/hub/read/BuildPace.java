package muster.hub.read;

import java.util.Arrays;
import muster.hub.pace.LastingLag;

/**
 * How often proofs are built: ordinary reads take about a hundredth of a core, followers a
 * twentieth, and all reads together half of one. A hub that lags looks less often.
 */
final class BuildPace {
  static final long MIN_MILLIS = 20;
  static final long MAX_MILLIS = 1000;

  /**
   * A large proof may be shared for longer than that, since each reader must fetch and check it.
   * Proofs swell when hubs lag, so a fixed interval would add to an overload.
   */
  private static final int BYTES_FOR_EACH_MILLI = 700;

  private static final long MAX_MILLIS_IF_LARGE = 4_250;
  private static final int BUILDS_PER_INTERVAL = 100;
  private static final int BUILDS_PER_FOLLOWED_INTERVAL = 20;

  /** This many in a row need no rest, so that a fresh reader seldom waits for another's. */
  private static final int BURST_BUILDS = 4;

  /** At 8 MB a second, the room for cited proofs lasts over five seconds. */
  private static final long NANOS_PER_SHARED_BYTE = 125;

  private static final long SHARED_BURST_NANOS = 1_000_000_000;

  /** A fresh reader of a hub that lags waits for the lag anyway, and this part of it more. */
  private static final long LAG_FOR_EACH_REST = 4;

  private final LastingLag lag;
  private long sharedUntilNanos = Long.MIN_VALUE;
  private final long[] recentNanos = new long[4];
  private int next;
  private volatile long costNanos;
  private volatile long longestMillis = MAX_MILLIS;
  private long unrestedBuilds;
  private long restedAtNanos = Long.MIN_VALUE;

  BuildPace(LastingLag lag) {
    this.lag = lag;
  }

  /**
   * Goes by the quickest recent build: a slow one was cold code or a pause, not the proof's cost.
   */
  void built(long tookNanos, int proofBytes) {
    longestMillis = Math.clamp(proofBytes / BYTES_FOR_EACH_MILLI, MAX_MILLIS, MAX_MILLIS_IF_LARGE);
    recentNanos[next] = tookNanos;
    next = (next + 1) % recentNanos.length;
    costNanos = Arrays.stream(recentNanos).min().orElseThrow();
    unrestedBuilds++;
  }

  /** How long the builder must now rest, to have worked no more than half of the time. */
  long takeRestNanos(long nowNanos) {
    long burstNanos = 2 * BURST_BUILDS * costNanos;
    restedAtNanos = Math.max(restedAtNanos, nowNanos - burstNanos) + 2 * unrestedBuilds * costNanos;
    unrestedBuilds = 0;
    return Math.max(restedAtNanos - nowNanos, lag.millis() * 1_000_000 / LAG_FOR_EACH_REST);
  }

  /** Notes a proof that any reader may cite, and that keeps so much more memory alive. */
  void shared(long addedBytes, long nowNanos) {
    sharedUntilNanos =
        Math.max(sharedUntilNanos, nowNanos - SHARED_BURST_NANOS)
            + addedBytes * NANOS_PER_SHARED_BYTE;
  }

  /** Whether another would leave the earlier ones time to be fetched. */
  boolean mayShare(long nowNanos) {
    return sharedUntilNanos <= nowNanos;
  }

  /** The most that an interval can be, for proofs of the last one's size. */
  long longestMillis() {
    return longestMillis;
  }

  long intervalMillis() {
    return millisOf(BUILDS_PER_INTERVAL);
  }

  long followedIntervalMillis() {
    return millisOf(BUILDS_PER_FOLLOWED_INTERVAL);
  }

  private long millisOf(int builds) {
    return Math.clamp(builds * costNanos / 1_000_000, MIN_MILLIS, longestMillis);
  }
}
