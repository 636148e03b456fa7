package muster.protocol.unit;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Objects;
import muster.protocol.wire.HubMessage.Credit;
import muster.protocol.wire.UnitMessage.Append;
import muster.transport.flow.RateMeter;

/** The batches under way on one link: how much more may be sent, and when the hub is overdue. */
final class SendWindow {
  static final long NEVER = Long.MAX_VALUE / 2;

  private static final int MAX_BATCHES = 512;

  /** A hub cannot split a batch, and all the unit's later records wait for the whole of it. */
  private static final int MAX_BATCH_BYTES = 64 << 10;

  /** Only a large record makes a batch larger than this. */
  private static final int MAX_UNRESERVED_BYTES = 96 << 10;

  /** A unit stays for a large batch, though saves are late, until so many are accepted unsaved. */
  private static final int MAX_LARGE_UNSAVED = 2;

  /** After a batch has crawled, the first packet of the next may take this long. */
  private static final long SLOW_PACKET_MILLIS = 3_000;

  /** Progress on the batches before it excuses a batch's wait for no longer than this. */
  private static final long MAX_BEHIND_OTHERS_MILLIS = 2_000;

  /** No shorter wait for a save is worth a handshake. */
  private static final long MIN_WAIT_MILLIS = 750;

  private static final long MAX_CRAWLED_MILLIS = 60_000;

  /** A hub that asks for patience could be lying, so that has a limit. */
  private static final long MAX_EXCUSE_MILLIS = 15_000;

  /** A backlog waits on its hub's word alone for this long, or a crowd would treble its dials. */
  private static final long MAX_BACKLOG_EXCUSE_MILLIS = 8_000;

  /** The quickest answer is remembered for one or two spells of this length. */
  private static final long SPELL_MILLIS = 1_000;

  /** With more than this under way, a late answer may be the fault of the unit's own link. */
  private static final int TIMED_BYTES = 4 << 10;

  /** Batches that span more than this with no answer may be behind a queue of receipts. */
  private static final long USUAL_SPAN_MILLIS = 1_000;

  /** Hubs ask for batches this far apart when most of them are short of CPU. */
  private static final long STRAINED_BATCH_MILLIS = 100;

  private enum Kind {
    NEW,
    FILL,
    /** A fill that the hub has had before. It excuses no late save. */
    REPEATED_FILL
  }

  private record Batch(Kind kind, long end, int bytes, long sentAtMillis, boolean timed) {
    boolean isLarge() {
      return bytes > Credit.MIN_BYTES;
    }
  }

  /**
   * @param crawledMillis how long it took to send, if that was slow
   * @param arrivedAtMillis from when its wait is the hub's doing, and not the link's
   */
  private record Answered(long end, boolean large, long crawledMillis, long arrivedAtMillis) {}

  private final ReplyTimeout forAnswer;
  private final ArrayDeque<Batch> unanswered = new ArrayDeque<>();
  private final ArrayDeque<Answered> unsaved = new ArrayDeque<>();
  private final RateMeter answeredBytes = new RateMeter(SPELL_MILLIS, -NEVER);

  /** What moves beside the batches, which is mostly attachments. */
  private final RateMeter otherBytes = new RateMeter(SPELL_MILLIS, -NEVER);

  private Credit credit = Credit.FIRST;
  private Transfer oldestMoving = new Transfer(-NEVER, 0);
  private boolean crawled;
  private int unansweredBytes;
  private boolean used;

  /** What the hub's transport has yet to acknowledge of the unanswered batches. */
  private long unmovedBytes;

  /** How much more may move and be progress of the oldest batch. None sent after it crossed is. */
  private long excusingBytes;

  private long reservedBytes;
  private long reserveAskedAtMillis = NEVER;
  private long backlogEnd;
  private long filledTo;
  private long filledAtMillis = -NEVER;
  private long roundTripMillis = NEVER;
  private long nextRoundTripMillis = NEVER;
  private long spellSinceMillis = -NEVER;
  private long excusedUntilMillis = -NEVER;
  private long answeredAtMillis = -NEVER;
  private long savedAtMillis = -NEVER;
  private long quickestSaveMillis = NEVER;

  SendWindow(ReplyTimeout forAnswer) {
    this.forAnswer = forAnswer;
  }

  void credit(Credit given, long nowMillis) {
    credit = given;
    excusedUntilMillis =
        Math.max(
            excusedUntilMillis, nowMillis + Math.min(given.patienceMillis(), MAX_EXCUSE_MILLIS));
  }

  /** The unit comes back with old records up to there, perhaps as one of thousands. */
  void bringsBacklog(long size) {
    backlogEnd = size;
  }

  boolean hasRoom() {
    return unansweredBytes < credit.bytes() && unanswered.size() < MAX_BATCHES;
  }

  boolean isUnused() {
    return !used;
  }

  boolean needsReservation(int bytes) {
    return bytes > Math.max(reservedBytes, Math.min(credit.bytes(), MAX_UNRESERVED_BYTES));
  }

  void askedToReserve(long nowMillis) {
    reserveAskedAtMillis = nowMillis;
  }

  void reserved(long bytes) {
    reservedBytes = bytes;
    reserveAskedAtMillis = NEVER;
  }

  void spend(Append append) {
    reservedBytes = append.leftOf(reservedBytes);
  }

  int batchBytes() {
    return (int) Math.min(credit.bytes() / 4, MAX_BATCH_BYTES);
  }

  /** How long to leave between batches that are not full. */
  long batchMillis() {
    return credit.batchMillis();
  }

  /**
   * The same, but longer while answers lag. Each batch brings receipts of its own, which may be
   * more than a thin downlink carries.
   */
  long gatherMillis() {
    long spanMillis =
        unanswered.isEmpty()
            ? 0
            : unanswered.getLast().sentAtMillis - unanswered.getFirst().sentAtMillis;
    return Math.max(batchMillis(), spanMillis - USUAL_SPAN_MILLIS);
  }

  /** The hub has answered something in this time. */
  void roundTrip(long millis, long nowMillis) {
    if (nowMillis - spellSinceMillis > SPELL_MILLIS) {
      roundTripMillis = nextRoundTripMillis;
      nextRoundTripMillis = NEVER;
      spellSinceMillis = nowMillis;
    }
    roundTripMillis = Math.min(roundTripMillis, millis);
    nextRoundTripMillis = Math.min(nextRoundTripMillis, millis);
  }

  /** How long a save should take here, by the way to the hub and by its own quote. */
  long saveMillis() {
    return roundTripMillis + credit.saveMillis();
  }

  /**
   * The same, or 0 for a backlog or after about a second with no records, since no quicker hub
   * would then help. Nor would it while most hubs lag and this one's quote does not stand out, and
   * handshakes would add to that lag.
   */
  long saveMillisInUse(long nowMillis) {
    boolean idle = unanswered.isEmpty() && unsaved.isEmpty() && nowMillis - savedAtMillis > 1_000;
    boolean allStrained = batchMillis() > Math.max(STRAINED_BATCH_MILLIS, credit.saveMillis() / 2);
    return idle || allStrained || backlogEnd > 0 ? 0 : saveMillis();
  }

  void sent(long end, int bytes, long nowMillis) {
    add(Kind.NEW, end, bytes, nowMillis);
  }

  void sentFill(long end, int bytes, long nowMillis) {
    add(end > filledTo ? Kind.FILL : Kind.REPEATED_FILL, end, bytes, nowMillis);
    filledTo = Math.max(filledTo, end);
  }

  boolean isFilling() {
    return unanswered.stream().anyMatch(batch -> batch.kind != Kind.NEW);
  }

  /** The hub's transport has acknowledged that many more bytes. */
  void moved(long bytes, long nowMillis) {
    oldestMoving.moved(Math.min(bytes, excusingBytes), nowMillis);
    excusingBytes = Math.max(0, excusingBytes - bytes);
    otherBytes.add(Math.max(0, bytes - unmovedBytes), nowMillis);
    unmovedBytes = Math.max(0, unmovedBytes - bytes);
  }

  /** The hub has accepted a run that ends at {@code size}. */
  void answered(long size, long nowMillis) {
    backlogEnd = size >= backlogEnd ? 0 : backlogEnd;
    Batch oldest = unanswered.peekFirst();
    for (Iterator<Batch> batches = unanswered.iterator(); batches.hasNext(); ) {
      Batch batch = batches.next();
      if (batch.kind == Kind.NEW ? batch.end <= size : batch.end == size) {
        batches.remove();
        noteAnswer(batch, nowMillis);
      } else if (batch.kind == Kind.NEW) {
        break;
      }
    }
    if (!Objects.equals(oldest, unanswered.peekFirst())) {
      watchOldest(nowMillis);
    }
  }

  void saved(long size, long nowMillis) {
    answered(size, nowMillis);
    while (!unsaved.isEmpty() && unsaved.getFirst().end <= size) {
      long tookMillis = nowMillis - unsaved.removeFirst().arrivedAtMillis;
      quickestSaveMillis = Math.min(quickestSaveMillis, tookMillis);
      savedAtMillis = nowMillis;
    }
  }

  /** When the oldest batch, or else a reservation, should have been answered. */
  long answerDueMillis() {
    if (unanswered.isEmpty() && reserveAskedAtMillis == NEVER) {
      return NEVER;
    }
    long sinceMillis =
        unanswered.isEmpty()
            ? Math.max(reserveAskedAtMillis, answeredAtMillis)
            : oldestMoving.stalledAtMillis();
    long wayMillis = roundTripMillis == NEVER ? 0 : 2 * roundTripMillis;
    long leastMillis = Math.max(wayMillis, crawled ? SLOW_PACKET_MILLIS : 0);
    return excused(sinceMillis + Math.max(forAnswer.millis(), leastMillis));
  }

  /**
   * Whether a batch is on its way that would take long to send again, or that no save can do
   * without. Only a late answer is then a reason to leave.
   */
  boolean isWorthStaying() {
    Batch oldest = unanswered.peekFirst();
    return oldest != null
        && switch (oldest.kind) {
          case NEW ->
              oldest.isLarge()
                  && unsaved.stream().filter(Answered::large).count() < MAX_LARGE_UNSAVED;
          case FILL -> true;
          case REPEATED_FILL -> false;
        };
  }

  /** Whether the link is full of the unit's records, or would be again at another hub. */
  boolean isCrowded() {
    return (!unanswered.isEmpty() && (crawled || oldestMoving.isCrawling()))
        || (!unsaved.isEmpty() && unsaved.getLast().crawledMillis > 0);
  }

  /**
   * Whether the link has shown that it has room for handshakes: it has lately carried as much in a
   * second as is now under way, and no upload is filling it.
   */
  boolean hasRoomToDial(long nowMillis) {
    return !isCrowded()
        && Math.max(unansweredBytes, otherBytes.perSecond(nowMillis))
            <= TIMED_BYTES + answeredBytes.perSecond(nowMillis);
  }

  /**
   * Since when the hub has kept records waiting, whatever it has said. Time on the unit's own link
   * is left out, and a batch gets as long again as sending it elsewhere would take.
   */
  long waitingSinceMillis() {
    return Math.min(unansweredSinceMillis(), unsavedSinceMillis());
  }

  /** How long records may wait at any hub, over a link like this one. */
  long leastWaitMillis() {
    long bySaves = quickestSaveMillis == NEVER ? 0 : quickestSaveMillis * 5 / 2;
    long byDistance = roundTripMillis == NEVER ? 0 : 6 * roundTripMillis;
    return Math.max(MIN_WAIT_MILLIS, Math.clamp(bySaves, byDistance, byDistance * 3 / 2));
  }

  /** Whether the hub has accepted records and not saved them, and has no long service to show. */
  boolean isBarren(boolean newlyUsed) {
    return !unsaved.isEmpty() && (newlyUsed || quickestSaveMillis == NEVER);
  }

  long patienceMillis() {
    return credit.patienceMillis();
  }

  /** The longest that records should wait here, by the hub's own word. */
  long offerMillis() {
    return Math.min(FailoverTimeouts.MAX_MILLIS, 2 * saveMillis() + credit.patienceMillis());
  }

  /** Whether the hub has been taking earlier records that it lacks since then. */
  boolean hasFilledSince(long millis) {
    return filledAtMillis >= millis
        || unanswered.stream().anyMatch(batch -> batch.kind == Kind.FILL);
  }

  /** The unit gives this hub up for being overdue. */
  void abandon(long nowMillis) {
    if (nowMillis >= answerDueMillis()) {
      forAnswer.missed();
    }
  }

  private long unansweredSinceMillis() {
    Batch oldest = unanswered.peekFirst();
    if (oldest == null) {
      return Math.max(reserveAskedAtMillis, answeredAtMillis);
    }
    long stalledAtMillis = oldestMoving.stalledAtMillis();
    if (crawled || oldestMoving.isCrawling()) {
      return stalledAtMillis + (crawled ? SLOW_PACKET_MILLIS : 0);
    }
    boolean held = excusedUntilMillis > stalledAtMillis;
    if (held && backlogEnd > 0) {
      return Math.min(excusedUntilMillis, stalledAtMillis + MAX_BACKLOG_EXCUSE_MILLIS);
    }
    return held
        ? Math.min(stalledAtMillis, oldest.sentAtMillis + MAX_BEHIND_OTHERS_MILLIS)
        : stalledAtMillis;
  }

  private long unsavedSinceMillis() {
    Answered oldest = unsaved.peekFirst();
    if (oldest == null || (isWorthStaying() && (isCrowded() || unanswered.getFirst().isLarge()))) {
      return NEVER;
    }
    long arrivedAtMillis = Math.max(oldest.arrivedAtMillis, crawled ? filledAtMillis : -NEVER);
    return oldest.crawledMillis
        + Math.clamp(savedAtMillis, arrivedAtMillis, arrivedAtMillis + MAX_BEHIND_OTHERS_MILLIS);
  }

  private void add(Kind kind, long end, int bytes, long nowMillis) {
    unanswered.add(new Batch(kind, end, bytes, nowMillis, unansweredBytes + bytes <= TIMED_BYTES));
    unansweredBytes += bytes;
    unmovedBytes += bytes;
    used |= bytes > 0;
    if (unanswered.size() == 1) {
      watchOldest(nowMillis);
    } else if (unansweredBytes - unmovedBytes >= unanswered.getFirst().bytes) {
      excusingBytes = Math.min(excusingBytes, unmovedBytes - bytes);
    }
  }

  private void watchOldest(long nowMillis) {
    int bytes = unanswered.isEmpty() ? 0 : unanswered.getFirst().bytes;
    crawled = oldestMoving.isCrawling();
    unmovedBytes = Math.min(unmovedBytes, unansweredBytes);
    excusingBytes = Long.MAX_VALUE;
    // While a lost packet of it is sent again, it is later batches that move.
    oldestMoving = new Transfer(nowMillis, bytes > TIMED_BYTES ? bytes + Credit.MIN_BYTES : bytes);
  }

  private void noteAnswer(Batch batch, long nowMillis) {
    unansweredBytes -= batch.bytes;
    answeredBytes.add(batch.bytes, nowMillis);
    // Time spent behind earlier batches, or held by the hub, is not the link's.
    if (nowMillis >= excusedUntilMillis) {
      forAnswer.replied(
          nowMillis - Math.max(batch.sentAtMillis, answeredAtMillis - roundTripMillis));
      if (batch.timed) {
        roundTrip(nowMillis - batch.sentAtMillis, nowMillis);
      }
    }
    answeredAtMillis = nowMillis;
    if (batch.kind == Kind.FILL) {
      filledAtMillis = nowMillis;
    } else if (batch.kind == Kind.NEW) {
      if (unsaved.size() == MAX_BATCHES) {
        unsaved.removeLast();
      }
      long crawledMillis =
          batch.isLarge() && oldestMoving.isCrawling() ? nowMillis - oldestMoving.startMillis() : 0;
      long arrivedAtMillis =
          batch.timed && !oldestMoving.isCrawling() ? batch.sentAtMillis : nowMillis;
      unsaved.add(
          new Answered(
              batch.end,
              batch.isLarge(),
              Math.min(crawledMillis, MAX_CRAWLED_MILLIS),
              arrivedAtMillis));
    }
  }

  private long excused(long dueMillis) {
    return Math.max(dueMillis, Math.min(excusedUntilMillis, dueMillis + MAX_EXCUSE_MILLIS));
  }
}
