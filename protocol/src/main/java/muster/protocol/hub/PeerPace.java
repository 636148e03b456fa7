package muster.protocol.hub;

import org.jspecify.annotations.Nullable;

/** Whether a peer keeps up: under load it always lacks something, but nothing that is old. */
final class PeerPace {
  private static final long MAX_BEHIND_MILLIS = 5_000;

  /** What this hub held at some moment, and the peer has yet to list. */
  private long @Nullable [] target;

  private long targetAtMillis;
  private boolean metLast;

  /** {@code listed} is null while the peer is out of reach or unheard. */
  boolean keepsUp(long[] held, long @Nullable [] listed, long nowMillis) {
    if (listed == null) {
      target = null;
      metLast = false;
      return false;
    }
    boolean hasAll = SyncSummary.excess(held, listed) == 0;
    if (hasAll || target == null || SyncSummary.excess(target, listed) == 0) {
      metLast = hasAll || (target != null && nowMillis - targetAtMillis <= MAX_BEHIND_MILLIS);
      target = held;
      targetAtMillis = nowMillis;
    }
    return metLast && nowMillis - targetAtMillis <= MAX_BEHIND_MILLIS;
  }
}
