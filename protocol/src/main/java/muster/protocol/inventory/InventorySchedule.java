package muster.protocol.inventory;

import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peer;
import muster.protocol.node.Turn;
import muster.transport.flow.Batching;
import muster.transport.flow.Feeding;
import muster.transport.flow.HubLoad;

/**
 * When the next round of updates to all peers is due. While records flow it is soon, so that what
 * was lost is pulled. Reads have no say in it: they have {@link UpdateRequests}.
 */
final class InventorySchedule {
  private static final long IDLE_MILLIS = 1_500;

  /** A shorter wait on one path is jitter, or a burst. */
  private static final int USUAL_WAIT_MILLIS = 15;

  /**
   * Since peers can ask for updates, rounds get this many times less CPU, up to a limit. They keep
   * their share of a thin uplink.
   */
  private static final int SLOWER_ROUNDS = 4;

  private static final long MAX_SLOWED_MILLIS = 250;

  /**
   * A round waits for so many new records, within those limits. More rounds would outweigh the
   * records of a quiet cluster, and overflow any link that fades.
   */
  private static final double RECORDS_FOR_A_ROUND = 100;

  private static final long QUIET_MILLIS = 200;
  private static final int QUIET_ROUND_TRIPS = 2;

  /** Nothing is pulled by a route, so those rounds only keep it alive and evidence fresh. */
  private static final long ROUTED_ROUND_MILLIS = 1_000;

  private final LinkMonitor monitor;
  private final Turn turn;
  private long madeAtMillis;
  private long activeUntilMillis;
  private long intervalMillis;
  private long roundBytes;

  InventorySchedule(LinkMonitor monitor, Turn turn) {
    this.monitor = monitor;
    this.turn = turn;
    this.madeAtMillis = turn.millis() - IDLE_MILLIS;
    this.activeUntilMillis = turn.millis();
  }

  /** There is news. Inventories keep coming until it has been echoed there and back. */
  void stir() {
    activeUntilMillis = turn.millis() + 100 + 2 * (monitor.roundTripMillis() + 2 * intervalMillis);
  }

  long dueAtMillis() {
    boolean active = activeUntilMillis - madeAtMillis > 0;
    return madeAtMillis + (active ? intervalMillis : IDLE_MILLIS);
  }

  /** The least time between updates to that peer, which skips the inventories in between. */
  long gapMillis(Peer peer) {
    if (!peer.direct()) {
      return monitor.updateSpacingMillis(peer);
    }
    HubLoad load = monitor.loadOf(peer);
    int waitMillis = monitor.waitMillis(peer);
    int queueMillis =
        Math.max(load == null ? 0 : load.linkMillis(), waitMillis - USUAL_WAIT_MILLIS);
    Feeding feeding = monitor.feedingOf(peer);
    double pushedBytesPerSecond = feeding == Feeding.PUSHED ? monitor.clusterBytesPerSecond() : 0;
    long usualMillis =
        Math.min(
            IDLE_MILLIS, Batching.updateGapMillis(roundBytes, queueMillis, pushedBytesPerSecond));
    // Updates are never dropped, so they must not come faster than they leave.
    long leastMillis =
        Math.max(
            waitMillis - LinkMonitor.FULL_WAIT_MILLIS,
            feeding == Feeding.OUTRUN ? LinkMonitor.ROUTED_SPACING_MILLIS : 0);
    return Math.max(Math.max(usualMillis, monitor.updateSpacingMillis(peer)), leastMillis);
  }

  /** Whether rounds already bring as many updates as the way to that peer has room for. */
  boolean fills(Peer peer) {
    return turn.millis() < activeUntilMillis
        && monitor.updateSpacingMillis(peer)
            > Math.max(intervalMillis, peer.direct() ? QUIET_MILLIS : ROUTED_ROUND_MILLIS);
  }

  /** Whether a peer can do without this round. One on a new route has yet to be timed. */
  boolean spares(Peer peer, UpdateStream feed) {
    return peer.direct()
        ? turn.millis() - feed.extraAtMillis < intervalMillis
        : turn.millis() - feed.sentAtMillis() < ROUTED_ROUND_MILLIS
            && peer.heardAtMillis() - peer.routedAtMillis() > ROUTED_ROUND_MILLIS;
  }

  void made(long roundBytes) {
    this.roundBytes = roundBytes;
    madeAtMillis = turn.millis();
    Batching batching = monitor.batching();
    long leastMillis = Math.min(IDLE_MILLIS, batching.inventoryMillis(roundBytes));
    long costMillis = (long) batching.updatingMillis(batching.peers(), 0);
    long slowedMillis = Math.min(MAX_SLOWED_MILLIS, SLOWER_ROUNDS * costMillis);
    double newsMillis = 1000 * RECORDS_FOR_A_ROUND / (1 + batching.recordsPerSecond());
    long mostMillis = Math.min(QUIET_MILLIS, QUIET_ROUND_TRIPS * batching.roundTripMillis());
    long quietMillis = Math.min(mostMillis, (long) newsMillis);
    intervalMillis = Math.max(Math.max(leastMillis, slowedMillis), quietMillis);
  }
}
