package muster.protocol.save;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import muster.proof.roster.Quorum;
import muster.protocol.intake.Intake;
import muster.protocol.intake.Ledger;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.node.Turn;
import muster.protocol.wire.HubMessage.Credit;
import muster.protocol.wire.HubMessage.Refused.Cause;
import muster.protocol.wire.Message;
import muster.protocol.wire.UnitMessage.Append;
import muster.transport.flow.IntakeControl;
import muster.transport.flow.TokenBucket;

/**
 * Says whose records the hub takes now, and gives each unit its credit. What the cluster cannot
 * carry yet waits in the units' outboxes. The rates are {@link IntakeControl}'s.
 */
public final class Admission {
  private static final double PAUSE_AT_PRESSURE = 0.5;

  /** Other hubs usually save a unit's records beyond this hub's gap well within this time. */
  private static final long GAP_PATIENCE_MILLIS = 1_000;

  /** If so much has brought no save, the other hubs have the gap too, and could only drop more. */
  private static final int MAX_PUSHED_BEYOND_GAP_BYTES = 1 << 20;

  /** An uplink with such a queue is as good as cut. One large record may cause a shorter one. */
  private static final int TRICKLE_WAIT_MILLIS = 20_000;

  private static final int SMALL_BACKLOG_BYTES_PER_SECOND = 500;
  private static final long SMALL_BACKLOG_BURST_MILLIS = 30_000;

  /** Units gather for the sake of the uplink only once their receipts take this much of it. */
  private static final double FREE_RECEIPT_SHARE = 0.2;

  private static final long HOLDING_MEMORY_MILLIS = 1_000;
  private static final long NEWCOMER_WAIT_MILLIS = 5_000;

  /** Receipts are this large for each signer, with their parity. */
  private static final int RECEIPT_BYTES = 150;

  private final Ledger ledger;
  private final Intake intake;
  private final SharedRoom room;
  private final Bundler bundler;
  private final Peers peers;
  private final LinkMonitor monitor;
  private final Turn turn;
  private final IntakeControl control;
  private final Placement placement;
  private final TokenBucket smallBacklogs;
  private final HeldUnits heldUnits = new HeldUnits();

  /** For each unit that has had nothing saved since it met a gap here, when that was. */
  private final Map<Long, Long> gapAtMillis = new HashMap<>();

  private boolean canSave;
  private boolean cutOff;
  private int busyUnits;
  private double busiestBytesPerSecond;
  private long heldAtMillis = Long.MIN_VALUE / 2;
  private long heldLiveAtMillis = Long.MIN_VALUE / 2;

  public Admission(
      Ledger ledger,
      Intake intake,
      SharedRoom room,
      Bundler bundler,
      Peers peers,
      LinkMonitor monitor,
      Turn turn) {
    this.ledger = ledger;
    this.intake = intake;
    this.room = room;
    this.bundler = bundler;
    this.peers = peers;
    this.monitor = monitor;
    this.turn = turn;
    this.control = new IntakeControl(turn.millis());
    this.smallBacklogs =
        new TokenBucket(SMALL_BACKLOG_BYTES_PER_SECOND, SMALL_BACKLOG_BURST_MILLIS, turn.millis());
    this.placement = new Placement(turn.millis());
  }

  /** Whether a unit's message may be taken now. If so, it is counted. */
  boolean takes(UnitSession session, Message message) {
    if (!(message instanceof Append append)
        || append.run().records().isEmpty()
        || !intake.room().writable()) {
      return true;
    }
    if (!room.admits(append.run())) {
      // The refusal ends the session, so the receipts for what was taken go first.
      if (session.waiting == null || !canSave) {
        session.turnAway(
            Cause.DISK_FULL,
            "this unit has used its share of the hubs' disks; its records wait until they have more room");
      }
      return false;
    }
    boolean backlog = session.share.isBacklog(append, turn.millis()) && !passesAsSmall(append);
    boolean unsavable = !canSave || isBehindGap(session);
    boolean paced = !unsavable && allows(session, backlog);
    int bytes = append.run().byteSize();
    boolean newest = append.behind() == 0;
    double laterBytes = (double) append.behind() * bytes / append.run().records().size();
    // Promise 5: in a partition or behind a gap, only the disk may hold records back for long.
    if (intake.room().pressure() > PAUSE_AT_PRESSURE
        || !(paced
            || unsavable
            || heldUnits.isOverdue(session.unit, bytes, laterBytes, cutOff, turn.millis()))) {
      heldAtMillis = turn.millis();
      heldLiveAtMillis = backlog ? heldLiveAtMillis : turn.millis();
      return false;
    }
    session.share.took(bytes, turn.millis());
    if (!backlog) {
      placement.took(bytes, turn.millis());
    }
    session.bytesSinceSave += bytes;
    boolean useless =
        append.wantsReceipts()
            && isBehindGap(session)
            && session.bytesSinceSave > MAX_PUSHED_BEYOND_GAP_BYTES;
    session.pushesNext = paced || (unsavable && !useless && allows(session, false));
    if (paced) {
      heldUnits.paced(session.unit, newest && !session.isKeptWaiting());
    }
    if (session.pushesNext) {
      control.took(bytes, backlog, turn.millis());
    }
    return true;
  }

  /** The same for records that this hub alone has held, which are a backlog of its own. */
  boolean allowsRelease() {
    return control.allowsRelease(busiestBytesPerSecond, turn.millis());
  }

  boolean isUplinkFull() {
    return !control.hasRoomForBacklog();
  }

  double releaseBytesPerSecond() {
    return control.backlogBytesPerSecond();
  }

  void released(int bytes) {
    control.released(bytes, turn.millis());
  }

  void metGap(UnitSession session) {
    gapAtMillis.putIfAbsent(session.unit, turn.millis());
  }

  void tick(Collection<UnitSession> sessions) {
    busyUnits = 0;
    busiestBytesPerSecond = 0;
    for (UnitSession session : sessions) {
      gapAtMillis.computeIfPresent(
          session.unit, (_, at) -> session.savedAtMillis >= at ? null : at);
      busyUnits += session.isBusy() ? 1 : 0;
      busiestBytesPerSecond =
          Math.max(busiestBytesPerSecond, session.share.bytesPerSecond(turn.millis()));
    }
    Quorum quorum = ledger.roster().quorum();
    long reached = peers.all().stream().filter(Peer::reachable).count() + 1;
    canSave = reached >= quorum.receipts();
    cutOff =
        peers.all().stream().filter(this::answers).count() + 1 < quorum.witnesses()
            || monitor.links().own().sendWaitMillis() > TRICKLE_WAIT_MILLIS;
    control.review(
        monitor.links(),
        monitor.spareHubs(),
        monitor.roundTripMillis(),
        monitor.clusterBytesPerSecond(),
        bundler.queuedBytes(),
        turn.millis());
    placement.tick(monitor.clusterBytesPerSecond(), turn.millis());
    Credit shared = sharedCredit(0, 0);
    long excessMillis = placement.excessMillis(monitor.links(), 0, turn.millis());
    for (UnitSession session : sessions) {
      if (session.isBusy() || session.share.gathersTooLong(shared)) {
        session.share.renew(
            shared, excessMillis, session.isKeptWaiting(), turn.millis(), session::send);
      }
    }
  }

  /** A unit that says hello may be comparing hubs, so it is told if it would be held here too. */
  void welcome(UnitSession session) {
    double bytesPerSecond = session.share.bytesPerSecond(turn.millis());
    boolean wouldWait =
        bytesPerSecond == 0
            ? turn.millis() - heldAtMillis < HOLDING_MEMORY_MILLIS
            : turn.millis() - heldLiveAtMillis < HOLDING_MEMORY_MILLIS
                && !control.isLight(bytesPerSecond, ledger.roster().units().size());
    Credit shared = sharedCredit(bytesPerSecond, wouldWait ? NEWCOMER_WAIT_MILLIS : 0);
    long excessMillis = placement.excessMillis(monitor.links(), bytesPerSecond, turn.millis());
    session.share.renew(shared, excessMillis, false, turn.millis(), session::send);
    placement.quotedNewcomer(bytesPerSecond, turn.millis());
  }

  private Credit sharedCredit(double addedBytesPerSecond, long waitMillis) {
    long receiptBytes = (long) RECEIPT_BYTES * ledger.roster().quorum().receipts() * busyUnits;
    // A quiet unit is busy with one record, and its gathering would save nothing.
    double share =
        RECEIPT_BYTES
            * placement.batchesPerSecond(turn.millis())
            * ledger.roster().quorum().receipts()
            / monitor.links().uplinkBytesPerSecond();
    double pressure = Math.clamp(share / FREE_RECEIPT_SHARE - 1, 0, 1);
    return new Credit(
        0,
        monitor.batching().unitMillis((long) (pressure * receiptBytes)),
        waitMillis + 4 * monitor.queueMillis(),
        placement.saveMillis(
            monitor.links(), monitor.roundTripMillis(), addedBytesPerSecond, turn.millis()));
  }

  /** A link outlasts a cut by several seconds. */
  private boolean answers(Peer peer) {
    return peer.direct() ? monitor.loadOf(peer) != null : peer.reachable();
  }

  /** The first few small backlogs go at once, since only many of them could make a queue. */
  private boolean passesAsSmall(Append append) {
    int bytes = append.run().byteSize();
    boolean passes = append.behind() == 0 && bytes <= smallBacklogs.balance(turn.millis());
    smallBacklogs.spend(passes ? bytes : 0.0, turn.millis());
    return passes;
  }

  private boolean allows(UnitSession session, boolean backlog) {
    return backlog
        ? control.allowsBacklog(turn.millis())
        : control.allowsLive(
            session.share.bytesPerSecond(turn.millis()),
            ledger.roster().units().size(),
            turn.millis());
  }

  /** It stays so when this hub's gap closes, as the other hubs may have one too. */
  private boolean isBehindGap(UnitSession session) {
    Long sinceMillis = gapAtMillis.get(session.unit);
    return sinceMillis != null && turn.millis() - sinceMillis > GAP_PATIENCE_MILLIS;
  }
}
