package muster.protocol.save;

import java.util.ArrayDeque;
import java.util.Deque;
import muster.proof.log.Entry;
import org.jspecify.annotations.Nullable;

/**
 * How far one branch of a log has been sent to the other hubs. The records before {@link #next} are
 * under way or have arrived, and those from there to the {@link #tip} wait for their turn.
 */
final class LogCursor {
  /** Records that have been sent and are not known to have arrived. Repeats are not timed. */
  record Flight(long start, long end, int bytes, long sentAtMillis, boolean timed) {}

  enum State {
    /** All has been sent. */
    SENT,
    /** It waits in {@link LogTurns}. */
    QUEUED,
    /** Its next records are being read from the disk. */
    READING,
    /** It sends nothing until {@link LogRecovery} has found that peers can use more. */
    PAUSED,
    ENDED
  }

  final long unit;
  final Deque<Flight> flights = new ArrayDeque<>(2);
  final UnsentRuns unsent;

  /** The last to ask for this branch, which may since have closed; null if none has. */
  @Nullable UnitSession session;

  /** The end of what is to be sent. It names the branch. */
  Entry tip;

  /** The last that the unit has filled in. It names the branch while the tip is beyond a gap. */
  @Nullable Entry filled;

  State state = State.SENT;
  long saved;

  /** Its unit needs no receipts for so much. */
  long wantedAfter;

  long next;

  /** This hub has sent no earlier record of the log since the cursor was made. */
  long sentFrom;

  /** The furthest that {@link #next} has been. */
  long sentTo;

  /** How far it was sent while too few hubs were in reach to save it, until that is sent again. */
  long sentInOutageTo;

  /** So much is being sent again, although a few peers list it. */
  long resendsTo;

  /** How many turns have sent nothing new, since more of it last arrived. */
  int repeats;

  /** Set while its next record waits to be pulled. */
  Offers.@Nullable State offer;

  /** Whether its unit came with old records, and has yet to catch up. */
  boolean returning;

  /** Whether it wants well over the {@link EvenShare}. */
  boolean heavy;

  /** When more of it was last found to have arrived, or it began to wait for that. */
  long movedAtMillis;

  /** When it last had a save, or began to wait for one. */
  long savedAtMillis;

  // Those of LogTurns.

  long startTag;
  long finishTag;
  long serial;
  long queuedBytes;

  // Those of LogRecovery.

  /** When the transport was last seen to hold its oldest flight. */
  long leftAtMillis = Long.MIN_VALUE / 2;

  /** When a relay last seemed to hold it. */
  long seenAtMillis = Long.MIN_VALUE / 2;

  /** Since the last progress. */
  int timeouts;

  long heldAtTimeout;

  /** Since the last save. */
  int asks;

  long askedSize;
  long askedAtMillis = Long.MIN_VALUE / 2;

  /** It stays paused until then, whatever the peers hold. */
  long restUntilMillis = Long.MIN_VALUE;

  LogCursor(Entry tip, long next, UnsentRuns unsent, long nowMillis) {
    this.unit = tip.unit();
    this.tip = tip;
    this.next = next;
    this.sentFrom = next;
    this.unsent = unsent;
    this.movedAtMillis = nowMillis;
    this.savedAtMillis = nowMillis;
  }

  /** The session that waits for its receipts, if any does. */
  @Nullable UnitSession waiter() {
    return session == null || session.closed ? null : session;
  }

  boolean hasUnsent() {
    return next < tip.size();
  }
}
