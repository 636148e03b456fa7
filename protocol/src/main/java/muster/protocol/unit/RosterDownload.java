package muster.protocol.unit;

import static muster.protocol.unit.SendWindow.NEVER;

import muster.protocol.wire.UnitMessage.Append;
import org.jspecify.annotations.Nullable;

/**
 * A roster that is coming on one link, with all the hub's answers behind it. The hub has shown the
 * authority's signature for it, so no hub can keep a unit waiting for a roster that does not exist.
 */
final class RosterDownload {
  private static final long GRACE_MILLIS = 4_000;

  /** A thousand units with the longest names cross the thinnest link in this time. */
  private static final long MAX_RUN_MILLIS = 360_000;

  private long announcedSize;
  private boolean unfinished;
  private @Nullable Transfer run;

  void announced(long size, long nowMillis) {
    if (size > announcedSize) {
      announcedSize = size;
      unfinished = true;
      run = new Transfer(nowMillis, Append.MAX_BYTES);
    }
  }

  /** A run from this link has brought the unit's roster to that size. */
  void reached(long size, long nowMillis) {
    if (unfinished) {
      unfinished = size < announcedSize;
      run = new Transfer(nowMillis, unfinished ? Append.MAX_BYTES : 0);
    }
  }

  void moved(long bytes, long nowMillis) {
    if (run != null) {
      run.moved(bytes, nowMillis);
    }
  }

  boolean wasAnnounced() {
    return run != null;
  }

  boolean isUnderWay(long nowMillis) {
    return unfinished && nowMillis < excusedUntilMillis();
  }

  /** Until then, nothing else from the hub is late. */
  long excusedUntilMillis() {
    return run == null
        ? -NEVER
        : Math.min(run.stalledAtMillis(), run.startMillis() + MAX_RUN_MILLIS) + GRACE_MILLIS;
  }
}
