package muster.protocol.save;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import muster.proof.crypto.Hash;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.node.Effect.Broadcast;
import muster.protocol.node.Turn;
import muster.protocol.wire.PeerMessage;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.Wire;
import muster.transport.circuit.Packet;
import muster.transport.flow.HubLoad;
import muster.transport.rate.RateMeter;

/**
 * Chooses the peers that sign for this hub's bundles, and get them first. They are the quickest,
 * with some to spare for losses. The rest are excused, and sign only when receipts are asked for
 * again. A poor choice costs time and nothing else.
 */
public final class SignerChoice {
  private static final long REVIEW_EVERY_MILLIS = 100;

  /** In a quieter cluster, telling the peers would cost about as much as their receipts. */
  private static final double LEAST_RECORDS_PER_SECOND = 3_000;

  /** For the signers that are in a pause of their collector or their disk. */
  private static final double SPARE_SHARE = 0.2;

  private static final int SPARE_HUBS = 3;

  /** Peers that are this close count as equal, so that noise does not change the choice. */
  private static final double EQUAL_MILLIS = 10;

  /** A peer counts as later by the time in which its spare uplink would send this much. */
  private static final double ROOM_BYTES = 48 << 10;

  private static final double MAX_ROOM_MILLIS = 200;

  /** For each review. */
  private static final double DELAY_GAIN = 0.25;

  /** Beyond two round trips and the usual queues, this allows for a commit and for a pause. */
  private static final long OVERDUE_MILLIS = 60;

  private static final class Candidate {
    final Peer peer;

    /** Decides among equals. Each hub draws its own, so all share the work. */
    final long lot;

    double delayMillis = Double.NaN;
    boolean signs = true;
    boolean failing;

    /** The newest bundle that it has signed for, or need not. */
    long settledCounter;

    long toldAtMillis = Long.MIN_VALUE / 2;

    Candidate(Peer peer, long lot) {
      this.peer = peer;
      this.lot = lot;
    }
  }

  private record Sent(long counter, long atMillis) {}

  private final Peers peers;
  private final LinkMonitor monitor;
  private final Turn turn;
  private final RateMeter bytes;
  private final Map<Integer, Candidate> candidates = new HashMap<>();
  private final Deque<Sent> recent = new ArrayDeque<>();

  /** By counter, from {@link #overdueCounter} on. */
  private final NavigableMap<Long, Hash> manifests = new TreeMap<>();

  private List<Integer> reviewed = List.of();
  private List<Integer> order = List.of();
  private int signers;
  private long reviewAtMillis = Long.MIN_VALUE;
  private long lastCounter;
  private long overdueCounter;

  public SignerChoice(Peers peers, LinkMonitor monitor, Turn turn) {
    this.peers = peers;
    this.monitor = monitor;
    this.turn = turn;
    this.bytes = new RateMeter(1_000, turn.millis());
  }

  /**
   * Takes a receipt that came by the link of a hub whose receipts count. Only one for the whole of
   * a bundle shows that its signer keeps up. Signatures are seldom checked here, so a suspect's
   * shows nothing.
   */
  public void signed(PeerMessage.BundleReceipt message) {
    int hub = message.receipt().hub();
    Candidate signer = candidates.get(hub);
    if (signer != null
        && message.manifest().equals(manifests.get(message.counter()))
        && message.receipt().except().isEmpty()
        && signer.peer.suspicion(turn.millis()) == null) {
      signer.settledCounter = Math.max(signer.settledCounter, message.counter());
    }
  }

  /**
   * Puts the peers that are about to get a bundle in order, the best signers first, and tells those
   * whose part has changed.
   *
   * @param needed how many peers' receipts save a record
   */
  Broadcast address(List<Integer> hubs, Bundle bundle, int needed) {
    if (bundle.counter() == Bundle.UNNUMBERED || bundle.runs().isEmpty()) {
      return new Broadcast(hubs, bundle);
    }
    if (turn.millis() >= reviewAtMillis || !hubs.equals(reviewed)) {
      reviewAtMillis = turn.millis() + REVIEW_EVERY_MILLIS;
      reviewed = hubs;
      review(needed + (int) (SPARE_SHARE * needed) + SPARE_HUBS);
    }
    lastCounter = bundle.counter();
    manifests.put(lastCounter, bundle.manifest().root());
    recent.add(new Sent(lastCounter, turn.millis()));
    bundle.runs().forEach(run -> bytes.add(run.byteSize(), turn.millis()));
    return new Broadcast(order, bundle.asks().isEmpty() ? signers : order.size(), bundle);
  }

  private void review(int enough) {
    long patienceMillis = 2 * monitor.roundTripMillis() + monitor.queueMillis() + OVERDUE_MILLIS;
    while (!recent.isEmpty() && turn.millis() - recent.getFirst().atMillis() > patienceMillis) {
      overdueCounter = recent.removeFirst().counter();
    }
    manifests.headMap(overdueCounter).clear();
    List<Candidate> ranked = new ArrayList<>(reviewed.stream().map(this::measure).toList());
    ranked.sort(byDelayBeyond(0));
    double usualMillis = ranked.get(Math.min(enough, ranked.size()) / 2).delayMillis;
    ranked.sort(byDelayBeyond(usualMillis + EQUAL_MILLIS));
    order = ranked.stream().map(each -> each.peer.hub()).toList();
    boolean busy = monitor.batching().recordsPerSecond() >= LEAST_RECORDS_PER_SECOND;
    double wanted = busy ? enough / unhinderedShare() : ranked.size();
    signers = (int) Math.min(wanted, ranked.size());
    // A peer that is told nothing leaves the signing to roomier hubs, which may be out of reach.
    boolean tells = busy || peers.all().stream().anyMatch(it -> it.reachable() && !it.direct());
    for (int rank = 0; rank < ranked.size(); rank++) {
      Candidate each = ranked.get(rank);
      // One that is failing stays asked, so that it can show when it has mended.
      boolean signs = rank + 1 <= wanted || each.failing;
      if (signs != each.signs
          || (tells && turn.millis() - each.toldAtMillis >= PeerMessage.Signing.HOLDS_MILLIS / 3)) {
        each.signs = signs;
        each.toldAtMillis = turn.millis();
        peers.send(each.peer, new PeerMessage.Signing(signs));
      }
    }
  }

  private Candidate measure(int hub) {
    Candidate each =
        candidates.computeIfAbsent(
            hub,
            _ ->
                new Candidate(
                    Objects.requireNonNull(peers.get(hub)),
                    new SplittableRandom((long) peers.self() * Wire.MAX_HUBS + hub).nextLong()));
    each.settledCounter = each.signs ? each.settledCounter : lastCounter;
    HubLoad load = monitor.loadOf(each.peer);

    each.failing = load == null || each.settledCounter < overdueCounter;
    if (load != null && each.peer.roundTripMillis() >= 0) {
      double millis =
          Math.min(MAX_ROOM_MILLIS, 1000 * ROOM_BYTES / load.roomBytesPerSecond())
              + (double)
                  (each.peer.roundTripMillis()
                      + monitor.waitMillis(each.peer)
                      + 2L * load.lagMillis());
      each.delayMillis =
          Double.isNaN(each.delayMillis)
              ? millis
              : each.delayMillis + DELAY_GAIN * (millis - each.delayMillis);
    }
    return each;
  }

  private static Comparator<Candidate> byDelayBeyond(double millis) {
    return Comparator.<Candidate, Boolean>comparing(each -> each.failing)
        .thenComparingDouble(each -> Math.max(millis, each.delayMillis))
        .thenComparingLong(each -> each.lot);
  }

  /** The chance that a peer has lost none of this hub's packets in the last round trip. */
  private double unhinderedShare() {
    double packets =
        bytes.perSecond(turn.millis()) / Packet.USUAL_BYTES * monitor.roundTripMillis() / 1000;
    return StrictMath.exp(-packets * monitor.links().lossShare());
  }
}
