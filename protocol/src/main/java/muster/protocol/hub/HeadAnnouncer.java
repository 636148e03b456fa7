package muster.protocol.hub;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import muster.proof.log.Head;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.node.Turn;
import muster.protocol.view.Heard;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.transport.flow.HubLoad;

/**
 * Sends the heads of this hub's units to peers that have missed its bundles, and would otherwise
 * list those units as silent. Pulled records cannot serve, since they may be of any age.
 */
final class HeadAnnouncer {
  private final Peers peers;
  private final LinkMonitor monitor;
  private final Supplier<Stream<Heard>> ownUnits;
  private final Turn turn;
  private final Map<Integer, Long> toldAtMillis = new HashMap<>();

  HeadAnnouncer(Peers peers, LinkMonitor monitor, Supplier<Stream<Heard>> ownUnits, Turn turn) {
    this.peers = peers;
    this.monitor = monitor;
    this.ownUnits = ownUnits;
    this.turn = turn;
  }

  void tick() {
    for (Peer peer : peers.all()) {
      if (!peer.greeted() || !peer.partner()) {
        toldAtMillis.remove(peer.hub());
      } else if (isDue(peer)) {
        toldAtMillis.put(peer.hub(), turn.millis());
        for (List<Head> heads : recentHeads()) {
          peers.send(
              peer, new Bundle(peers.self(), Bundle.UNNUMBERED, List.of(), List.of(), heads));
        }
      }
    }
  }

  private boolean isDue(Peer peer) {
    Long toldAt = toldAtMillis.get(peer.hub());
    HubLoad load = monitor.loadOf(peer);
    boolean unpushed = (load != null && !load.takesPushes()) || !peer.direct();
    return toldAt == null || (unpushed && turn.millis() - toldAt >= Heard.RECENT_MILLIS);
  }

  /** In lists that each fit a bundle. */
  private List<List<Head>> recentHeads() {
    return ownUnits
        .get()
        .filter(heard -> heard.isRecent(turn.now()))
        .map(Heard::head)
        .gather(Gatherers.windowFixed(Bundle.MAX_ENTRIES))
        .toList();
  }
}
