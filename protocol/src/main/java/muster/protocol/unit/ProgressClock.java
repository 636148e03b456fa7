package muster.protocol.unit;

import static muster.protocol.unit.SendWindow.NEVER;

/**
 * Since when a hub has made no progress with what it owes. Progress is all that it owed when the
 * clock last started, or a full batch of that. So a backlog may be of any age, and a trickle counts
 * for nothing. Positions may be in records or in bytes.
 */
public final class ProgressClock {
  /** A hub that gets this much further is making progress, however much more it owes. */
  public static final int STEP_BYTES = 64 << 10;

  private long sinceMillis = NEVER;
  private long lastWaitMillis;
  private long done;
  private long target;
  private long end;
  private long step = 1;

  /**
   * The hub now owes everything up to {@code to}.
   *
   * @param from where that begins, if it owed nothing
   * @param bytesEach the size of one position
   */
  public void owe(long from, long to, long bytesEach, long nowMillis) {
    end = Math.max(end, to);
    step = bytesEach > 0 ? Math.ceilDiv(STEP_BYTES, bytesEach) : step;
    if (sinceMillis == NEVER) {
      done = Math.max(done, from);
      restart(nowMillis);
    }
  }

  /** The hub has got that far. Says whether that ends a wait. */
  public boolean reach(long position, long nowMillis) {
    done = Math.max(done, position);
    if (sinceMillis == NEVER || done < target) {
      return false;
    }
    lastWaitMillis = nowMillis - sinceMillis;
    restart(nowMillis);
    return true;
  }

  /** It is far in the future while nothing is owed. */
  public long sinceMillis() {
    return sinceMillis;
  }

  public long lastWaitMillis() {
    return lastWaitMillis;
  }

  private void restart(long nowMillis) {
    sinceMillis = done < end ? nowMillis : NEVER;
    target = Math.min(end, done + step);
  }
}
