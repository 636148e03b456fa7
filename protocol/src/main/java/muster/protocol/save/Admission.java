package muster.protocol.save;

import java.util.Collection;
import muster.protocol.intake.Intake;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.link.LinkMonitor;
import muster.protocol.node.Turn;
import muster.protocol.save.BacklogRation.Shortage;
import muster.protocol.view.WaitReason;
import muster.protocol.wire.HubMessage.Credit;
import muster.protocol.wire.HubMessage.Refused.Cause;
import muster.protocol.wire.Message;
import muster.protocol.wire.UnitMessage.Append;
import muster.protocol.wire.UnitMessage.Hello;
import muster.transport.flow.HubLoad;
import muster.transport.rate.RateMeter;

/**
 * Says whose records the hub accepts now, and gives each unit its credit. That depends on this
 * hub's own disk, cores and downlink, and never on how its peers are doing.
 */
public final class Admission {
  private static final double PAUSE_AT_PRESSURE = 0.5;

  /** Units gather for the sake of the uplink only once their receipts take this much of it. */
  private static final double FREE_RECEIPT_SHARE = 0.2;

  /** Under the queues that shrink the peers' windows, so that backlogs give way first. */
  private static final int FULL_DOWNLINK_MILLIS = 15;

  private static final int FULL_CORES_MILLIS = 40;
  private static final long FULL_MEMORY_MILLIS = 2_000;

  /** With such a queue for its cores or its downlink, a wide credit would only lengthen that. */
  private static final int LONG_QUEUE_MILLIS = 100;

  /** However little the ration leaves, each unit has a batch taken this often. */
  private static final long OWN_TURN_MILLIS = 1_000;

  /** For the sake of the cores, it keeps no more of a unit's writing in the outbox than this. */
  private static final int MOST_HELD_SECONDS = 3;

  /** For so long after its start, a hub that has yet to hear from every peer takes no backlogs. */
  private static final long LINKING_MILLIS = 800;

  /** Units that come back more often than this are a crowd. */
  private static final double CROWD_PER_SECOND = 8;

  private static final long CROWD_MEMORY_MILLIS = 500;
  private static final long HOLDING_MEMORY_MILLIS = 1_000;
  private static final long NEWCOMER_WAIT_MILLIS = 5_000;

  /** Receipts are this large for each signer, with their parity. */
  private static final int RECEIPT_BYTES = 150;

  private final LogsOnDisk onDisk;
  private final Intake intake;
  private final SharedRoom room;
  private final LogSender logs;
  private final LinkMonitor monitor;
  private final Turn turn;
  private final BacklogRation ration;
  private final Placement placement;
  private final RateMeter returns;
  private final long startedAtMillis;
  private int busyUnits;
  private long downlinkFullAtMillis;
  private long coresFullAtMillis = Long.MIN_VALUE / 2;
  private long heldAtMillis = Long.MIN_VALUE / 2;

  public Admission(
      LogsOnDisk onDisk,
      Intake intake,
      SharedRoom room,
      LogSender logs,
      LinkMonitor monitor,
      Turn turn) {
    this.onDisk = onDisk;
    this.intake = intake;
    this.room = room;
    this.logs = logs;
    this.monitor = monitor;
    this.turn = turn;
    this.ration = new BacklogRation(turn.millis());
    this.placement = new Placement(turn.millis());
    this.returns = new RateMeter(CROWD_MEMORY_MILLIS, turn.millis());
    this.startedAtMillis = turn.millis();
    // Until the downlink has been measured, all the units that have waited could overflow it.
    this.downlinkFullAtMillis = turn.millis();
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
      if (session.waiting == null || !logs.listings.canSave()) {
        session.turnAway(
            Cause.DISK_FULL,
            "this unit has used its share of the hubs' disks; its records wait until they have more room");
      }
      return false;
    }
    int bytes = append.run().byteSize();
    if (isDiskBehind()
        || (append.behind() > 0 && isLinking())
        || (isRationed(session) && !ration.hasRoom(turn.millis()))) {
      heldAtMillis = turn.millis();
      return false;
    }
    ration.took(bytes, turn.millis());
    session.share.took(bytes, turn.millis());
    if (append.behind() == 0) {
      placement.took(bytes, turn.millis());
    }
    return true;
  }

  /** Why a session is kept waiting. */
  WaitReason reasonFor(UnitSession session) {
    return session.awaitsMemory || !isRationed(session) ? WaitReason.DISK : WaitReason.BUSY;
  }

  /** A path that is first timed behind a queue of backlogs would never show that queue. */
  private boolean isLinking() {
    return turn.millis() - startedAtMillis < LINKING_MILLIS
        && logs.listings.heardPeers() + 1 < onDisk.roster().quorum().hubs().size();
  }

  private boolean isDiskBehind() {
    return intake.room().pressure() > PAUSE_AT_PRESSURE;
  }

  private boolean isRationed(UnitSession session) {
    // Packets that wait for full cores look as if they had waited in the link.
    boolean linkIsShort =
        isDownlinkFull() && turn.millis() - coresFullAtMillis > FULL_MEMORY_MILLIS;
    // Where cores are short, larger runs are cheaper. On a full link they only wait longer.
    return ration.applies()
        && session.share.idleMillis(turn.millis()) < OWN_TURN_MILLIS
        && (linkIsShort
            || !session.share.isBehindBy(MOST_HELD_SECONDS, session.heldBytes(), turn.millis()))
        && logs.isHeavy(session)
        && logs.hasBacklog(session, isDownlinkFull() ? 0.75 : 2);
  }

  private boolean isDownlinkFull() {
    return turn.millis() - downlinkFullAtMillis < FULL_MEMORY_MILLIS;
  }

  private void reviewRation() {
    HubLoad own = monitor.links().own();
    // Packets from hubs may have waited in their senders' uplinks, but those of units have not.
    boolean downlinkFull =
        Math.min(own.linkMillis(), monitor.links().unitQueueMillis()) > FULL_DOWNLINK_MILLIS;
    downlinkFullAtMillis = downlinkFull ? turn.millis() : downlinkFullAtMillis;
    Shortage shortage =
        own.lagMillis() > FULL_CORES_MILLIS
            ? Shortage.CORES
            : downlinkFull ? Shortage.DOWNLINK : Shortage.NONE;
    coresFullAtMillis = shortage == Shortage.CORES ? turn.millis() : coresFullAtMillis;
    // In a partition accepting comes first, even on a side that can save.
    ration.review(
        shortage,
        logs.isSaving() && logs.listings.canSaveAndProve(),
        intake.addedBytes(),
        logs.ownLoad.usualPart(),
        turn.millis());
  }

  void tick(Collection<UnitSession> sessions) {
    busyUnits = (int) sessions.stream().filter(UnitSession::isBusy).count();
    logs.ownLoad.review(
        sessions, intake.addedBytes(), intake.acceptedBytes(), !logs.isFull(), turn.millis());
    reviewRation();
    placement.tick(monitor.clusterBytesPerSecond(), turn.millis());
    Credit shared = sharedCredit(0, 0);
    long excessMillis = placement.excessMillis(monitor.links(), 0, turn.millis());
    int lagMillis = monitor.links().own().lagMillis();
    for (UnitSession session : sessions) {
      if (session.isBusy() || session.share.isHeldTooTightly(shared)) {
        boolean waits = session.isKeptWaiting() || logs.hasBacklog(session, 2);
        session.share.renew(shared, excessMillis, lagMillis, waits, turn.millis(), session::send);
      }
    }
  }

  /** A unit that says hello may be comparing hubs, so it is told if it would be held here too. */
  void welcome(UnitSession session, long waitMillis) {
    double bytesPerSecond = session.share.bytesPerSecond(turn.millis());
    returns.add(bytesPerSecond == 0 ? 1 : 0, turn.millis());
    // A crowd's first batches would overflow the downlink before any queue could show.
    if (returns.perSecond(turn.millis()) > CROWD_PER_SECOND) {
      downlinkFullAtMillis = turn.millis();
    }
    boolean wouldWait =
        (bytesPerSecond == 0 || bytesPerSecond >= Hello.BUSY_BYTES_PER_SECOND)
            && (turn.millis() - heldAtMillis < HOLDING_MEMORY_MILLIS || logs.isFull());
    Credit shared =
        sharedCredit(
            bytesPerSecond,
            Math.max(
                wouldWait ? NEWCOMER_WAIT_MILLIS : 0, logs.listings.canSave() ? waitMillis : 0));
    long excessMillis = placement.excessMillis(monitor.links(), bytesPerSecond, turn.millis());
    session.share.renew(
        shared,
        excessMillis,
        monitor.links().own().lagMillis(),
        false,
        turn.millis(),
        session::send);
    placement.quotedNewcomer(bytesPerSecond, turn.millis());
  }

  private long creditBytes() {
    if (isDownlinkFull()) {
      return Credit.MIN_BYTES;
    }
    return monitor.links().own().intakeMillis() > LONG_QUEUE_MILLIS
        ? Credit.FIRST_BYTES
        : Math.max(Credit.FIRST_BYTES, UnitMemory.MAX_RESERVED_BYTES / (1 + busyUnits));
  }

  private Credit sharedCredit(double addedBytesPerSecond, long waitMillis) {
    long receiptBytes = (long) RECEIPT_BYTES * onDisk.roster().quorum().receipts() * busyUnits;
    // A quiet unit is busy with one record, and its gathering would save nothing.
    double share =
        RECEIPT_BYTES
            * placement.batchesPerSecond(turn.millis())
            * onDisk.roster().quorum().receipts()
            / monitor.links().uplinkBytesPerSecond();
    double pressure = Math.clamp(share / FREE_RECEIPT_SHARE - 1, 0, 1);
    return new Credit(
        creditBytes(),
        monitor.batching().unitMillis((long) (pressure * receiptBytes)),
        waitMillis + 4 * monitor.queueMillis(),
        placement.saveMillis(
            monitor.links(), monitor.roundTripMillis(), addedBytesPerSecond, turn.millis()));
  }
}
