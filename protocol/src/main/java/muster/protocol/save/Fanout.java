package muster.protocol.save;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.IntSupplier;
import muster.proof.log.Run;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.node.Effect;
import muster.protocol.node.Turn;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.transport.flow.Feeding;
import muster.transport.flow.PathState;

/**
 * Addresses a bundle to the other hubs. The transport chooses the ways, and the relays. A hub that
 * takes no pushes is spared them only as long as saving can do without it.
 */
public final class Fanout {
  /** Past this, no origin's window has heeded this hub's uplink, and the others must pull. */
  private static final int MAX_FORWARDING_WAIT_MILLIS = 1_000;

  /** Several seconds of the bundles of a large cluster. */
  private static final int MAX_FORWARDED = 16_384;

  private static final int CLOGGED_MILLIS = 1_000;
  private static final int SPARE_SIGNERS = 2;
  private static final double SPARE_SHARE = 0.25;

  private final IntSupplier receipts;
  private final Peers peers;
  private final LinkMonitor monitor;
  private final SignerChoice signers;
  private final Turn turn;
  private final SequencedSet<Long> forwarded = new LinkedHashSet<>();

  /** {@code receipts} says how many it takes to save a record. */
  public Fanout(
      IntSupplier receipts, Peers peers, LinkMonitor monitor, SignerChoice signers, Turn turn) {
    this.signers = signers;
    this.receipts = receipts;
    this.peers = peers;
    this.monitor = monitor;
    this.turn = turn;
  }

  /** How far apart bundles must be for the way to the slowest hub that a save needs. */
  long spacingMillis() {
    return peers.all().stream()
        .filter(peer -> peer.partner() && peer.reachable())
        .mapToLong(monitor::spacingMillis)
        .sorted()
        .limit(receipts.getAsInt() - 1L)
        .max()
        .orElse(0);
  }

  void send(Bundle bundle) {
    send(bundle, true);
  }

  /**
   * A hub that has no direct link, or takes no pushes, pulls the records. It gets the manifest if
   * receipts are overdue. One with no link also gets it if it is to sign, or for the heartbeats.
   *
   * @param awaited whether any unit waits for it, so that bytes are worth spending on its speed
   */
  void send(Bundle bundle, boolean awaited) {
    int lacking = lacking(EnumSet.of(Feeding.PUSHED));
    boolean tooFew = lacking > 0;
    boolean needsOutrun = tooFew && lacking(EnumSet.of(Feeding.PUSHED, Feeding.CATCHING_UP)) > 0;
    List<Peer> routedSigners = tooFew ? quickestByRoute(lacking) : List.of();
    List<Integer> pushedTo = new ArrayList<>();
    for (Peer peer : peers.all()) {
      if (!peer.partner() || !peer.reachable()) {
        continue;
      }
      boolean pushed =
          switch (monitor.feedingOf(peer)) {
            case PUSHED -> true;
            // It may be far behind in other logs only.
            case CATCHING_UP -> tooFew;
            // The window then goes by this hub, and so no longer outruns it.
            case OUTRUN -> needsOutrun;
          };
      if (peer.direct() && pushed) {
        pushedTo.add(peer.hub());
        if (!bundle.asks().isEmpty() && isClogged(peer)) {
          peers.send(peer, bundle.withoutRecords());
        }
      } else if (!bundle.asks().isEmpty()
          || (!peer.direct()
              && bundle.counter() != Bundle.UNNUMBERED
              && (routedSigners.contains(peer) || !bundle.heartbeats().isEmpty()))) {
        peers.send(peer, bundle.withoutRecords());
      }
    }
    if (!pushedTo.isEmpty()) {
      turn.emit(
          awaited
              ? signers.address(pushedTo, bundle, receipts.getAsInt() - 1)
              : new Effect.Broadcast(pushedTo, 0, bundle));
    }
  }

  /** Whether a manifest had better pass the records, which that peer may be pulling from others. */
  private boolean isClogged(Peer peer) {
    PathState path = monitor.pathTo(peer);
    return path != null && path.liveWaitMillis() > CLOGGED_MILLIS;
  }

  /**
   * Pushes the records of another hub's bundle to the neighbours that reach that hub through this
   * one. They could only pull them otherwise, which takes an inventory, a grace and a round trip.
   */
  public void forward(Bundle bundle) {
    Peer origin = peers.get(bundle.origin());
    if (origin == null
        || !bundle.carriesRecords()
        || monitor.links().own().sendWaitMillis() > MAX_FORWARDING_WAIT_MILLIS) {
      return;
    }
    Set<Integer> behind = origin.relayedTo(turn.millis());
    if (!behind.isEmpty()) {
      List<Integer> hubs =
          peers.all().stream()
              .filter(peer -> behind.contains(peer.hub()) && peer.partner() && peer.direct())
              .filter(peer -> monitor.feedingOf(peer) == Feeding.PUSHED)
              .map(Peer::hub)
              .toList();
      // One with a number has come from its own hub, which may have reason to repeat it.
      if (!hubs.isEmpty() && (isFirstPassing(bundle) || bundle.counter() != Bundle.UNNUMBERED)) {
        Bundle records =
            new Bundle(bundle.origin(), Bundle.UNNUMBERED, bundle.runs(), List.of(), List.of());
        turn.emit(new Effect.Forward(hubs, records));
      }
    }
  }

  /**
   * After a change of route, relays each take another to be behind them for a while. A bundle that
   * is mistaken for an earlier one is pulled instead.
   */
  private boolean isFirstPassing(Bundle bundle) {
    long mark = bundle.origin();
    for (Run run : bundle.runs()) {
      mark = 31 * mark + Objects.hash(run.head().entry(), run.start(), run.end());
    }
    boolean first = forwarded.add(mark);
    if (forwarded.size() > MAX_FORWARDED) {
      forwarded.removeFirst();
    }
    return first;
  }

  /**
   * So many hubs with no link, and some to spare. Each costs every link of its route, both ways.
   */
  private List<Peer> quickestByRoute(int hubs) {
    return peers.all().stream()
        .filter(peer -> peer.partner() && !peer.direct() && peer.greeted())
        .sorted(
            Comparator.<Peer, Boolean>comparing(peer -> peer.suspicion(turn.millis()) != null)
                .thenComparingLong(peer -> peer.answerMillis(turn.millis())))
        .limit(hubs + SPARE_SIGNERS + (long) (SPARE_SHARE * hubs))
        .toList();
  }

  /** How many more hubs a save needs than this one and the linked peers that are fed so. */
  private int lacking(Set<Feeding> feedings) {
    int hubs = 1;
    for (Peer peer : peers.all()) {
      boolean answers = peer.partner() && peer.direct() && !monitor.isSilent(peer);
      hubs += answers && feedings.contains(monitor.feedingOf(peer)) ? 1 : 0;
    }
    return receipts.getAsInt() - hubs;
  }
}
