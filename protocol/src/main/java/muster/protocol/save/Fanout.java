package muster.protocol.save;

import java.util.ArrayList;
import java.util.List;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.node.Effect;
import muster.protocol.node.Turn;
import muster.protocol.wire.PeerMessage.Bundle;

/** Addresses a bundle to every other hub. The transport chooses the ways, and the relays. */
final class Fanout {
  private Fanout() {}

  /** A hub with no direct link gets only the manifest, and pulls the records from a neighbour. */
  static void send(Bundle bundle, Peers peers, Turn turn) {
    List<Integer> linked = new ArrayList<>();
    for (Peer peer : peers.all()) {
      if (peer.partner() && peer.direct()) {
        linked.add(peer.hub());
      } else if (peer.partner() && peer.reachable()) {
        peers.send(peer, bundle.withoutRecords());
      }
    }
    if (!linked.isEmpty()) {
      turn.emit(new Effect.Broadcast(linked, bundle));
    }
  }
}
