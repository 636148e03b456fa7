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
import muster.proof.tree.Peaks;
import muster.protocol.Moment;
import muster.protocol.unit.UnitLog.Stretch;
import muster.protocol.wire.HubMessage.Fill;
import muster.protocol.wire.Message;
import muster.protocol.wire.UnitMessage.Append;
import muster.protocol.wire.UnitMessage.Doubt;
import muster.protocol.wire.UnitMessage.Hello;
import muster.protocol.wire.UnitMessage.Reserve;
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

  private static final int TRIAL_BYTES = 4 << 10;

  /** One each for TCP, TLS and the hello. */
  static final int ROUND_TRIPS_TO_DIAL = 3;

  private static final int MAX_STANDINGS = 1024;

  /** Loss notices and damaged logs in all of those together: at most about 25 MB. */
  private static final int MAX_LISTED = 1 << 17;

  private record Batch(Stretch stretch, boolean isFill) {}

  final long link;
  final HubInfo hub;
  final SendWindow window;
  final RosterDownload download = new RosterDownload();

  /** How many records of the unit's roster the hub is known to have. */
  long sharedRosterSize = 1;

  /** When the last hello left. The first waits for the connection. */
  long greetedAtMillis;

  long savedWhenGreeted;

  /** When the hub's machine took the connection. */
  long reachedAtMillis = NEVER;

  private final UnitLog log;
  private final Signer signer;
  private final Consumer<UnitEffect> effects;
  private final SequencedMap<Hash, Standing> standings = new LinkedHashMap<>();
  private final Set<Integer> doubted = new HashSet<>();

  /** The hub holds, or has been sent, the log up to here. */
  private long sent;

  private long accepted;

  /** Where the link's last run ended, or -1 if the next must say what comes before it. */
  private long runEnd = -1;

  private long readAtMillis = -NEVER;
  private long gatherSinceMillis = -NEVER;
  private long headAtMillis = -NEVER;

  /** When the hub was first asked to save all that it has been sent. */
  private long askedSinceMillis = -NEVER;

  private long fillAtMillis = -NEVER;
  private long unheardSinceMillis = NEVER;
  private int unansweredHellos;
  private boolean welcomed;
  private int roundTripsToGreet;
  private int recordBytes;
  private long fillFrom;
  private long fillTo;
  private long fillWaitMillis;
  private long movedOutBytes;
  private long movedInBytes;

  /** It waits for memory at the hub, and no other goes before it. */
  private @Nullable Batch unreserved;

  HubSession(
      long link,
      HubInfo hub,
      SendWindow window,
      UnitLog log,
      Signer signer,
      Consumer<UnitEffect> effects) {
    this.link = link;
    this.hub = hub;
    this.window = window;

    this.log = log;
    this.signer = signer;
    this.effects = effects;
  }

  void greet(Hello hello, long nowMillis) {
    greetedAtMillis = nowMillis;
    savedWhenGreeted = log.saved();
    roundTripsToGreet = welcomed ? 1 : ROUND_TRIPS_TO_DIAL;
    unansweredHellos++;
    send(hello);
  }

  /** A welcome has come. Says whether it answers the last hello. */
  boolean welcomed(long nowMillis) {
    welcomed = true;
    if (unansweredHellos == 0 || --unansweredHellos > 0) {
      return false;
    }
    // A welcome that came behind a roster tells nothing of the distance.
    boolean delayed = download.wasAnnounced() && isReached() && reachedAtMillis >= greetedAtMillis;
    window.roundTrip(
        delayed
            ? reachedAtMillis - greetedAtMillis
            : (nowMillis - greetedAtMillis) / roundTripsToGreet,
        nowMillis);
    return true;
  }

  boolean awaitsWelcome() {
    return unansweredHellos > 0;
  }

  boolean isReached() {
    return reachedAtMillis != NEVER;
  }

  long sent() {
    return sent;
  }

  /** How much of the log this hub has accepted, or is saved. */
  long accepted() {
    return Math.max(accepted, log.saved());
  }

  boolean holdsUnsaved() {
    return accepted > log.saved();
  }

  void answered(long size, long nowMillis) {
    window.answered(size, nowMillis);
    accepted = Math.max(accepted, size);
  }

  /** When a heartbeat left that nothing has followed. An idle unit has no other sign of a cut. */
  long unheardSinceMillis() {
    return unheardSinceMillis;
  }

  void heard() {
    unheardSinceMillis = NEVER;
  }

  void moved(UnitEvent.Moved totals, long nowMillis) {
    window.moved(totals.sentBytes() - movedOutBytes, nowMillis);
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

  /** Starts sending after {@code held}, which the hub says that it has. */
  void begin(Peaks held, Moment now) {
    sent = held.size();
    askedSinceMillis = now.millis();
    if (sent > log.saved()) {
      window.sent(sent, 0, now.millis());
      sendHead(held, true, now);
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
        fillFrom < fillTo || window.isFilling() || (unreserved != null && unreserved.isFill);
    if (!underWay) {
      fillAtMillis = nowMillis + fillWaitMillis;
    }
    fillFrom = log.keptFrom(Math.max(fill.from(), underWay ? fillFrom : 0));
    fillTo = Math.min(fill.to(), log.queued().size());
  }

  /** Records behind others that wait to be sent are in no hurry at all. */
  long syncSlackMillis(long nowMillis) {
    return sent < log.queued().size()
        ? window.batchMillis() - Batching.UNIT_MILLIS
        : Math.max(0, gatherSinceMillis + window.batchMillis() - Batching.UNIT_MILLIS - nowMillis);
  }

  /**
   * Sends whatever is due, and returns when to call again.
   *
   * @param onTrial whether the hub is to get one small batch, and no more
   */
  long pump(boolean onTrial, Moment now) {
    long nextMillis = Math.min(sendBatches(onTrial, now), sendFill(now));
    return Math.min(nextMillis, sendHeartbeat(now));
  }

  /** The same with no fills, for a hub that the unit has left. */
  long pumpNewRecords(Moment now) {
    return Math.min(sendBatches(false, now), sendHeartbeat(now));
  }

  void sendHead(Peaks at, boolean wantsReceipts, Moment now) {
    send(new Append(signer.head(at, now), wantsReceipts));
    headAtMillis = now.millis();
    runEnd = -1;
  }

  void send(Message message) {
    effects.accept(new UnitEffect.Send(link, message));
  }

  private long sendBatches(boolean onTrial, Moment now) {
    sent = Math.max(sent, log.saved());
    long queued = log.queued().size();
    while (sent < queued && maySend() && (!onTrial || window.isUnused())) {
      long dueMillis =
          queued - sent >= UnitNode.AMPLE_RECORDS
              ? readAtMillis
              : Math.max(readAtMillis, gatherSinceMillis + gatherMillis(queued - sent));
      if (now.millis() < dueMillis) {
        return dueMillis;
      }
      Stretch stretch = log.read(sent, queued, onTrial ? TRIAL_BYTES : window.batchBytes());
      if (stretch == null) {
        readAtMillis = now.millis() + UNREADABLE_RETRY_MILLIS;
        return readAtMillis;
      }
      offer(new Batch(stretch, false), now);
    }
    return NEVER;
  }

  private long gatherMillis(long records) {
    long millis = window.gatherMillis();
    return millis == Batching.UNIT_MILLIS && records * recordBytes >= EARLY_BYTES
        ? EARLY_MILLIS
        : millis;
  }

  private boolean maySend() {
    return unreserved == null && window.hasRoom();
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
    return batch.isFill ? 0 : log.queued().size() - batch.stretch.after().size();
  }

  private void sendBatch(Batch batch, Moment now) {
    Run run =
        signer.run(batch.stretch, !batch.isFill && runEnd == batch.stretch.before().size(), now);
    Append append = new Append(run, !batch.isFill, behind(batch));
    send(append);
    window.spend(append);
    // The hub's answer to this batch will be due in place of the heartbeat's.
    unheardSinceMillis = NEVER;
    if (batch.isFill) {
      runEnd = -1;
      window.sentFill(run.end(), run.byteSize(), now.millis());
      return;
    }
    runEnd = run.end();
    recordBytes =
        run.records().stream().mapToInt(FieldRecord::encodedSize).sum() / run.records().size();
    sent = Math.max(sent, runEnd);
    window.sent(runEnd, run.byteSize(), now.millis());
    headAtMillis = now.millis();
    askedSinceMillis = now.millis();
    // A full batch is followed at once. Otherwise records that come soon share a signature.
    gatherSinceMillis = append.behind() > 0 ? -NEVER : now.millis();
  }

  /** Fills take the room that new records leave. */
  private long sendFill(Moment now) {
    while (fillFrom < fillTo && maySend()) {
      if (now.millis() < fillAtMillis) {
        return fillAtMillis;
      }
      Stretch stretch = log.read(fillFrom, fillTo, window.batchBytes());
      fillFrom = stretch == null ? fillTo : log.keptFrom(stretch.after().size());
      if (stretch != null) {
        offer(new Batch(stretch, true), now);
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
    if (sent < queued.size() || window.answerDueMillis() != NEVER) {
      return NEVER;
    }
    boolean unsaved = log.saved() < sent;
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
