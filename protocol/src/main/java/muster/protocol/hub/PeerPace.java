package muster.protocol.hub;

import muster.proof.log.Sizes;
import org.jspecify.annotations.Nullable;

/** Whether a peer keeps up: under load it always lacks something, but nothing that is old. */
final class PeerPace {
  private static final long MAX_BEHIND_MILLIS = 5_000;

  /** What this hub held at some moment, and the peer has yet to list. */
  private @Nullable Sizes target;

  private long targetAtMillis;
  private boolean metLast;

  /** {@code listed} is null while the peer is out of reach or unheard. */
  boolean keepsUp(Sizes held, @Nullable Sizes listed, long nowMillis) {
    if (listed == null) {
      target = null;
      metLast = false;
      return false;
    }
    boolean hasAll = isWithin(held, listed);
    if (hasAll || target == null || isWithin(target, listed)) {
      metLast = hasAll || (target != null && nowMillis - targetAtMillis <= MAX_BEHIND_MILLIS);
      target = held;
      targetAtMillis = nowMillis;
    }
    return metLast && nowMillis - targetAtMillis <= MAX_BEHIND_MILLIS;
  }

  private static boolean isWithin(Sizes held, Sizes listed) {
    return held.sum() <= listed.sum() && held.isWithin(listed);
  }
}
