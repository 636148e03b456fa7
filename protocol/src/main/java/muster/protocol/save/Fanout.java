package muster.protocol.save;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.node.Turn;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.transport.flow.Feeding;

/**
 * Addresses a bundle to the other hubs. The transport chooses the ways, and the relays. A hub that
 * takes no pushes is spared them only as long as saving can do without it.
 */
public final class Fanout {
  private final IntSupplier receipts;
  private final Peers peers;
  private final LinkMonitor monitor;
  private final SignerChoice signers;
  private final Turn turn;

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

  /**
   * A hub that has no direct link, or takes no pushes, pulls the records. It gets the manifest if
   * receipts are overdue. One with no link also gets it if saving needs it, or for the heartbeats.
   *
   * @param unlisted whether the records are old, and yet no hub can pull them
   */
  void send(Bundle bundle, boolean unlisted) {
    long takers =
        peers.all().stream()
            .filter(peer ->
                peer.partner() && peer.direct() && monitor.feedingOf(peer) == Feeding.PUSHED)
            .count();
    boolean tooFew = takers + 1 < receipts.getAsInt();
    List<Integer> pushedTo = new ArrayList<>();
    for (Peer peer : peers.all()) {
      if (!peer.partner() || !peer.reachable()) {
        continue;
      }
      boolean pushed =
          switch (monitor.feedingOf(peer)) {
            case PUSHED -> true;
            // It may be far behind in other logs only.
            case CATCHING_UP -> unlisted || tooFew;
            case OUTRUN -> unlisted && tooFew;
          };
      if (peer.direct() && pushed) {
        pushedTo.add(peer.hub());
      } else if (!bundle.asks().isEmpty()
          || (!peer.direct() && (tooFew || !bundle.heartbeats().isEmpty()))) {
        peers.send(peer, bundle.withoutRecords());
      }
    }
    if (!pushedTo.isEmpty()) {
      turn.emit(signers.address(pushedTo, bundle, receipts.getAsInt() - 1));
    }
  }
}
