package muster.protocol.unit;

import static muster.protocol.unit.SendWindow.NEVER;

/**
 * A unit's one timeout estimator: how long a wait has lately had to be for a change of hubs to
 * help. Long waits keep it up, but never raise it, so a hub cannot teach a unit to bear with it.
 */
final class Patience {
  /** It falls to nothing once waits have been short for this long. */
  private static final long MEMORY_MILLIS = 15_000;

  /** The same for a unit that has had no waits at all. */
  private static final long IDLE_MEMORY_MILLIS = 240_000;

  private long millis;
  private long neededAtMillis = -NEVER;

  /** For a wait that began then. */
  long millis(long sinceMillis) {
    return sinceMillis - neededAtMillis < IDLE_MEMORY_MILLIS ? millis : 0;
  }

  void raise(long toMillis, long nowMillis) {
    millis = Math.clamp(toMillis, millis(nowMillis), Awaited.MAX_MILLIS);
    neededAtMillis = nowMillis;
  }

  /** A wait has ended after so long. */
  void waited(long tookMillis, long nowMillis) {
    if (4 * tookMillis > millis) {
      raise(0, nowMillis);
    } else if (nowMillis - neededAtMillis > MEMORY_MILLIS) {
      millis = 0;
    }
  }
}
