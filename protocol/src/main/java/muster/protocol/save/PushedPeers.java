package muster.protocol.save;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.transport.flow.Feeding;

/**
 * Since when enough peers to save have each been sent everything. An earlier flight may have gone
 * only to a peer that has since been cut off, or to too few.
 */
final class PushedPeers {
  private final Peers peers;
  private final LinkMonitor monitor;

  /** By hub, when it was last out of reach, or left to pull. */
  private final Map<Integer, Long> missedAtMillis = new HashMap<>();

  private long sinceMillis = Long.MIN_VALUE;

  PushedPeers(Peers peers, LinkMonitor monitor) {
    this.peers = peers;
    this.monitor = monitor;
  }

  long sinceMillis() {
    return sinceMillis;
  }

  /** A save needs so many peers. */
  void review(int needed, long nowMillis) {
    boolean sparesPullers = monitor.links().keepingUp() >= needed;
    long[] missed = new long[peers.all().size()];
    int count = 0;
    for (Peer peer : peers.all()) {
      boolean spared = sparesPullers && monitor.feedingOf(peer) != Feeding.PUSHED;
      if (!peer.partner() || !peer.reachable() || spared) {
        missedAtMillis.put(peer.hub(), nowMillis);
      }
      missed[count++] = missedAtMillis.computeIfAbsent(peer.hub(), _ -> nowMillis);
    }
    Arrays.sort(missed);
    sinceMillis = needed == 0 || needed > count ? Long.MIN_VALUE : missed[needed - 1];
  }
}
