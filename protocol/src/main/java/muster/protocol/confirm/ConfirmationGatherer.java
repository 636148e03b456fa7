package muster.protocol.confirm;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import muster.proof.crypto.Hash;
import muster.proof.file.Confirmation;
import muster.proof.log.Sizes;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.node.Effect;
import muster.protocol.node.Gathered;
import muster.protocol.node.Turn;
import muster.protocol.node.Wanted;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.WitnessLog;
import muster.protocol.wire.ConfirmMessage.Confirm;
import muster.protocol.wire.ConfirmMessage.Confirmed;
import muster.protocol.wire.ConfirmMessage.Unconfirmed;

/**
 * Asks other hubs to confirm this hub's answers. It starts with twice as many as it needs, so that
 * the liars among them cost nothing, and asks twice as many more each time that they are late.
 */
public final class ConfirmationGatherer {
  /** What a peer may take beyond two round trips before others are asked. */
  private static final long WORK_MILLIS = 60;

  /** Any message may be lost, and a peer drops a request unless it is asked again. */
  private static final long AGAIN_MILLIS = 1_000;

  /** The same for a long request, which may have megabytes. */
  private static final long LONG_AGAIN_MILLIS = 4_000;

  /** For a long request, so many queries give the first peers a millisecond more. */
  private static final long QUERIES_IN_A_MILLI = 2;

  /** For so long, a hub that let a request down is asked last. */
  private static final long PASSED_OVER_MILLIS = 30_000;

  /** Lacking this many records of the frontier ranks as a millisecond more of distance. */
  private static final long RECORDS_IN_A_MILLI = 20;

  private final Peers peers;
  private final Supplier<List<WitnessLog>> witnesses;
  private final RandomGenerator random;
  private final Turn turn;
  private final Map<Long, Round> rounds = new LinkedHashMap<>();
  private final Map<Integer, Long> failedAtMillis = new HashMap<>();
  private final RequestPace longPace;

  /** Its own, so that no decision waits for the copies of a mirror's request. */
  private final RequestPace shortPace;

  /** {@code witnesses} gives each hub's recent inventories, by id. */
  public ConfirmationGatherer(
      Peers peers,
      Supplier<List<WitnessLog>> witnesses,
      DoubleSupplier uplinkBytesPerSecond,
      RandomGenerator random,
      Turn turn) {
    this.longPace = new RequestPace(uplinkBytesPerSecond);
    this.shortPace = new RequestPace(uplinkBytesPerSecond);
    this.peers = peers;
    this.witnesses = witnesses;
    this.random = random;
    this.turn = turn;
  }

  /** {@link Effect.ConfirmationsGathered} follows, by the end of the wait at the latest. */
  public void seek(long ticket, Wanted wanted) {
    Round round = new Round(ticket, random.nextLong(), wanted);
    rounds.put(round.request.id(), round);
    if (peers.all().stream().filter(peer -> round.canConfirm(peer.hub())).count()
        < wanted.needed()) {
      round.finish();
    } else {
      round.widen();
    }
  }

  public void giveUp(long ticket) {
    List.copyOf(rounds.values()).stream()
        .filter(round -> round.ticket == ticket)
        .forEach(Round::finish);
  }

  /** A relay may have forged it, so only a signature is held against anyone. */
  public void receive(Peer peer, Confirmed reply) {
    Round round = rounds.get(reply.id());
    if (round != null
        && reply.confirmation().hub() == peer.hub()
        && round.awaits(peer.hub())
        && reply.confirmation().holds(round.wanted.roster(), reply.digest())) {
      round.signed(reply);
    }
  }

  public void receive(Peer peer, Unconfirmed reply) {
    Round round = rounds.get(reply.id());
    if (round == null || !round.awaits(peer.hub())) {
      return;
    }
    if (reply.spellAll() && round.toldInFull.add(peer.hub())) {
      round.send(peer);
      return;
    }
    round.working.remove(peer.hub());
    if (round.declined.add(peer.hub())) {
      round.replace(peer.hub());
    }
  }

  public long dueAtMillis() {
    long due = Long.MAX_VALUE;
    for (Round round : rounds.values()) {
      due = Math.min(due, Math.min(round.widenAtMillis, round.againAtMillis));
      due = Math.min(due, round.endMillis);
    }
    return due;
  }

  public void tick() {
    for (Round round : List.copyOf(rounds.values())) {
      if (turn.millis() >= round.endMillis) {
        round.finish();
      } else if (turn.millis() >= round.widenAtMillis) {
        round.widen();
      } else if (turn.millis() >= round.againAtMillis) {
        round.askAgain();
      }
    }
  }

  /** One request. */
  private final class Round {
    final long ticket;
    final Wanted wanted;
    final Hash digest;
    final Confirm request;
    final Sizes sizes;
    final long lastMillis;
    final Set<Integer> asked = new TreeSet<>();
    final Set<Integer> declined = new HashSet<>();

    /** Those that have not declined since they were last asked. */
    final Set<Integer> working = new HashSet<>();

    final Set<Integer> toldInFull = new HashSet<>();
    final Set<Integer> differing = new TreeSet<>();
    final Map<Integer, Confirmation> agreeing = new TreeMap<>();
    long widenAtMillis;
    long againAtMillis;
    long endMillis;

    Round(long ticket, long id, Wanted wanted) {
      this.ticket = ticket;
      this.wanted = wanted;
      this.digest = wanted.digest();
      this.request =
          Confirm.bySizes(id, wanted.frontier(), wanted.answers().queries())
              .with(wanted.shortening());
      this.sizes = Sizes.of(request.sizes());
      this.endMillis = turn.millis() + wanted.waitMillis();
      this.lastMillis = turn.millis() + wanted.longestMillis();
      this.againAtMillis = turn.millis() + againMillis();
    }

    boolean awaits(int hub) {
      return asked.contains(hub) && !agreeing.containsKey(hub) && !differing.contains(hub);
    }

    void widen() {
      if (!asked.isEmpty() && isHeldBack()) {
        widenAtMillis = turn.millis() + AGAIN_MILLIS;
        return;
      }
      asked.stream().filter(this::awaits).forEach(hub -> failedAtMillis.put(hub, turn.millis()));
      List<Peer> more = askNext(Math.max(2 * wanted.needed(), 2 * asked.size()));
      long tripMillis = more.stream().mapToLong(Peer::roundTripMillis).max().orElse(0);
      // Each hub that is asked does all the work, so a long request spreads ever more slowly.
      long queriesMillis =
          request.isLong()
              ? (long) request.queryCount()
                  * asked.size()
                  / (2L * wanted.needed() * QUERIES_IN_A_MILLI)
              : 0;
      widenAtMillis =
          turn.millis()
              + (more.isEmpty() ? AGAIN_MILLIS : 2 * tripMillis + WORK_MILLIS + queriesMillis);
    }

    /** A peer that is in reach and has not declined is at work, or will be in its turn. */
    void askAgain() {
      List<Peer> awaited = candidates().filter(peer -> awaits(peer.hub())).toList();
      if (awaited.stream().anyMatch(peer -> working.contains(peer.hub()))) {
        endMillis = Math.min(lastMillis, turn.millis() + wanted.waitMillis());
      }
      if (!isHeldBack()) {
        awaited.forEach(this::send);
      }
      againAtMillis = turn.millis() + againMillis();
    }

    private boolean isHeldBack() {
      return (request.isLarge() || !toldInFull.isEmpty()) && pace().isBusy(turn.millis());
    }

    private RequestPace pace() {
      return request.isLong() ? longPace : shortPace;
    }

    private long againMillis() {
      return request.isLong() ? LONG_AGAIN_MILLIS : AGAIN_MILLIS;
    }

    void replace(int hub) {
      failedAtMillis.put(hub, turn.millis());
      var _ = askNext(1);
    }

    void signed(Confirmed reply) {
      int hub = reply.confirmation().hub();
      if (reply.digest().equals(digest)) {
        agreeing.put(hub, reply.confirmation());
        failedAtMillis.remove(hub);
      } else {
        differing.add(hub);
        replace(hub);
      }
      if (agreeing.size() >= wanted.needed()
          || differing.size() > wanted.roster().quorum().liars()) {
        finish();
      }
    }

    void finish() {
      rounds.remove(request.id());
      if (!differing.isEmpty()) {
        turn.warn(
            "hubs %s signed other answers than this hub at the state root %s, where %s agreed"
                .formatted(differing, request.stateRoot().hex(), agreeing.keySet()));
      }
      boolean enough = agreeing.size() >= wanted.needed();
      turn.emit(
          new Effect.ConfirmationsGathered(
              ticket,
              new Gathered(
                  enough ? List.copyOf(agreeing.values()) : List.of(),
                  List.copyOf(differing),
                  asked.stream().filter(this::awaits).toList())));
    }

    void send(Peer peer) {
      working.add(peer.hub());
      Confirm copy =
          toldInFull.contains(peer.hub())
              ? Confirm.spelledOut(request.id(), wanted.frontier(), wanted.answers().queries())
                  .with(wanted.shortening())
              : request;
      if (copy.isLarge()) {
        pace().sent(copy.bytes(), turn.millis());
      }
      peers.send(peer, copy);
    }

    private List<Peer> askNext(int count) {
      Map<Peer, Long> delays = new LinkedHashMap<>();
      candidates()
          .filter(peer -> !asked.contains(peer.hub()))
          .forEach(peer -> delays.put(peer, likelyMillis(peer)));
      List<Peer> next =
          delays.entrySet().stream()
              .sorted(Map.Entry.comparingByValue())
              .limit(count)
              .map(Map.Entry::getKey)
              .toList();
      for (Peer peer : next) {
        asked.add(peer.hub());
        send(peer);
      }
      return next;
    }

    private Stream<Peer> candidates() {
      return peers.all().stream().filter(peer -> peer.reachable() && canConfirm(peer.hub()));
    }

    boolean canConfirm(int hub) {
      return wanted.roster().quorum().contains(hub);
    }

    /** Only ranks peers, so it need not be right. */
    private long likelyMillis(Peer peer) {
      ReceivedInventory newest = witnesses.get().get(peer.hub()).newest();
      Long failedAt = failedAtMillis.get(peer.hub());
      boolean doubted =
          newest == null
              || newest.standing().lost()
              || peer.suspicion(turn.millis()) != null
              || (failedAt != null && turn.millis() - failedAt < PASSED_OVER_MILLIS);
      long lacked = newest == null ? 0 : sizes.excessOver(newest.sizes());
      return (doubted ? PASSED_OVER_MILLIS : 0)
          + peer.roundTripMillis()
          + Math.ceilDiv(lacked, RECORDS_IN_A_MILLI);
    }
  }
}
