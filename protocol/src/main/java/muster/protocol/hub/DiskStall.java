package muster.protocol.hub;

/** Notices a disk that neither takes a write nor refuses it. */
final class DiskStall {
  private static final long PATIENCE_MILLIS = 10_000;

  private long awaitedMark = Long.MIN_VALUE;
  private long awaitedSinceMillis;
  private boolean stalled;

  void check(long writtenMark, long syncedMark, long nowMillis) {
    if (syncedMark >= awaitedMark) {
      awaitedMark = Math.min(writtenMark, syncedMark + 1);
      awaitedSinceMillis = nowMillis;
    }
    stalled = nowMillis - awaitedSinceMillis > PATIENCE_MILLIS;
  }

  boolean isStalled() {
    return stalled;
  }
}
