package muster.protocol.save;

import muster.protocol.intake.LogsOnDisk;
import muster.protocol.intake.SyncWait;
import muster.protocol.link.LinkMonitor;
import muster.protocol.node.Turn;
import muster.transport.flow.HubLoad;
import muster.transport.flow.LinkState;

/**
 * Turns what hubs say of their load, and this hub's own, into what its {@link SaveWindow} goes by.
 */
final class WindowGauge {
  /** What a hub starts with. More would overflow a thin link before any queue had shown. */
  private static final long FIRST_BYTES = 16 << 10;

  /** A longer way starts with as much for each such time. */
  private static final long FIRST_MILLIS = 160;

  /**
   * All hubs together may have so long's worth of records on the way to one whose cores are full,
   * and at least that much. Each has the part of it that its units usually write.
   */
  private static final double STRAINED_SECONDS = 0.7;

  private static final long LEAST_STRAINED_BYTES = 2 << 20;
  private static final double FIRST_STRAINED_SECONDS = 4;

  private static final int STRAINED_LAG_MILLIS = 40;
  private static final long STRAINED_MEMORY_MILLIS = 5_000;

  private final LogsOnDisk onDisk;
  private final SyncWait syncWait;
  private final LogSender sender;
  private final LinkMonitor monitor;
  private final Turn turn;
  private long strainedAtMillis = Long.MIN_VALUE / 2;

  WindowGauge(
      LogsOnDisk onDisk, SyncWait syncWait, LogSender sender, LinkMonitor monitor, Turn turn) {
    this.onDisk = onDisk;
    this.syncWait = syncWait;
    this.sender = sender;
    this.monitor = monitor;
    this.turn = turn;
  }

  SaveWindow.Measures measures() {
    LinkState links = monitor.links();
    int hubs = onDisk.roster().quorum().hubs().size();
    int rank = links.paceRank(monitor.spareHubs());
    // Slow syncs take as long however little is sent, so that much lag is no queue.
    long lagMillis =
        Math.max(links.worst(rank, HubLoad::lagMillis), links.own().lagMillis() / 2)
            - 2 * syncWait.lagMillis();
    // This hub's units wait in its uplink. A longer route looks the same, so only backlogs heed it.
    int uplinkMillis =
        sender.waitsWithBacklogsOnly() && sender.isSaving() ? links.uplinkQueueMillis() / 2 : 0;
    // A queue in memory drops nothing, and receipts pass it.
    long linkMillis =
        Math.max(links.worst(rank, HubLoad::linkMillis), uplinkMillis)
            + links.meanSendWaitMillis(rank) / 2L;
    // A backlog that is hardly gaining on its unit's new records is in no position to give way.
    boolean backlogsOnly =
        sender.waitsWithBacklogsOnly()
            && sender.window.bytesPerSecond() > 2 * sender.ownLoad.writtenBytesPerSecond();
    strainedAtMillis = lagMillis > STRAINED_LAG_MILLIS ? turn.millis() : strainedAtMillis;
    // Where cores are short, a smaller window would only make smaller and dearer bundles.
    boolean strained = turn.millis() - strainedAtMillis < STRAINED_MEMORY_MILLIS;
    double strainedBytes =
        Math.max(LEAST_STRAINED_BYTES, STRAINED_SECONDS * monitor.clusterBytesPerSecond());
    long floorBytes =
        strained ? (long) (strainedBytes * Math.max(1.0 / hubs, sender.ownLoad.usualPart())) : 0;
    long firstBytes = FIRST_BYTES * Math.max(1, wayMillis() / FIRST_MILLIS);
    // A cold hub's first saves are slow, and a window that began small would be seconds late.
    long writtenBytes = (long) (FIRST_STRAINED_SECONDS * sender.ownLoad.writtenBytesPerSecond());
    return new SaveWindow.Measures(
        linkMillis,
        Math.max(0, lagMillis),
        sender.window.arrivedBytes() > 0
            ? firstBytes
            : Math.max(firstBytes, Math.min(floorBytes, writtenBytes)),
        floorBytes,
        wayMillis(),
        sender.share.need(turn.millis()),
        backlogsOnly);
  }

  /** What a save takes however little is sent. */
  long wayMillis() {
    return monitor.distanceMillis() + 2 * syncWait.lagMillis();
  }
}
