package muster.protocol.save;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.random.RandomGenerator;
import muster.proof.log.Entry;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.node.Turn;
import muster.protocol.save.LogSender.Push;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.transport.flow.Batching;

/** Sends what the {@link LogSender} has ready, in bundles. At low rates each run leaves at once. */
public final class Bundler {

  private static final int MAX_ENTRIES = Bundle.MAX_ENTRIES;

  /** Heartbeats are in no hurry, and ride with the next bundle or wait this long. */
  private static final long HEARTBEAT_MILLIS = 5_000;

  /** Of the time from one bundle to the next. */
  private static final double NEARLY_DUE = 0.7;

  /** A larger bundle is worth its manifest and receipts on any link, and does not wait for more. */
  private static final int SMALL_BYTES = 4 << 10;

  private record Ask(UnitSession session, Entry entry) {}

  private final Peers peers;
  private final LogSender logs;
  private final Fanout fanout;
  private final LinkMonitor monitor;
  private final ReceiptGatherer gatherer;
  private final ReceiptSigner signer;
  private final Turn turn;
  private final SequencedSet<Ask> asks = new LinkedHashSet<>();
  private final Map<Long, Head> heartbeats = new LinkedHashMap<>();
  private long counter;
  private Batching batching;
  private long sentAtMillis = Long.MIN_VALUE / 2;
  private long spacingMillis;

  private long heartbeatsAtMillis;

  /** Counters start at random, so that a receipt for an earlier run's bundle finds nothing. */
  public Bundler(
      Peers peers,
      LogSender logs,
      Fanout fanout,
      LinkMonitor monitor,
      ReceiptGatherer gatherer,
      ReceiptSigner signer,
      RandomGenerator random,
      Turn turn) {
    this.peers = peers;
    this.logs = logs;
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

  void ask(UnitSession session, Entry entry) {
    asks.add(new Ask(session, entry));
  }

  void heartbeat(Head head) {
    heartbeats.put(head.unit(), head);
  }

  public long dueAtMillis() {
    long atMillis =
        Math.min(logs.readyAtMillis(), heartbeats.isEmpty() ? Long.MAX_VALUE : heartbeatsAtMillis);
    atMillis = asks.isEmpty() ? atMillis : Long.MIN_VALUE;
    return atMillis == Long.MAX_VALUE ? atMillis : Math.max(atMillis, nextAtMillis());
  }

  private long nextAtMillis() {
    long bytes = logs.readyBytes();
    return sentAtMillis
        + Math.max(bytes < SMALL_BYTES ? spacingMillis : 0, batching.bundleMillis(bytes));
  }

  /** Receipts are leaving for many peers. A bundle that is nearly due shares their packets. */
  public void joinReceipts() {
    if (logs.isReady()
        && turn.millis() - sentAtMillis >= NEARLY_DUE * (nextAtMillis() - sentAtMillis)) {
      flush();
    }
  }

  /** Sends one bundle, and before it any runs that no head ends or that nobody waits for. */
  public void flush() {
    batching = monitor.batching();
    List<UnitSession> sessions = new ArrayList<>();
    List<Run> runs = new ArrayList<>();
    List<Run> unnumbered = new ArrayList<>(0);
    boolean awaited = false;
    for (Push push : logs.take(batching.bundleBytes(monitor.links().lossShare()), MAX_ENTRIES)) {
      UnitSession waiter = push.waiter();
      awaited |= waiter != null;
      boolean signable = waiter != null && push.run().end() == push.run().head().size();
      (signable ? runs : unnumbered).add(push.run());
      if (signable) {
        sessions.add(waiter);
      } else if (waiter != null) {
        ask(waiter, push.end());
      }
    }
    if (!unnumbered.isEmpty()) {
      fanout.send(new Bundle(self(), Bundle.UNNUMBERED, unnumbered, List.of(), List.of()), awaited);
    }
    List<Entry> asked = new ArrayList<>();
    while (!asks.isEmpty() && sessions.size() < MAX_ENTRIES) {
      Ask ask = asks.removeFirst();
      sessions.add(ask.session);
      asked.add(ask.entry);
    }
    if (!sessions.isEmpty() || !heartbeats.isEmpty()) {
      send(runs, asked, sessions);
    } else if (unnumbered.isEmpty()) {
      return;
    }
    // What did not fit follows with no wait.
    sentAtMillis = logs.isReady() ? Long.MIN_VALUE / 2 : turn.millis();
    spacingMillis = fanout.spacingMillis();
  }

  private void send(List<Run> runs, List<Entry> asked, List<UnitSession> sessions) {
    List<Head> heads = heartbeats.values().stream().limit(MAX_ENTRIES).toList();
    heads.forEach(head -> heartbeats.remove(head.unit()));
    heartbeatsAtMillis = turn.millis() + (heartbeats.isEmpty() ? HEARTBEAT_MILLIS : 0);
    Bundle bundle = new Bundle(self(), ++counter, runs, asked, heads);
    fanout.send(bundle);
    if (!sessions.isEmpty()) {
      gatherer.expect(bundle, sessions);
      signer.consider(bundle, null);
    }
  }
}
