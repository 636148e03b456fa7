package muster.protocol.unit;

import static muster.protocol.unit.SendWindow.NEVER;

import org.jspecify.annotations.Nullable;

/**
 * A second link that a busy unit keeps open and idle, so that a change of hubs takes a hello and no
 * handshake. journal/standby-links.md has the figures.
 */
final class Standby {
  /** A single burst of records is over sooner. */
  private static final long BUSY_MILLIS = 3_000;

  private static final long LULL_MILLIS = 1_000;

  /** A hub closes a link that has been silent for four times as long. */
  private static final long HELLO_EVERY_MILLIS = 25_000;

  private static final long MIN_PAUSE_MILLIS = 5_000;
  private static final int MAX_DOUBLINGS = 7;

  private @Nullable HubSession session;
  private long busySinceMillis;
  private long busyAtMillis = -NEVER;
  private long wantedAtMillis = -NEVER;
  private long dialAtMillis = -NEVER;
  private int failures;

  @Nullable HubSession session() {
    return session;
  }

  /** Takes how the unit is writing now. */
  void follow(boolean busy, long nowMillis) {
    if (!busy || nowMillis - busyAtMillis > LULL_MILLIS) {
      busySinceMillis = nowMillis;
    }
    busyAtMillis = busy ? nowMillis : busyAtMillis;
    wantedAtMillis = nowMillis - busySinceMillis >= BUSY_MILLIS ? nowMillis : wantedAtMillis;
  }

  boolean isWanted(long nowMillis) {
    return nowMillis - wantedAtMillis < HELLO_EVERY_MILLIS;
  }

  boolean isVacant(long nowMillis) {
    return session == null && isWanted(nowMillis) && nowMillis >= dialAtMillis;
  }

  /** How many in a row have failed. */
  int failures() {
    return failures;
  }

  long helloAtMillis() {
    return session == null ? NEVER : session.greetedAtMillis + HELLO_EVERY_MILLIS;
  }

  void keep(HubSession idle) {
    session = idle;
  }

  /** That link has been put to use, or has ended. */
  void release(HubSession link) {
    session = link == session ? null : session;
  }

  void failed(long nowMillis) {
    failures = nowMillis - dialAtMillis > 2 * HELLO_EVERY_MILLIS ? 0 : failures;
    dialAtMillis = nowMillis + (MIN_PAUSE_MILLIS << Math.min(failures++, MAX_DOUBLINGS));
  }
}
