package muster.protocol.save;

import java.util.HashMap;
import java.util.Map;
import muster.transport.flow.TokenBucket;

/**
 * How long the hub has held each unit's records back, and when it must accept them although it
 * cannot pass them on. It goes by unit, so a unit that tries other hubs meanwhile keeps its place.
 */
final class HeldUnits {
  /** Records that are accepted and not pushed at once take about this much longer to be saved. */
  private static final long PATIENCE_MILLIS = 2_000;

  /** Longer than a unit waits at another hub. */
  private static final long MEMORY_MILLIS = 60_000;

  private static final int QUIET_BYTES_PER_SECOND = 1_000;
  private static final long QUIET_BURST_MILLIS = 16_000;

  private static final class Wait {
    final TokenBucket allowance;
    final long behindSinceMillis;
    long stoppedSinceMillis;
    long heldAtMillis;

    Wait(long nowMillis) {
      allowance = new TokenBucket(QUIET_BYTES_PER_SECOND, QUIET_BURST_MILLIS, nowMillis);
      behindSinceMillis = nowMillis;
      stoppedSinceMillis = nowMillis;
    }
  }

  private final Map<Long, Wait> byUnit = new HashMap<>();

  /**
   * There is no room to push a batch. Says whether to accept it all the same.
   *
   * @param laterBytes about how much more the unit has waiting
   * @param cutOff whether the hub is cut off, and so may keep no unit behind, however busy
   */
  boolean isOverdue(long unit, int bytes, double laterBytes, boolean cutOff, long nowMillis) {
    Wait wait = byUnit.get(unit);
    if (wait == null || nowMillis - wait.heldAtMillis > MEMORY_MILLIS) {
      wait = new Wait(nowMillis);
      byUnit.put(unit, wait);
    }
    wait.heldAtMillis = nowMillis;
    wait.stoppedSinceMillis = Math.min(wait.stoppedSinceMillis, nowMillis);
    if (cutOff) {
      return nowMillis - wait.behindSinceMillis >= PATIENCE_MILLIS;
    }
    boolean overdue =
        nowMillis - wait.stoppedSinceMillis >= PATIENCE_MILLIS
            && bytes + laterBytes <= wait.allowance.balance(nowMillis);
    if (overdue) {
      wait.allowance.spend(bytes, nowMillis);
    }
    return overdue;
  }

  /** A batch has been taken at the cluster's pace. */
  void paced(long unit, boolean caughtUp) {
    Wait wait = caughtUp ? byUnit.remove(unit) : byUnit.get(unit);
    if (wait != null) {
      wait.stoppedSinceMillis = Long.MAX_VALUE;
    }
  }
}
