package muster.protocol.save;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import muster.proof.log.Entry;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.node.Turn;
import muster.protocol.save.Pushes.Push;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.transport.flow.Batching;
import org.jspecify.annotations.Nullable;

/** Gathers what units have sent into bundles. At low rates each run leaves at once. */
public final class Bundler {

  private static final int MAX_ENTRIES = Bundle.MAX_ENTRIES;

  /** Heartbeats are in no hurry, and ride with the next bundle or wait this long. */
  private static final long HEARTBEAT_MILLIS = 5_000;

  /** Of the time from one bundle to the next. */
  private static final double NEARLY_DUE = 0.7;

  private final Peers peers;
  private final Fanout fanout;
  private final LinkMonitor monitor;
  private final ReceiptGatherer gatherer;
  private final ReceiptSigner signer;
  private final Turn turn;
  private final Pushes pushes = new Pushes();
  private final Map<UnitSession, Entry> asks = new LinkedHashMap<>();
  private final Map<UnitSession, Entry> olderAsks = new HashMap<>();
  private final Map<Long, Head> heartbeats = new LinkedHashMap<>();
  private long counter;
  private Batching batching;
  private long sentAtMillis = Long.MIN_VALUE / 2;
  private long spacingMillis;

  private long heartbeatsAtMillis;

  /** Counters start at random, so that a receipt for an earlier run's bundle finds nothing. */
  public Bundler(
      Peers peers,
      Fanout fanout,
      LinkMonitor monitor,
      ReceiptGatherer gatherer,
      ReceiptSigner signer,
      RandomGenerator random,
      Turn turn) {
    this.peers = peers;
    this.fanout = fanout;
    this.monitor = monitor;
    this.gatherer = gatherer;
    this.signer = signer;
    this.turn = turn;
    this.counter = random.nextLong(1L << 34);
    this.batching = monitor.batching();
    this.heartbeatsAtMillis = turn.millis();
  }

  int self() {
    return peers.self();
  }

  boolean reachesNobody() {
    return peers.all().stream().noneMatch(Peer::reachable);
  }

  void push(UnitSession session, Run run) {
    pushes.add(new Push(session, run));
  }

  void ask(UnitSession session, Entry entry) {
    asks.put(session, entry);
  }

  /**
   * Asks again for a session's newest entry, and for the first that was overdue until that is
   * saved. Hubs that lag behind a steady writer never hold its newest.
   *
   * @param arrived what the peers have of the log, which is asked for until they have that first
   */
  void askAgain(UnitSession session, Entry newest, @Nullable Entry arrived) {
    Entry first = session.overdue;
    if (first == null || first.size() <= session.savedSize || first.size() >= newest.size()) {
      boolean same = newest.equals(first) && newest.size() > session.savedSize;
      session.overdueAtMillis = same ? session.overdueAtMillis : turn.millis();
      session.overdue = newest;
    } else {
      olderAsks.put(session, first);
    }
    long wanted = olderAsks.getOrDefault(session, newest).size();
    if (arrived != null && session.savedSize < arrived.size() && arrived.size() < wanted) {
      olderAsks.put(session, arrived);
    }
    ask(session, newest);
  }

  void heartbeat(Head head) {
    heartbeats.put(head.unit(), head);
  }

  long queuedBytes() {
    return pushes.bytes();
  }

  public long dueAtMillis() {
    if (!pushes.isEmpty() || !asks.isEmpty()) {
      return nextAtMillis();
    }
    return heartbeats.isEmpty() ? Long.MAX_VALUE : Math.max(nextAtMillis(), heartbeatsAtMillis);
  }

  private long nextAtMillis() {
    return sentAtMillis + Math.max(spacingMillis, batching.bundleMillis(pushes.bytes()));
  }

  /** Receipts are leaving for many peers. A bundle that is nearly due shares their packets. */
  public void joinReceipts() {
    if (!pushes.isEmpty()
        && turn.millis() - sentAtMillis >= NEARLY_DUE * (nextAtMillis() - sentAtMillis)) {
      flush();
    }
  }

  /** Sends one bundle. */
  public void flush() {
    batching = monitor.batching();
    List<Push> taken = pushes.take(batching.bundleBytes(monitor.links().lossShare()), MAX_ENTRIES);

    List<UnitSession> sessions = new ArrayList<>();
    List<Run> runs = new ArrayList<>();
    for (Push push : taken) {
      sessions.add(push.session());
      runs.add(push.run());
    }
    List<Entry> asked = new ArrayList<>();
    for (var each = asks.entrySet().iterator();
        each.hasNext() && sessions.size() + 1 < MAX_ENTRIES; ) {
      Map.Entry<UnitSession, Entry> ask = each.next();
      Entry older = olderAsks.remove(ask.getKey());
      if (older != null) {
        sessions.add(ask.getKey());
        asked.add(older);
      }
      sessions.add(ask.getKey());
      asked.add(ask.getValue());
      each.remove();
    }
    List<Head> heads = heartbeats.values().stream().limit(MAX_ENTRIES).toList();
    heads.forEach(head -> heartbeats.remove(head.unit()));
    heartbeatsAtMillis = turn.millis() + (heartbeats.isEmpty() ? HEARTBEAT_MILLIS : 0);
    Bundle bundle = new Bundle(self(), ++counter, runs, asked, heads);
    fanout.send(bundle, false);
    // What did not fit follows with no wait.
    sentAtMillis = pushes.isEmpty() ? turn.millis() : Long.MIN_VALUE / 2;
    spacingMillis = fanout.spacingMillis();
    if (!sessions.isEmpty()) {
      gatherer.expect(bundle, sessions);
      signer.consider(bundle, null);
    }
  }
}
