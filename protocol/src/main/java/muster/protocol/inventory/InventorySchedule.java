package muster.protocol.inventory;

import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peer;
import muster.protocol.node.Turn;
import muster.transport.flow.Batching;
import muster.transport.flow.Feeding;
import muster.transport.flow.HubLoad;

/**
 * When the next inventory is due. While records flow it is soon; otherwise it is just often enough
 * for a read to be fresh within a few seconds. Reads have no say in it.
 */
final class InventorySchedule {
  private static final long IDLE_MILLIS = 1_500;

  /** A shorter wait on one path is jitter, or a burst. */
  private static final int USUAL_WAIT_MILLIS = 15;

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
      return monitor.spacingMillis(peer);
    }
    HubLoad load = monitor.loadOf(peer);
    int waitMillis = monitor.waitMillis(peer);
    int queueMillis =
        Math.max(load == null ? 0 : load.linkMillis(), waitMillis - USUAL_WAIT_MILLIS);
    Feeding feeding = monitor.feedingOf(peer);
    double pushedBytesPerSecond = feeding == Feeding.PUSHED ? monitor.clusterBytesPerSecond() : 0;
    long usualMillis =
        Math.min(
            IDLE_MILLIS, Batching.reportGapMillis(roundBytes, queueMillis, pushedBytesPerSecond));
    // Reports are never dropped, so they must not come faster than they leave.
    long leastMillis =
        Math.max(
            waitMillis - LinkMonitor.FULL_WAIT_MILLIS,
            feeding == Feeding.OUTRUN ? LinkMonitor.ROUTED_SPACING_MILLIS : 0);
    return Math.max(Math.max(usualMillis, monitor.spacingMillis(peer)), leastMillis);
  }

  void made(long roundBytes) {
    this.roundBytes = roundBytes;
    madeAtMillis = turn.millis();
    intervalMillis = Math.min(IDLE_MILLIS, monitor.batching().inventoryMillis(roundBytes));
  }
}
