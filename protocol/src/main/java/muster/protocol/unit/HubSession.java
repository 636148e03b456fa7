package muster.protocol.unit;

import static muster.protocol.unit.SendWindow.NEVER;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import muster.proof.claim.Standing;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.roster.HubInfo;
import muster.proof.roster.ReleaseLevel;
import muster.proof.tree.Peaks;
import muster.protocol.Moment;
import muster.protocol.unit.SendWindow.Kind;
import muster.protocol.unit.UnitLog.Stretch;
import muster.protocol.wire.HubMessage.Fill;
import muster.protocol.wire.HubMessage.PartsHeld;
import muster.protocol.wire.Message;
import muster.protocol.wire.UnitMessage;
import muster.protocol.wire.UnitMessage.Append;
import muster.protocol.wire.UnitMessage.Doubt;
import muster.protocol.wire.UnitMessage.Hello;
import muster.protocol.wire.UnitMessage.Reserve;
import muster.protocol.wire.Wire;
import muster.transport.flow.Batching;
import org.jspecify.annotations.Nullable;

/** What a unit sends on one link, and when: batches, fills and heartbeats. */
final class HubSession {
  private static final long HEARTBEAT_MILLIS = 30_000;
  private static final long ASK_AGAIN_MILLIS = 3_000;
  private static final long UNREADABLE_RETRY_MILLIS = 1_000;

  /** Where saves have gone on in spite of a hub's gap, the next has this long to do so too. */
  private static final long NEEDLESS_FILL_WAIT_MILLIS = 2_000;

  /** Records that fill two packets leave this soon unless the hub has asked for fewer batches. */
  private static final int EARLY_BYTES = 2_800;

  private static final long EARLY_MILLIS = 7;

  private static final int TRIAL_BYTES = 2 << 10;
  private static final int MAX_TRIAL_RECORD_BYTES = 24 << 10;

  /** One each for TCP, TLS and the hello. */
  private static final int ROUND_TRIPS_TO_DIAL = 3;

  private static final int MAX_STANDINGS = 1024;

  /** Loss notices and damaged logs in all of those together: at most about 25 MB. */
  private static final int MAX_LISTED = 1 << 17;

  private record Batch(Stretch stretch, Kind kind, boolean inParts) {}

  final long link;
  final HubInfo hub;
  SendWindow window;
  final RosterDownload download = new RosterDownload();

  /** How many records of the unit's roster the hub is known to have. */
  long sharedRosterSize = 1;

  /** When the last hello left. The first waits for the connection. */
  long greetedAtMillis;

  long savedWhenGreeted;

  /** When the hub's machine took the connection. */
  private long reachedAtMillis = NEVER;

  /** Whether the last hello was sent for want of a hub that works. */
  boolean askedWhileLate;

  /** Whether the dial before this one reached nothing, until the first welcome. */
  boolean wasAbsent;

  /** Until when the link is kept while it is not in use, whatever its hub holds. */
  long spareUntilMillis;

  /**
   * How much its hub was asked to save before it was left, or on trial. Its receipts may yet come.
   */
  long leftSize;

  /** How much of that was on trial. */
  long trialSize;

  /** What the hub has of a large record from an earlier link. */
  PartsHeld partsHeld = PartsHeld.NONE;

  /** How much of that it had at its welcome. */
  long resumedBytes;

  /** The last one, whose level is that of the link. */
  private @Nullable Hello hello;

  /** Where the last record that went in parts ends. */
  private long partsEnd;

  private SendOrder order = new SendOrder();
  private final WriteRate writing;
  private final UnitLog log;
  private final Signer signer;
  private final Consumer<UnitEffect> effects;
  private final SequencedMap<Hash, Standing> standings = new LinkedHashMap<>();
  private final Set<Integer> doubted = new HashSet<>();

  /** The hub has no unsaved record from here on, unless it has been sent that on this link. */
  private long begunAt;

  /** Where the link's last run ended, or -1 if the next must say what comes before it. */
  private long runEnd = -1;

  private long readAtMillis = -NEVER;
  private long gatherSinceMillis = -NEVER;
  private long headAtMillis = -NEVER;

  /** When the hub was first asked to save all that it has been sent. */
  private long askedSinceMillis = -NEVER;

  private long askedAgainSize;

  private long fillAtMillis = -NEVER;
  private long unheardSinceMillis = NEVER;
  private int unansweredHellos;
  private boolean welcomed;
  private int roundTripsToGreet;
  private int recordBytes;
  private long fillFrom;
  private long fillTo;
  private long fillWaitMillis;

  /** A hub that asks before its welcome takes no other record until it has seen those. */
  private boolean fillsFirst;

  private long movedOutBytes;
  private long movedInBytes;

  /** It waits for memory at the hub, and no other goes before it. */
  private @Nullable Batch unreserved;

  HubSession(
      long link,
      HubInfo hub,
      SendWindow window,
      WriteRate writing,
      UnitLog log,
      Signer signer,
      Consumer<UnitEffect> effects) {
    this.link = link;
    this.hub = hub;
    this.window = window;
    this.writing = writing;
    this.log = log;
    this.signer = signer;
    this.effects = effects;
  }

  void greet(Hello wanted, long nowMillis) {
    greetedAtMillis = nowMillis;
    savedWhenGreeted = log.saved();
    roundTripsToGreet = welcomed ? 1 : ROUND_TRIPS_TO_DIAL;
    unansweredHellos++;
    hello = wanted;
    send(hello);
  }

  private boolean takesParts() {
    return hello != null && hello.level().includes(ReleaseLevel.V0_5);
  }

  /** A welcome has come. Says whether it answers the last hello. */
  boolean welcomed(long nowMillis) {
    welcomed = true;
    if (unansweredHellos == 0 || --unansweredHellos > 0) {
      return false;
    }
    // A welcome that came behind a roster tells nothing of the distance.
    boolean delayed =
        download.wasAnnounced() && reachedAtMillis >= greetedAtMillis && reachedAtMillis != NEVER;
    window.answeredIn(
        delayed
            ? reachedAtMillis - greetedAtMillis
            : (nowMillis - greetedAtMillis) / roundTripsToGreet,
        nowMillis);
    return true;
  }

  boolean awaitsWelcome() {
    return unansweredHellos > 0;
  }

  /** The unit goes to another hub. If it comes back, it starts from a new welcome. */
  void leave(long nowMillis) {
    leftSize = Math.max(leftSize, order.next());
    trialSize = 0;
    greetedAtMillis = nowMillis;
    spareUntilMillis = nowMillis;
    window = window.afresh();
    order = new SendOrder();
    runEnd = -1;
    fillTo = fillFrom;
    unreserved = null;
    unheardSinceMillis = NEVER;
  }

  void reached(long nowMillis) {
    reachedAtMillis = nowMillis;
    window.distanceMillis = nowMillis - greetedAtMillis;
  }

  boolean isReached() {
    return reachedAtMillis != NEVER || welcomed;
  }

  /** How much of a dial's time the distance explains. */
  long wayMillis() {
    return reachedAtMillis == NEVER
        ? 0
        : ROUND_TRIPS_TO_DIAL * Math.max(0, reachedAtMillis - greetedAtMillis);
  }

  /** The end of the newest records that the hub holds or has been sent. */
  long sent() {
    return order.newest();
  }

  /** When a heartbeat left that nothing has followed. An idle unit has no other sign of a cut. */
  long unheardSinceMillis() {
    return unheardSinceMillis;
  }

  void heard() {
    unheardSinceMillis = NEVER;
  }

  void moved(UnitEvent.Moved totals, long nowMillis) {
    window.moved(totals.sentBytes() - movedOutBytes, totals.roundTripMillis(), nowMillis);
    download.moved(totals.receivedBytes() - movedInBytes, nowMillis);
    movedOutBytes = totals.sentBytes();
    movedInBytes = totals.receivedBytes();
  }

  void reserved(long bytes, Moment now) {
    Batch batch = unreserved;
    if (batch != null) {
      unreserved = null;
      window.reserved(bytes);
      sendBatch(batch, now);
    }
  }

  /** Hubs enough hold the log up to there, so one that lacks some of it can ask them. */
  void saved(long size, long nowMillis) {
    window.saved(size, nowMillis);
    if (fillFrom < fillTo && fillTo <= size) {
      fillTo = fillFrom;
      fillWaitMillis = NEEDLESS_FILL_WAIT_MILLIS;
    }
  }

  Map<Hash, Standing> standings() {
    return standings;
  }

  void learn(Standing standing) {
    standings.put(standing.hash(), standing);
    if (standings.size() > MAX_STANDINGS) {
      standings.pollFirstEntry();
    }
    // The longest goes, since the one that most receipts name is short, and is not sent again.
    while (standings.values().stream().mapToLong(HubSession::listed).sum() > MAX_LISTED) {
      standings.remove(
          Collections.max(standings.values(), Comparator.comparingInt(HubSession::listed)).hash());
    }
  }

  private static int listed(Standing standing) {
    return standing.notices().size() + standing.damaged().size();
  }

  /**
   * Starts sending what the hub lacks.
   *
   * @param held how much of the log it says that it has
   * @param kept the same for stretches beyond a gap: the end of each, by its start
   * @param accepted how much of the log any hub has accepted
   */
  void begin(long held, Map<Long, Long> kept, long accepted, Moment now) {
    order.begin(held, kept, accepted, now.millis());
    order.skip(log.saved());
    begunAt = order.next();
    resumedBytes = partsHeld.bytes();
    askToSave(now);
  }

  /**
   * Asks a hub that is not in use to save the oldest unsaved records, which shows whether it can.
   * It keeps trying while the link lasts. Says no if that would cost about as much as a move.
   *
   * @param held how much of the log the hub says that it has
   * @param accepted how much of the log any hub has accepted
   */
  boolean beginTrial(long held, long accepted, Moment now) {
    long saved = log.saved();
    if (leftSize > saved) {
      askOnceMore(Math.min(held, leftSize), now);
      return true;
    }
    Peaks had = Math.min(held, accepted) > saved ? log.peaksAt(Math.min(held, accepted)) : null;
    if (had != null) {
      sendHead(had, true, now);
      leftSize = had.size();
      trialSize = leftSize;
      return true;
    }
    Stretch oldest = accepted > saved ? log.read(saved, accepted, TRIAL_BYTES) : null;
    if (oldest == null || oldest.records().getLast().encodedSize() > MAX_TRIAL_RECORD_BYTES) {
      return false;
    }
    send(new Append(signer.run(oldest, false, now), true));
    leftSize = oldest.after().size();
    trialSize = leftSize;
    return true;
  }

  /** A hub that has too few receipts to save shows them only when it is asked again. */
  private void askOnceMore(long size, Moment now) {
    // One that is slow is still at the first request.
    boolean due =
        now.millis() >= headAtMillis + ASK_AGAIN_MILLIS
            && window.offerMillis() <= Deadlines.SLOW_MILLIS;
    Peaks had = due && size > Math.max(log.saved(), askedAgainSize) ? log.peaksAt(size) : null;
    if (had != null) {
      sendHead(had, true, now);
      askedAgainSize = size;
    }
  }

  /** Asks for receipts for records that the hub has, and that were not sent in their turn. */
  private void askToSave(Moment now) {
    askedSinceMillis = now.millis();
    Peaks held = order.next() > log.saved() ? log.peaksAt(order.next()) : null;
    if (held != null) {
      int bytes = frameBytes(sendHead(held, true, now));
      window.sent(Kind.NEXT, log.saved(), held.size(), bytes, now.millis());
    }
  }

  /** Names the hubs whose receipts were bad, each only once, and says whether any was new. */
  boolean doubt(List<Integer> hubs) {
    int before = doubted.size();
    for (int doubtful : hubs) {
      if (doubted.add(doubtful)) {
        send(new Doubt(doubtful));
      }
    }
    return doubted.size() > before;
  }

  /** A hub asks again while a fill is under way, which must not send it back to its start. */
  void fill(Fill fill, long nowMillis) {
    boolean underWay =
        fillFrom < fillTo
            || window.isFilling()
            || (unreserved != null && unreserved.kind == Kind.FILL);
    if (!underWay) {
      fillAtMillis = nowMillis + fillWaitMillis;
    }
    fillsFirst |= !welcomed;
    fillFrom = log.keptFrom(Math.max(fill.from(), underWay ? fillFrom : 0));
    fillTo = Math.min(fill.to(), order.closes(fill.to()) ? begunAt : log.queued().size());
  }

  /** Records behind others that wait to be sent are in no hurry at all. */
  long syncSlackMillis(long nowMillis) {
    long gatherMillis = window.batchMillis();
    if (!maySend(nowMillis)) {
      return gatherMillis;
    }
    long leastMillis = gatherMillis == Batching.UNIT_MILLIS ? EARLY_MILLIS : gatherMillis;
    return order.next() < log.queued().size()
        ? gatherMillis - Batching.UNIT_MILLIS
        : Math.max(0, gatherSinceMillis + leastMillis - nowMillis);
  }

  /** Sends whatever is due, and returns when to call again. */
  long pump(Moment now) {
    if (fillsFirst) {
      sendFill(now);
    }
    long nextMillis = Math.min(sendBatches(now), sendFill(now));
    return Math.min(nextMillis, sendHeartbeat(now));
  }

  Append sendHead(Peaks at, boolean wantsReceipts, Moment now) {
    Append head = new Append(signer.head(at, now), wantsReceipts);
    send(head);
    headAtMillis = now.millis();
    runEnd = -1;
    return head;
  }

  /** It must be exact, since the transport's count of bytes says which batches have arrived. */
  private static int frameBytes(Message message) {
    return Wire.encode(message).length;
  }

  void send(Message message) {
    effects.accept(new UnitEffect.Send(link, message));
  }

  private long sendBatches(Moment now) {
    long queued = log.queued().size();
    while (unreserved == null) {
      if (order.skip(log.saved())) {
        askToSave(now);
      }
      long unsent = queued - order.next();
      if (unsent <= 0 || !maySend(now.millis())) {
        break;
      }
      long dueMillis =
          unsent >= UnitNode.AMPLE_RECORDS
              ? readAtMillis
              : Math.max(readAtMillis, gatherSinceMillis + gatherMillis(unsent));
      if (now.millis() < dueMillis) {
        return dueMillis;
      }
      boolean olderWait = order.isRepeating() && !window.hasRoomToRepeat(now.millis());
      long aheadAtMillis = order.aheadAtMillis(queued);
      if (olderWait && now.millis() < aheadAtMillis) {
        return aheadAtMillis;
      }
      Batch batch =
          now.millis() >= aheadAtMillis && (olderWait || order.mayGoAhead())
              ? read(Kind.AHEAD, order.newest(), queued, now.millis())
              : read(Kind.NEXT, order.next(), order.limit(queued), now.millis());
      if (batch == null) {
        readAtMillis = now.millis() + UNREADABLE_RETRY_MILLIS;
        return readAtMillis;
      }
      offer(batch, now);
    }
    return NEVER;
  }

  /** A record that is larger than a batch goes alone, and in parts. */
  private @Nullable Batch read(Kind kind, long from, long to, long nowMillis) {
    Stretch stretch = log.read(from, to, window.batchBytes(nowMillis));
    if (stretch == null) {
      return null;
    }
    boolean inParts =
        takesParts()
            && stretch.records().getLast().encodedSize() > window.wholeRecordBytes(nowMillis);
    return inParts && stretch.records().size() > 1
        ? read(kind, from, stretch.after().size() - 1, nowMillis)
        : new Batch(stretch, kind, inParts);
  }

  private long gatherMillis(long records) {
    long millis = window.gatherMillis();
    return millis == Batching.UNIT_MILLIS && records * recordBytes >= EARLY_BYTES
        ? EARLY_MILLIS
        : millis;
  }

  private boolean maySend(long nowMillis) {
    return unreserved == null && window.hasRoom(nowMillis);
  }

  private void offer(Batch batch, Moment now) {
    int bytes = batch.stretch.records().stream().mapToInt(FieldRecord::encodedSize).sum();
    if (window.needsReservation(bytes)) {
      unreserved = batch;
      window.askedToReserve(now.millis());
      send(new Reserve(bytes, bytes * (1 + behind(batch))));
    } else {
      sendBatch(batch, now);
    }
  }

  private long behind(Batch batch) {
    return batch.kind == Kind.FILL ? 0 : log.queued().size() - batch.stretch.after().size();
  }

  private void sendBatch(Batch batch, Moment now) {
    boolean inTurn = batch.kind == Kind.NEXT;
    boolean continues = inTurn && !batch.inParts && runEnd == batch.stretch.before().size();
    Run run = signer.run(batch.stretch, continues, now);
    Append append = new Append(run, inTurn, behind(batch));
    int bytes = batch.inParts ? sendParts(append, now.millis()) : sendWhole(append);
    writing.sent(run);
    window.spend(append);
    window.sent(batch.kind, run.start(), run.end(), bytes, now.millis());
    // The hub's answer to this batch will be due in place of the heartbeat's.
    unheardSinceMillis = NEVER;
    runEnd = inTurn ? run.end() : -1;
    if (batch.kind == Kind.AHEAD) {
      order.sentAhead(run.end(), run.byteSize(), append.behind() == 0, now.millis());
    }
    if (!inTurn) {
      return;
    }
    order.sentNext(run.end(), run.byteSize());
    recordBytes =
        run.records().stream().mapToInt(FieldRecord::encodedSize).sum() / run.records().size();
    headAtMillis = now.millis();
    askedSinceMillis = now.millis();
    // A full batch is followed at once. Otherwise records that come soon share a signature.
    gatherSinceMillis = append.behind() > 0 ? -NEVER : now.millis();
  }

  private int sendWhole(Append append) {
    send(append);
    return frameBytes(append);
  }

  private int sendParts(Append append, long nowMillis) {
    List<UnitMessage> parts =
        RecordParts.of(append, partsHeld, window.wholeRecordBytes(nowMillis) / 2);
    effects.accept(new UnitEffect.SendParts(link, append, parts));
    partsHeld = PartsHeld.NONE;
    partsEnd = append.run().end();
    return parts.stream().mapToInt(HubSession::frameBytes).sum();
  }

  /** Whether the hub may hold the start of a large record, and lacks the rest. */
  boolean isInMidRecord() {
    return (unreserved != null && unreserved.inParts) || window.awaitsAnswerTo(partsEnd);
  }

  /** Fills take the room that new records leave. */
  private long sendFill(Moment now) {
    while (fillFrom < fillTo && maySend(now.millis())) {
      if (now.millis() < fillAtMillis) {
        return fillAtMillis;
      }
      Batch batch = read(Kind.FILL, fillFrom, fillTo, now.millis());
      fillFrom = batch == null ? fillTo : log.keptFrom(batch.stretch.after().size());
      if (batch != null) {
        offer(batch, now);
      }
    }
    return NEVER;
  }

  /**
   * Receipts can stop counting, after a roster change or a lost disk, so it asks for them anew. It
   * does so ever less often, or the units that wait in an overload would keep it up.
   */
  private long sendHeartbeat(Moment now) {
    Peaks queued = log.queued();
    if (order.next() < queued.size() || window.awaitsAnswer()) {
      return NEVER;
    }
    boolean unsaved = log.saved() < order.next();
    long periodMillis =
        unsaved
            ? Math.clamp(headAtMillis - askedSinceMillis, ASK_AGAIN_MILLIS, HEARTBEAT_MILLIS)
            : HEARTBEAT_MILLIS;
    if (now.millis() >= headAtMillis + periodMillis) {
      sendHead(queued, unsaved, now);
      unheardSinceMillis = Math.min(unheardSinceMillis, now.millis());
    }
    return headAtMillis + periodMillis;
  }
}
