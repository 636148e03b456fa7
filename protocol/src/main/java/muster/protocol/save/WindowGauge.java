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
  /** A longer wait for the processor counts as a queue of a part of its length. */
  private static final int LAG_FOR_EACH_QUEUE_MILLI = 2;

  /** What all hubs together start with, and the bounds on the part of each. */
  private static final long FIRST_BYTES = 128 << 10;

  private static final long LEAST_FIRST_BYTES = 16 << 10;
  private static final long MOST_FIRST_BYTES = 64 << 10;

  /** A longer way starts with as much for each such time. */
  private static final long FIRST_MILLIS = 400;

  /** What all hubs together may have on its way to one whose cores are full. */
  private static final long STRAINED_BYTES = 2 << 20;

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
    long linkMillis =
        Math.max(
            links.worst(rank, HubLoad::linkMillis),
            Math.max(links.median(HubLoad::sendWaitMillis), links.own().sendWaitMillis() / 2));
    boolean backlogsOnly = sender.waitsWithBacklogsOnly();
    // This hub's units wait in its uplink. A longer route looks the same, so only backlogs heed it.
    linkMillis =
        Math.max(linkMillis, backlogsOnly && sender.isSaving() ? links.uplinkQueueMillis() / 2 : 0);
    strainedAtMillis = lagMillis > STRAINED_LAG_MILLIS ? turn.millis() : strainedAtMillis;
    // Where cores are short, a smaller window would only make smaller and dearer bundles.
    boolean strained = turn.millis() - strainedAtMillis < STRAINED_MEMORY_MILLIS;
    return new SaveWindow.Measures(
        linkMillis,
        lagMillis / LAG_FOR_EACH_QUEUE_MILLI,
        Math.clamp(FIRST_BYTES / hubs, LEAST_FIRST_BYTES, MOST_FIRST_BYTES)
            * Math.max(1, wayMillis() / FIRST_MILLIS),
        strained ? STRAINED_BYTES / hubs : 0,
        wayMillis(),
        sender.waitingLogs(),
        backlogsOnly);
  }

  /** What a save takes however little is sent. */
  long wayMillis() {
    return monitor.distanceMillis() + 2 * syncWait.lagMillis();
  }
}
