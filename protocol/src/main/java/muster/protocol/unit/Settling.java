package muster.protocol.unit;

import static muster.protocol.unit.SendWindow.NEVER;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import muster.proof.roster.HubInfo;
import muster.protocol.Moment;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.UnitMessage;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to learn that a unit stands at the end of its saved log. That takes two things, both
 * from after the attempt began: receipts for the log, since a forced change can lose what was saved
 * earlier, and a current hub's word that no branch goes on from it.
 */
final class Settling {
  private static final long ASK_AGAIN_MILLIS = 3_000;

  /** A sound hub is current within two rounds of inventories. Each miss doubles its time. */
  private static final long FIRST_PATIENCE_MILLIS = 6_000;

  /** Receipts for a log that was already saved, which the unit's own book would call no news. */
  final ReceiptBook book;

  private final UnitLog log;
  private final Signer signer;
  private final LongSupplier numbers;
  private final long size;
  private final long untilMillis;
  private final Map<HubInfo, Long> patienceMillis = new HashMap<>();
  private boolean signedFor;
  private boolean atEnd;
  private @Nullable HubSession asked;
  private long number = -1;
  private long findingDueMillis = NEVER;
  private long headAtMillis = -NEVER;

  /** The numbers tell a finding for this attempt from one for an earlier. */
  Settling(
      UnitLog log, Signer signer, SharedChecks checks, LongSupplier numbers, long untilMillis) {
    this.book = new ReceiptBook(checks);
    this.log = log;
    this.signer = signer;
    this.numbers = numbers;
    this.size = log.queued().size();
    this.untilMillis = untilMillis;
    this.signedFor = size == 0;
  }

  long untilMillis() {
    return untilMillis;
  }

  /** What is still missing, or null if nothing is. */
  @Nullable String obstacle() {
    if (log.saved() < size) {
      return "some of its records are not saved";
    }
    if (!atEnd) {
      return "no hub has shown that it is current, so the log may go on elsewhere";
    }
    return signedFor ? null : "too few hubs hold the records that were saved earlier";
  }

  /** Receipts that came during this attempt have saved that many records. */
  void saved(long savedSize) {
    signedFor |= savedSize >= size;
  }

  /** Whether a finding answers the newest inquiry. */
  boolean awaits(HubMessage.Finding finding) {
    return finding.number() == number;
  }

  void foundEnd() {
    atEnd = true;
  }

  /** The log has moved, or may have to, so no earlier finding counts. */
  void inquireAgain() {
    atEnd = false;
    asked = null;
    number = -1;
  }

  /** Whether the hub has had its time to lead the unit to the end, and another should be tried. */
  boolean givesUpOn(HubSession session, Moment now) {
    if (atEnd
        || session != asked
        || now.millis() < findingDueMillis
        || now.millis() >= untilMillis) {
      return false;
    }
    patienceMillis.put(session.hub, 2 * patienceWith(session));
    return true;
  }

  /**
   * Sends whatever is due, and returns when to call again.
   *
   * @param behind whether the hub is gathering receipts for a longer log
   */
  long pump(HubSession session, boolean behind, Moment now) {
    if (log.saved() < size || now.millis() >= untilMillis) {
      return NEVER;
    }
    if (!atEnd && session != asked) {
      asked = session;
      number = numbers.getAsLong();
      findingDueMillis = now.millis() + patienceWith(session);
      headAtMillis = -NEVER;
      session.send(new UnitMessage.Inquiry(number, signer.entry(log.queued())));
    }
    long dueMillis = atEnd ? NEVER : findingDueMillis;
    // Receipts for newer records do as well, and are already being asked for.
    if (signedFor || behind || log.saved() < log.queued().size()) {
      return dueMillis;
    }
    if (now.millis() >= headAtMillis + ASK_AGAIN_MILLIS) {
      headAtMillis = now.millis();
      session.sendHead(log.queued(), true, now);
    }
    return Math.min(dueMillis, headAtMillis + ASK_AGAIN_MILLIS);
  }

  private long patienceWith(HubSession session) {
    return patienceMillis.getOrDefault(session.hub, FIRST_PATIENCE_MILLIS);
  }
}
