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
import muster.proof.log.Run;
import muster.proof.roster.HubInfo;
import muster.proof.tree.Peaks;
import muster.protocol.Moment;
import muster.protocol.unit.UnitLog.Stretch;
import muster.protocol.wire.HubMessage.Fill;
import muster.protocol.wire.Message;
import muster.protocol.wire.UnitMessage.Append;
import muster.protocol.wire.UnitMessage.Doubt;
import muster.protocol.wire.UnitMessage.Flushing;

/** What a unit sends on one link, and when: batches, fills, heartbeats and pings. */
final class Session {
  private static final long LINGER_MILLIS = 20;
  private static final long MAX_LINGER_MILLIS = 300;

  /** Syncs and lost packets delay answers by about this much on average, with no hub to blame. */
  private static final long USUAL_DELAY_MILLIS = 20;

  private static final long PING_AFTER_MILLIS = 10;

  /** A link this short loses too little for pings to be worth the hub's time. */
  private static final long NEAR_MILLIS = 25;

  private static final long HEARTBEAT_MILLIS = 30_000;
  private static final long ASK_AGAIN_MILLIS = 3_000;
  private static final long UNREADABLE_RETRY_MILLIS = 1_000;
  private static final int MAX_STANDINGS = 1024;

  /** Loss notices and damaged logs in all of those together: at most about 25 MB. */
  private static final int MAX_LISTED = 1 << 17;

  final long link;
  final HubInfo hub;
  final long dialledAtMillis;
  final long savedWhenDialled;
  final SendWindow window;

  /** When the hub last said that it is not keeping up. */
  long crowdedAtMillis = -NEVER;

  private final Backlog backlog;
  private final UnitLog log;
  private final Signer signer;
  private final Consumer<UnitEffect> effects;
  private final SequencedMap<Hash, Standing> standings = new LinkedHashMap<>();
  private final Set<Integer> doubted = new HashSet<>();

  /** The hub holds, or has been sent, the log up to here. */
  private long sent;

  /** Where the link's last run ended, or -1 if the next must say what comes before it. */
  private long runEnd = -1;

  private long batchAtMillis = -NEVER;
  private long gatherSinceMillis = -NEVER;
  private long headAtMillis = -NEVER;
  private long pingAtMillis = NEVER;
  private long fillAtMillis = -NEVER;
  private long unheardSinceMillis = NEVER;
  private long fillFrom;
  private long fillTo;

  Session(
      long link,
      HubInfo hub,
      long nowMillis,
      SendWindow window,
      Backlog backlog,
      UnitLog log,
      Signer signer,
      Consumer<UnitEffect> effects) {
    this.link = link;
    this.hub = hub;
    this.dialledAtMillis = nowMillis;
    this.savedWhenDialled = log.saved();
    this.window = window;
    this.backlog = backlog;
    this.log = log;
    this.signer = signer;
    this.effects = effects;
  }

  long sent() {
    return sent;
  }

  /** When a heartbeat left that nothing has followed. An idle unit has no other sign of a cut. */
  long unheardSinceMillis() {
    return unheardSinceMillis;
  }

  void heard() {
    unheardSinceMillis = NEVER;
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
    while (standings.values().stream().mapToLong(Session::listed).sum() > MAX_LISTED) {
      standings.remove(
          Collections.max(standings.values(), Comparator.comparingInt(Session::listed)).hash());
    }
  }

  private static int listed(Standing standing) {
    return standing.notices().size() + standing.damaged().size();
  }

  /** Starts sending after {@code held}, which the hub says that it has. */
  void begin(Peaks held, Moment now) {
    sent = held.size();
    if (sent > log.saved()) {
      window.sent(sent, 0, now.millis());
      sendHead(held, true, now);
    }
  }

  void startBacklog(Moment now) {
    if (backlog.connected(log.queued().size() - Math.max(sent, log.saved()), now.millis())) {
      send(new Flushing(), now);
    }
  }

  /** Names the hubs whose receipts were bad, each only once, and says whether any was new. */
  boolean doubt(List<Integer> hubs, Moment now) {
    int before = doubted.size();
    for (int doubtful : hubs) {
      if (doubted.add(doubtful)) {
        send(new Doubt(doubtful), now);
      }
    }
    return doubted.size() > before;
  }

  /** A hub asks again while a fill is under way, which must not send it back to its start. */
  void fill(Fill fill) {
    fillFrom = Math.max(fill.from(), fillFrom < fillTo ? fillFrom : log.keptFrom());
    fillTo = Math.min(fill.to(), log.queued().size());
  }

  /** Records behind others that wait to be sent are in no hurry at all. */
  long syncSlackMillis(long nowMillis) {
    return sent < log.queued().size()
        ? window.gather.millis()
        : Math.max(0, gatherUntilMillis() - nowMillis);
  }

  /** Sends whatever is due, and returns when to call again. */
  long pump(Moment now) {
    sent = Math.max(sent, log.saved());
    backlog.note(log.queued().size(), sent, now.millis());
    long nextMillis = Math.min(sendBatches(now), sendFill(now));
    backlog.note(log.queued().size(), sent, now.millis());
    nextMillis = Math.min(nextMillis, sendHeartbeat(now));
    if (now.millis() >= pingAtMillis) {
      effects.accept(new UnitEffect.Send(link, new Message.Ping()));
      pingAtMillis = NEVER;
    }
    return Math.min(nextMillis, pingAtMillis);
  }

  void sendHead(Peaks at, boolean wantsReceipts, Moment now) {
    send(new Append(signer.head(at, now), wantsReceipts), now);
    headAtMillis = now.millis();
    runEnd = -1;
  }

  /** A TCP sender learns of a lost packet from the ones after it, so a ping follows the last. */
  void send(Message message, Moment now) {
    effects.accept(new UnitEffect.Send(link, message));
    pingAtMillis =
        window.roundTripMillis() < NEAR_MILLIS ? NEVER : now.millis() + PING_AFTER_MILLIS;
  }

  private long sendBatches(Moment now) {
    long queued = log.queued().size();
    while (sent < queued && window.hasRoom()) {
      long dueMillis =
          queued - sent >= UnitNode.AMPLE_RECORDS
              ? batchAtMillis
              : Math.max(batchAtMillis, gatherUntilMillis());
      if (now.millis() < dueMillis) {
        return dueMillis;
      }
      long to = Math.min(queued, sent + backlog.allowedRecords(now.millis()));
      if (to == sent) {
        return backlog.turnAtMillis();
      }
      Stretch stretch = log.read(sent, to, backlog.allowedBytes(window.batchBytes(), now.millis()));
      if (stretch == null) {
        batchAtMillis = now.millis() + UNREADABLE_RETRY_MILLIS;
        return batchAtMillis;
      }
      Run run = signer.run(stretch, runEnd == sent, now);
      send(new Append(run, true), now);
      sent = run.end();
      runEnd = sent;
      window.sent(sent, run.byteSize(), now.millis());
      headAtMillis = now.millis();
      if (backlog.sent(run.records().size(), run.byteSize(), now.millis()) && sent < queued) {
        send(new Flushing(), now);
      }
      // A full batch is followed at once. Otherwise records that come soon share a signature.
      batchAtMillis = now.millis() + (sent < to ? 0 : lingerMillis());
      gatherSinceMillis = sent < to ? -NEVER : now.millis();
    }
    return NEVER;
  }

  private long gatherUntilMillis() {
    return gatherSinceMillis + window.gather.millis();
  }

  /**
   * A hub's work goes by batches more than by records, so a hub that is slow gets fewer. On a long
   * link a lost packet delays answers by a round trip or two, and waiting would only add to that.
   */
  private long lingerMillis() {
    long usualMillis = Math.max(USUAL_DELAY_MILLIS, 3 * window.roundTripMillis());
    return Math.clamp(2 * (window.delayMillis() - usualMillis), LINGER_MILLIS, MAX_LINGER_MILLIS);
  }

  /** Fills get no answer, so they are paced to a quarter of the window for each round trip. */
  private long sendFill(Moment now) {
    if (fillFrom < fillTo && now.millis() >= fillAtMillis) {
      Stretch stretch = log.read(fillFrom, fillTo, window.batchBytes());
      if (stretch != null) {
        send(new Append(signer.run(stretch, false, now), false), now);
        runEnd = -1;
      }
      fillFrom = stretch == null ? fillTo : stretch.after().size();
      fillAtMillis = now.millis() + Math.max(LINGER_MILLIS, window.roundTripMillis());
    }
    return fillFrom < fillTo ? fillAtMillis : NEVER;
  }

  /** Receipts can stop counting, after a roster change or a lost disk, so it asks for them anew. */
  private long sendHeartbeat(Moment now) {
    Peaks queued = log.queued();
    if (sent < queued.size() || window.answerDueMillis() != NEVER) {
      return NEVER;
    }
    boolean unsaved = log.saved() < sent;
    long periodMillis = unsaved ? ASK_AGAIN_MILLIS : HEARTBEAT_MILLIS;
    if (now.millis() >= headAtMillis + periodMillis) {
      sendHead(queued, unsaved, now);
      unheardSinceMillis = Math.min(unheardSinceMillis, now.millis());
    }
    return headAtMillis + periodMillis;
  }
}
