package muster.protocol.unit;

import java.util.ArrayDeque;
import muster.protocol.wire.HubMessage.Credit;
import muster.protocol.wire.UnitMessage.Append;
import muster.transport.rate.RateMeter;

/**
 * The batches under way on one link: how much more may be sent, and since when the hub has kept
 * them waiting.
 */
final class SendWindow {
  static final long NEVER = Long.MAX_VALUE / 2;

  private static final int MAX_BATCHES = 512;

  /** A hub cannot split a batch, and all the unit's later records wait for the whole of it. */
  private static final int MAX_BATCH_BYTES = 64 << 10;

  /** Only a large record makes a batch larger than this. */
  private static final int MAX_UNRESERVED_BYTES = 96 << 10;

  /** The transport is given what it carries in this time and two round trips, so it never idles. */
  private static final long QUEUE_MILLIS = 600;

  private static final long MAX_RESEND_MILLIS = 60_000;

  /** A round trip that was measured this long ago may have been spent in a queue that is gone. */
  private static final long STALE_MILLIS = 5_000;

  private static final long MAX_STALE_QUEUE_MILLIS = 600;

  /** The quickest answer is remembered for one or two spells of this length. */
  private static final long SPELL_MILLIS = 1_000;

  /** With more than this under way, a late answer may be the fault of the unit's own link. */
  private static final int TIMED_BYTES = 4 << 10;

  /** Batches that span more than this with no answer may be behind a queue of receipts. */
  private static final long USUAL_SPAN_MILLIS = 1_000;

  /** Hubs ask for batches this far apart when most of them are short of CPU. */
  private static final long STRAINED_BATCH_MILLIS = 100;

  /** Why records are sent. */
  enum Kind {
    /** They are the next that the hub lacks, and it is to get them saved. */
    NEXT,
    /** They are new, and go ahead of older ones that another hub has accepted. */
    AHEAD,
    /** The hub has asked for them. */
    FILL
  }

  /** Is told of each wait that ends. */
  interface Listener {
    void waited(Awaited awaited, long tookMillis, long nowMillis);
  }

  /** The records {@code [start, end)}, which end at {@code offset} in all the link's batches. */
  private record Batch(
      Kind kind, long start, long end, int bytes, long offset, long sentAtMillis, boolean timed) {}

  private final Listener listener;
  private final ArrayDeque<Batch> undelivered = new ArrayDeque<>();
  private final ArrayDeque<Batch> unanswered = new ArrayDeque<>();
  private final ProgressClock answers = new ProgressClock();
  private final ProgressClock saves = new ProgressClock();
  private final RateMeter deliveries;

  /** What moves beside the batches, which is mostly attachments. */
  private final RateMeter otherBytes = new RateMeter(SPELL_MILLIS, -NEVER);

  private Credit credit = Credit.FIRST;
  private Transfer oldest = new Transfer(-NEVER, 0);
  private long sentBytes;
  private long deliveredBytes;
  private long answeredBytes;

  /** What the transport has acknowledged, less what cannot have been batches. */
  private long acknowledgedBytes;

  private long sentSize;
  private long roundTripMillis;

  /** The round trip of the dial's first packet, which met no queue for the hub's processor. */
  long distanceMillis = NEVER;

  /** The longest that the link took over a batch since the log was saved up to that size. */
  private long slowestMillis;

  private long slowestSize;
  private long reservedBytes;
  private long reserveAskedAtMillis = NEVER;
  private long backlogEnd;
  private long filledAtMillis = -NEVER;
  private long savedAtMillis = -NEVER;
  private long quickestAnswerMillis = NEVER;
  private long nextQuickestMillis = NEVER;
  private long spellSinceMillis = -NEVER;

  /** All of a unit's links share the meter, so that it changes hubs at full speed. */
  SendWindow(RateMeter deliveries, Listener listener) {
    this.deliveries = deliveries;
    this.listener = listener;
  }

  /** For the same link, with nothing under way. */
  SendWindow afresh() {
    SendWindow fresh = new SendWindow(deliveries, listener);
    fresh.roundTripMillis = roundTripMillis;
    fresh.distanceMillis = distanceMillis;
    return fresh;
  }

  void credit(Credit given) {
    credit = given;
  }

  /** The unit comes back with old records up to there, perhaps as one of thousands. */
  void bringsBacklog(long size) {
    backlogEnd = size;
  }

  boolean hasBacklog() {
    return backlogEnd > 0;
  }

  boolean hasRoom(long nowMillis) {
    return sentBytes - answeredBytes < credit.bytes()
        && sentBytes - (isCrowded() ? answeredBytes : deliveredBytes)
            < queueBytes(QUEUE_MILLIS + 2 * roundTripMillis, nowMillis)
        && unanswered.size() < MAX_BATCHES;
  }

  /**
   * Whether more may be sent of records that another hub has accepted. A hub takes batches in
   * order, so new records would wait behind all of those. They get as much room as this hub has
   * shown.
   */
  boolean hasRoomToRepeat(long nowMillis) {
    boolean prompt =
        unanswered.isEmpty()
            || nowMillis - unanswered.getFirst().sentAtMillis < USUAL_SPAN_MILLIS + roundTripMillis;
    long bytes = 0;
    for (Batch batch : unanswered) {
      bytes += batch.kind == Kind.NEXT ? batch.bytes : 0;
    }
    return bytes < Credit.FIRST_BYTES + (prompt ? answeredBytes : 0);
  }

  int batchBytes(long nowMillis) {
    long bytes = Math.min(credit.bytes(), queueBytes(QUEUE_MILLIS, nowMillis));
    return Math.clamp(bytes / 4, Credit.MIN_BYTES, MAX_BATCH_BYTES);
  }

  /** A record that is larger than this goes in parts. */
  int wholeRecordBytes(long nowMillis) {
    return Math.max(batchBytes(nowMillis), Credit.FIRST_BYTES / 4);
  }

  private long queueBytes(long forMillis, long nowMillis) {
    return Credit.FIRST_BYTES + (long) (deliveries.perSecond(nowMillis) * forMillis / 1000);
  }

  boolean isUnused() {
    return sentBytes == 0;
  }

  boolean awaitsAnswer() {
    return !unanswered.isEmpty() || reserveAskedAtMillis != NEVER;
  }

  boolean awaitsAnswerTo(long end) {
    return unanswered.stream().anyMatch(batch -> batch.end == end);
  }

  long deliveredBytes() {
    return deliveredBytes;
  }

  boolean needsReservation(int bytes) {
    return bytes
        > Math.max(
            reservedBytes, Math.clamp(credit.bytes(), Credit.FIRST_BYTES, MAX_UNRESERVED_BYTES));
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

  /** As the transport measures it, or else as the dial suggests. */
  long roundTripMillis() {
    return roundTripMillis;
  }

  /** The hub has answered something small in this time. */
  void answeredIn(long millis, long nowMillis) {
    if (nowMillis - spellSinceMillis > SPELL_MILLIS) {
      quickestAnswerMillis = nextQuickestMillis;
      nextQuickestMillis = NEVER;
      spellSinceMillis = nowMillis;
    }
    quickestAnswerMillis = Math.min(quickestAnswerMillis, millis);
    nextQuickestMillis = Math.min(nextQuickestMillis, millis);
    roundTripMillis = roundTripMillis == 0 ? millis : roundTripMillis;
  }

  /** How long a save should take here, by the way to the hub and by its own quote. */
  long saveMillis() {
    return quickestAnswerMillis + credit.saveMillis();
  }

  /**
   * The same, or 0 for a backlog or after about a second with no records, since no quicker hub
   * would then help. Nor would it while most hubs lag and this one's quote does not stand out, and
   * handshakes would add to that lag.
   */
  long saveMillisInUse(long nowMillis) {
    boolean idle = unanswered.isEmpty() && !holdsUnsaved() && nowMillis - savedAtMillis > 1_000;
    boolean allStrained = batchMillis() > Math.max(STRAINED_BATCH_MILLIS, credit.saveMillis() / 2);
    return idle || allStrained || hasBacklog() ? 0 : saveMillis();
  }

  long patienceMillis() {
    return credit.patienceMillis();
  }

  /** The longest that a unit should wait for progress here, by the hub's own word. */
  long offerMillis() {
    return 2 * saveMillis() + credit.patienceMillis();
  }

  void sent(Kind kind, long start, long end, int bytes, long nowMillis) {
    if (undelivered.isEmpty() && nowMillis - oldest.startMillis() > STALE_MILLIS) {
      roundTripMillis = Math.min(roundTripMillis, distanceMillis + MAX_STALE_QUEUE_MILLIS);
    }
    sentBytes += bytes;
    sentSize = Math.max(sentSize, end);
    boolean timed = sentBytes - answeredBytes <= TIMED_BYTES;
    Batch batch = new Batch(kind, start, end, bytes, sentBytes, nowMillis, timed);
    unanswered.add(batch);
    undelivered.add(batch);
    if (undelivered.size() == 1) {
      oldest = new Transfer(nowMillis, bytes);
    }
  }

  boolean isFilling() {
    return unanswered.stream().anyMatch(batch -> batch.kind == Kind.FILL);
  }

  /** Whether the hub has been taking earlier records that it lacks since then. */
  boolean hasFilledSince(long millis) {
    return filledAtMillis >= millis || isFilling();
  }

  /** The hub's transport has acknowledged that many more bytes. */
  void moved(long bytes, long measuredRoundTripMillis, long nowMillis) {
    roundTripMillis = measuredRoundTripMillis;
    otherBytes.add(Math.max(0, acknowledgedBytes + bytes - sentBytes), nowMillis);
    acknowledgedBytes = Math.min(sentBytes, acknowledgedBytes + bytes);
    deliver(acknowledgedBytes, nowMillis);
  }

  /** The hub has accepted a run that ends at {@code size}, and so all that was sent before it. */
  void answered(long size, long nowMillis) {
    for (Batch batch : unanswered) {
      if (batch.end == size) {
        answerUpTo(batch.offset, nowMillis);
        return;
      }
    }
  }

  /** This hub has sent receipts for that much, so it has that much. */
  void signedFor(long size, long nowMillis) {
    while (!unanswered.isEmpty()
        && unanswered.getFirst().kind != Kind.FILL
        && unanswered.getFirst().end <= size) {
      answerUpTo(unanswered.getFirst().offset, nowMillis);
    }
  }

  void saved(long size, long nowMillis) {
    savedAtMillis = nowMillis;
    backlogEnd = size >= backlogEnd ? 0 : backlogEnd;
    slowestMillis = size >= slowestSize ? 0 : slowestMillis;
    if (saves.reach(size, nowMillis)) {
      listener.waited(Awaited.SAVE, saves.lastWaitMillis(), nowMillis);
    }
  }

  boolean holdsUnsaved() {
    return saves.sinceMillis() != NEVER;
  }

  boolean hasSaved() {
    return savedAtMillis != -NEVER;
  }

  /**
   * Since when the hub has kept the unit waiting. Time on the unit's own link is left out, and the
   * hub gets as long again as sending the slowest batch elsewhere would take.
   */
  long sinceMillis(Awaited awaited) {
    return switch (awaited) {
      case DELIVERY -> undelivered.isEmpty() ? NEVER : oldest.stalledAtMillis();
      case ANSWER -> Math.min(answers.sinceMillis(), reserveSinceMillis()) + slowestMillis;
      case SAVE -> saves.sinceMillis() + resendMillis();
    };
  }

  /** Whether the link is full of the unit's records, or would be again at another hub. */
  boolean isCrowded() {
    return resendMillis() > SPELL_MILLIS;
  }

  /**
   * Whether the link has shown that it has room for handshakes: it has lately carried as much in a
   * second as is now under way, and no upload is filling it.
   */
  boolean hasRoomToDial(long nowMillis) {
    return !isCrowded()
        && Math.max(sentBytes - deliveredBytes, (long) otherBytes.perSecond(nowMillis))
            <= TIMED_BYTES + deliveries.perSecond(nowMillis);
  }

  private long reserveSinceMillis() {
    return undelivered.isEmpty() ? Math.max(reserveAskedAtMillis, oldest.startMillis()) : NEVER;
  }

  private long resendMillis() {
    return Math.max(slowestMillis, oldest.tookMillis() - roundTripMillis);
  }

  private void deliver(long offset, long nowMillis) {
    if (offset <= deliveredBytes) {
      return;
    }
    deliveries.add(offset - deliveredBytes, nowMillis);
    if (nowMillis - oldest.stalledAtMillis() > 0) {
      listener.waited(Awaited.DELIVERY, nowMillis - oldest.stalledAtMillis(), nowMillis);
    }
    oldest.moved(offset - deliveredBytes, nowMillis);
    deliveredBytes = offset;
    while (!undelivered.isEmpty() && undelivered.getFirst().offset <= offset) {
      Batch batch = undelivered.removeFirst();
      if (batch.bytes > TIMED_BYTES && resendMillis() > slowestMillis) {
        slowestMillis = Math.min(resendMillis(), MAX_RESEND_MILLIS);
        slowestSize = batch.kind == Kind.FILL ? sentSize : batch.end;
      }
      // A thin link loses much, and later bytes may be acknowledged long before a hole is mended.
      if (!isCrowded() || undelivered.isEmpty()) {
        answers.owe(answeredBytes, batch.offset, 1, nowMillis);
        oweSave(batch, nowMillis);
      }
      oldest = new Transfer(nowMillis, undelivered.isEmpty() ? 0 : undelivered.getFirst().bytes);
    }
  }

  private void oweSave(Batch batch, long nowMillis) {
    if (batch.kind == Kind.NEXT) {
      saves.owe(batch.start, batch.end, batch.bytes / (batch.end - batch.start), nowMillis);
    }
  }

  private void answerUpTo(long offset, long nowMillis) {
    deliver(offset, nowMillis);
    answeredBytes = offset;
    while (!unanswered.isEmpty() && unanswered.getFirst().offset <= offset) {
      Batch batch = unanswered.removeFirst();
      if (batch.timed) {
        answeredIn(nowMillis - batch.sentAtMillis, nowMillis);
      }
      oweSave(batch, nowMillis);
      filledAtMillis = batch.kind == Kind.FILL ? nowMillis : filledAtMillis;
    }
    if (answers.reach(offset, nowMillis)) {
      listener.waited(Awaited.ANSWER, answers.lastWaitMillis(), nowMillis);
    }
  }
}
