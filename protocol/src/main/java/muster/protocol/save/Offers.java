package muster.protocol.save;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.protocol.inventory.Witnesses;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.node.Turn;
import muster.protocol.repair.Tenure;
import muster.protocol.wire.PeerMessage.Offer;
import muster.protocol.wire.PreviousRelease;
import muster.transport.flow.HubLoad;
import org.jspecify.annotations.Nullable;

/**
 * Has one peer pull a record that is too large to push. A push starts again when its link breaks,
 * and holds up every other log. A pull goes on where it stopped, with what pushes leave of the
 * link. The other hubs then get the record from that peer. One record is offered at a time, oldest
 * first.
 */
final class Offers {
  /** A log that waits for its record to be pulled takes a turn this often, to repeat the offer. */
  static final long REPEAT_MILLIS = 1_000;

  /** Beyond this, a log has stopped taking those turns. */
  private static final long FORGET_MILLIS = 4 * REPEAT_MILLIS;

  private static final int LARGE_BYTES = 8 << 10;

  /** A large record is pushed no more often, and not if it would fill the uplink for longer. */
  private static final int MAX_PUSHES = 2;

  private static final int MAX_PUSH_SECONDS = 5;

  /** The offer of one log, and those that have had it. */
  static final class State {
    final Tenure tenure = new Tenure();
    final Set<Peer> passedOver = new HashSet<>();
    @Nullable Peer taker;
  }

  private final Peers peers;
  private final Witnesses witnesses;
  private final LinkMonitor monitor;
  private final Turn turn;

  /** When each log that waits last took a turn, in the order in which they began to. */
  private final SequencedMap<LogCursor, Long> waiting = new LinkedHashMap<>();

  Offers(Peers peers, Witnesses witnesses, LinkMonitor monitor, Turn turn) {
    this.peers = peers;
    this.witnesses = witnesses;
    this.monitor = monitor;
    this.turn = turn;
  }

  /** Says whether a run is to be pulled, and offers it if its turn has come. */
  boolean insteadOfPushing(LogCursor log, Run run) {
    if (run.byteSize() <= LARGE_BYTES) {
      return false;
    }
    int bytes = run.records().stream().mapToInt(FieldRecord::sizeWithKey).max().orElse(0);
    boolean large =
        log.offer != null
            || log.repeats + (run.end() > log.sentTo ? 0 : 1) >= MAX_PUSHES
            || bytes > MAX_PUSH_SECONDS * monitor.links().uplinkBytesPerSecond();
    if (bytes <= LARGE_BYTES || !large || peers.all().stream().noneMatch(this::mayTake)) {
      return false;
    }
    State offer = log.offer == null ? new State() : log.offer;
    log.offer = offer;
    waiting.put(log, turn.millis());
    waiting
        .entrySet()
        .removeIf(
            each -> each.getKey().offer == null || turn.millis() - each.getValue() > FORGET_MILLIS);
    if (log.equals(waiting.firstEntry().getKey())) {
      Peer taker = takerOf(log, offer, bytes);
      if (taker != null && taker.direct()) {
        peers.send(taker, new Offer(log.unit, run.end()));
      }
    }
    return true;
  }

  private @Nullable Peer takerOf(LogCursor log, State offer, int bytes) {
    List<Peer> able =
        peers.all().stream().filter(peer -> mayTake(peer) && loadOf(peer) != null).toList();
    Peer taker = offer.taker;
    if (able.isEmpty()) {
      return taker;
    }
    offer.tenure.run(monitor.links().uplinkQueueMillis(), turn.millis());
    if (taker != null && !offer.tenure.isOver(taker.heldPartBytes(log.unit), bytes)) {
      return taker;
    }
    if (taker != null) {
      offer.tenure.passOn();
      offer.passedOver.add(taker);
      // A record that no peer will take must not keep the others waiting.
      waiting.putLast(log, turn.millis());
    }
    if (offer.passedOver.containsAll(able)) {
      offer.passedOver.clear();
    }
    offer.taker =
        able.stream()
            .filter(peer -> !offer.passedOver.contains(peer))
            .max(Comparator.comparingDouble(this::roomOf))
            .orElseThrow();
    return offer.taker;
  }

  private boolean mayTake(Peer peer) {
    return peer.partner() && PreviousRelease.isSucceededAt(witnesses.of(peer.hub()));
  }

  private @Nullable HubLoad loadOf(Peer peer) {
    return peer.direct() ? monitor.loadOf(peer) : null;
  }

  private double roomOf(Peer peer) {
    HubLoad load = loadOf(peer);
    return load == null || peer.suspicion(turn.millis()) != null ? 0 : load.roomBytesPerSecond();
  }
}
