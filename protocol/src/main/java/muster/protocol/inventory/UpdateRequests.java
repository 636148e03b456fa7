package muster.protocol.inventory;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.node.Turn;
import muster.protocol.wire.PeerMessage;
import muster.transport.rate.TokenBucket;

/**
 * When this hub asks for updates, because a fresh read waits, and when it answers those who ask.
 * Each has a budget. Whoever waits when that allows is served together, so no reader or peer can
 * keep another waiting for longer than one round to all peers costs.
 */
public final class UpdateRequests {
  /**
   * Each answer needs a new inventory, which costs far more than an update of it. A hub that lags
   * leaves half its lag between them, since its answers are late by more than that already.
   */
  private static final long ANSWER_GAP_MILLIS = 8;

  /** How much of either budget can be saved up. */
  private static final long BURST_MILLIS = 100;

  private static final int MAX_UNANSWERED = 8;

  private final Peers peers;
  private final Witnesses witnesses;
  private final LinkMonitor monitor;
  private final ToLongFunction<Peer> freeAtMillis;
  private final Turn turn;
  private final TokenBucket askingMillis;
  private final TokenBucket answeringMillis;

  /** For each peer that has asked, the counter that it wants echoed. */
  private final Map<Peer, Long> waiting = new LinkedHashMap<>();

  /** By hub, how often it has been asked since its last update. */
  private final Map<Integer, Integer> unanswered = new HashMap<>();

  private long askAtMillis = Long.MAX_VALUE;
  private long lastReadAtMillis;
  private long answerAtMillis = Long.MAX_VALUE;
  private long answeredAtMillis = Long.MIN_VALUE / 2;

  /** {@code freeAtMillis} says when the way to a peer has room for its next update. */
  UpdateRequests(
      Peers peers,
      Witnesses witnesses,
      LinkMonitor monitor,
      ToLongFunction<Peer> freeAtMillis,
      Turn turn) {
    this.monitor = monitor;
    this.peers = peers;
    this.witnesses = witnesses;
    this.freeAtMillis = freeAtMillis;
    this.turn = turn;
    this.askingMillis = new TokenBucket(1000, BURST_MILLIS, turn.millis());
    this.answeringMillis = new TokenBucket(1000, BURST_MILLIS, turn.millis());
  }

  /** A packet's clock counts whole milliseconds, so only the next is later than the question. */
  public void readBegun() {
    lastReadAtMillis = turn.millis();
    long waitMillis = Math.max(1, askingMillis.debtMillis(turn.millis()));
    askAtMillis = Math.min(askAtMillis, turn.millis() + waitMillis);
  }

  public void receive(Peer peer, PeerMessage.UpdateWanted wanted) {
    waiting.put(peer, wanted.counter());
    review(peer);
  }

  /** An update has come. The peer's own request may have overtaken it. */
  void heardFrom(Peer peer) {
    unanswered.remove(peer.hub());
    review(peer);
  }

  private void review(Peer peer) {
    if (isOwed(peer)) {
      long paidAtMillis = turn.millis() + answeringMillis.debtMillis(turn.millis());
      long gapMillis = Math.max(ANSWER_GAP_MILLIS, monitor.lateMillis() / 2);
      long soonestMillis = Math.max(paidAtMillis, answeredAtMillis + gapMillis);
      answerAtMillis =
          Math.min(answerAtMillis, Math.max(soonestMillis, freeAtMillis.applyAsLong(peer)));
    }
  }

  long dueAtMillis() {
    return Math.min(askAtMillis, answerAtMillis);
  }

  /** Requests are never dropped on their way, so a peer that has left many open gets no more. */
  boolean asksNow(Peer peer) {
    if (turn.millis() < askAtMillis || !peer.greeted()) {
      return false;
    }
    return witnesses.of(peer.hub()).newest() != null
        && unanswered.getOrDefault(peer.hub(), 0) < MAX_UNANSWERED;
  }

  void asked(Peer peer) {
    unanswered.merge(peer.hub(), 1, Integer::sum);
  }

  boolean answersNow(Peer peer) {
    return turn.millis() >= answerAtMillis && isOwed(peer);
  }

  /** An update has left for this peer, whether or not for its asking. */
  void updated(Peer peer) {
    if (isOwed(peer)) {
      waiting.remove(peer);
    }
  }

  /** An inventory has been made. The requests and answers that went with it took these shares. */
  void made(double askedMillis, double answeredMillis) {
    if (turn.millis() >= askAtMillis) {
      askingMillis.spend(Math.max((double) ANSWER_GAP_MILLIS, askedMillis), turn.millis());
      askAtMillis = Long.MAX_VALUE;
      if (lastReadAtMillis == turn.millis()) {
        readBegun();
      }
    }
    if (turn.millis() >= answerAtMillis) {
      answeringMillis.spend(answeredMillis, turn.millis());
      answeredAtMillis = turn.millis();
    }
    answerAtMillis = Long.MAX_VALUE;
    waiting.keySet().removeIf(peer -> peers.get(peer.hub()) == null);
    waiting.keySet().forEach(this::review);
  }

  private boolean isOwed(Peer peer) {
    Long counter = waiting.get(peer);
    return counter != null && peer.greeted() && witnesses.of(peer.hub()).lastCounter() >= counter;
  }
}
