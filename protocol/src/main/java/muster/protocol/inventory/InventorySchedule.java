package muster.protocol.inventory;

import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peer;
import muster.protocol.node.Turn;
import muster.transport.flow.Batching;
import muster.transport.flow.Feeding;
import muster.transport.flow.HubLoad;
import muster.transport.flow.PathState;

/**
 * When the next inventory is due. While records flow it is soon; otherwise it is just often enough
 * for a read to be fresh within a few seconds. Reads have no say in it.
 */
final class InventorySchedule {
  private static final long IDLE_MILLIS = 1_500;

  /**
   * A routed report costs every link on its way. A hub that is outrun has no more room for them.
   */
  private static final long ROUTED_MILLIS = 200;

  /** A shorter wait on one path is jitter, or a burst. */
  private static final int USUAL_WAIT_MILLIS = 15;

  /** A path with a longer wait is full, whatever share of the cluster's records it carries. */
  private static final int FULL_WAIT_MILLIS = 150;

  /** Short enough for a hub to count as heard from, and for its evidence to stay fresh. */
  static final long MAX_GAP_MILLIS = 2_500;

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

  /** The least time between reports to that peer, which skips the inventories in between. */
  long gapMillis(Peer peer) {
    if (!peer.direct()) {
      return Math.clamp(peer.roundTripMillis() / 2, ROUTED_MILLIS, MAX_GAP_MILLIS);
    }
    HubLoad load = monitor.loadOf(peer);
    PathState path = monitor.pathTo(peer);
    int waitMillis = path == null ? 0 : path.waitMillis();
    int queueMillis =
        Math.max(load == null ? 0 : load.linkMillis(), waitMillis - USUAL_WAIT_MILLIS);
    Feeding feeding = monitor.feedingOf(peer);
    double pushedBytesPerSecond = feeding == Feeding.PUSHED ? monitor.clusterBytesPerSecond() : 0;
    long usualMillis =
        Math.min(
            IDLE_MILLIS, Batching.reportGapMillis(roundBytes, queueMillis, pushedBytesPerSecond));
    long fullMillis =
        Math.min(
            MAX_GAP_MILLIS, Batching.reportGapMillis(roundBytes, waitMillis - FULL_WAIT_MILLIS, 0));
    // Reports are never dropped, so they must not come faster than they leave.
    long leastMillis =
        Math.max(waitMillis - FULL_WAIT_MILLIS, feeding == Feeding.OUTRUN ? ROUTED_MILLIS : 0);
    return Math.max(Math.max(usualMillis, fullMillis), leastMillis);
  }

  void made(long roundBytes) {
    this.roundBytes = roundBytes;
    madeAtMillis = turn.millis();
    intervalMillis = Math.min(IDLE_MILLIS, monitor.batching().inventoryMillis(roundBytes));
  }
}
