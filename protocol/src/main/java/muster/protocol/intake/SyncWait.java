package muster.protocol.intake;

/** How long writes wait to be durable, by timing one at a time. */
public final class SyncWait {
  /** A sound disk takes less. */
  private static final long USUAL_MILLIS = 50;

  private static final long STALL_MILLIS = 10_000;
  private static final long NONE = Long.MIN_VALUE;

  private long awaitedMark = NONE;
  private long awaitedSinceMillis;
  private long waitingMillis;
  private long lastMillis;
  private long lastButOneMillis;

  /** Call it after each sync, and often while there are unsynced writes. */
  public void follow(long writtenMark, long syncedMark, long nowMillis) {
    if (awaitedMark != NONE && syncedMark >= awaitedMark) {
      lastButOneMillis = lastMillis;
      lastMillis = nowMillis - awaitedSinceMillis;
      awaitedMark = NONE;
    }
    if (awaitedMark == NONE) {
      awaitedMark = writtenMark > syncedMark ? syncedMark + 1 : NONE;
      awaitedSinceMillis = nowMillis;
    }
    waitingMillis = nowMillis - awaitedSinceMillis;
  }

  /** How much longer than on a sound disk a sync takes now. One slow sync is over when it ends. */
  public long lagMillis() {
    long lastingMillis = Math.min(lastMillis, lastButOneMillis);
    return Math.max(0, Math.max(waitingMillis, lastingMillis) - USUAL_MILLIS);
  }

  /** Whether the disk has long neither taken a write nor refused it. */
  public boolean isStalled() {
    return waitingMillis > STALL_MILLIS;
  }
}
