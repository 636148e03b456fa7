package muster.protocol.unit;

import static muster.protocol.unit.SendWindow.NEVER;

/**
 * The link to the hub that a unit has left. It stays open for receipts that are on their way.
 *
 * <p>In a partition that hub may have accepted much that the next lacks, and new records would wait
 * behind all of it. So the old hub goes on accepting them until the next has caught up. The next
 * gets only the oldest records until one is saved, since it may be just as unable to save them.
 */
final class Parting {
  /** How long receipts may still be on their way. */
  static final long RECEIPTS_MILLIS = 2_000;

  /**
   * Once records are saved again, the next hub must gain a tenth in this time. A link may be too
   * thin to carry each record twice and catch up too.
   */
  private static final long CATCH_UP_MILLIS = 5_000;

  final HubSession session;
  private final boolean accepting;
  private long untilMillis;

  /** What the hub in use had been sent when that first covered all that the old one holds. */
  private long levelSize = Long.MAX_VALUE;

  /** How far the hub in use was behind when it last gained. */
  private long behindRecords;

  private Parting(HubSession session, boolean accepting, long untilMillis) {
    this.session = session;
    this.accepting = accepting;
    this.untilMillis = untilMillis;
  }

  static Parting forReceipts(HubSession session, long nowMillis) {
    return new Parting(session, false, nowMillis + RECEIPTS_MILLIS);
  }

  static Parting forNewRecords(HubSession session) {
    return new Parting(session, true, NEVER);
  }

  boolean takesNewRecords() {
    return accepting;
  }

  long untilMillis() {
    return untilMillis;
  }

  /** Until when the hub in use gets only the oldest records, unless the old one answers again. */
  long trialUntilMillis() {
    return untilMillis == NEVER ? session.window.answerDueMillis() + RECEIPTS_MILLIS : -NEVER;
  }

  void saved(long nowMillis) {
    untilMillis = Math.min(untilMillis, nowMillis + CATCH_UP_MILLIS);
  }

  /** The unit has gone on to yet another hub. */
  void movedOn() {
    levelSize = Long.MAX_VALUE;
  }

  /** Follows the hub in use, and says whether new records no longer need the old one. */
  boolean isRelievedBy(HubSession active, long nowMillis) {
    long behind = session.accepted() - active.accepted();
    if (untilMillis == NEVER) {
      behindRecords = behind;
    } else if (10 * behind < 9 * behindRecords) {
      behindRecords = behind;
      untilMillis = nowMillis + CATCH_UP_MILLIS;
    }
    if (active.sent() >= session.accepted()) {
      levelSize = Math.min(levelSize, active.sent());
    }
    return active.accepted() >= levelSize;
  }
}
