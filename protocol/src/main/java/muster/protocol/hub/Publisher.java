package muster.protocol.hub;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.protocol.Moment;
import muster.protocol.intake.Intake;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.inventory.InventoryAnnouncer;
import muster.protocol.inventory.Witnesses;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.node.Effect;
import muster.protocol.node.Turn;
import muster.protocol.prove.Prover;
import muster.protocol.repair.CatchUpMeter;
import muster.protocol.save.SharedRoom;
import muster.protocol.standing.CurrentStanding;
import muster.protocol.view.Heard;
import muster.protocol.view.Holdings;
import muster.protocol.view.HubView;
import muster.protocol.view.SyncStatus;
import muster.protocol.view.Unsaved;
import org.jspecify.annotations.Nullable;

/** Tells the hub's readers what it holds and has heard, as a {@link HubView}. */
final class Publisher {
  private final LogsOnDisk onDisk;
  private final CurrentStanding currentStanding;
  private final Intake intake;
  private final Peers peers;
  private final Witnesses witnesses;
  private final InventoryAnnouncer announcer;
  private final LinkMonitor monitor;
  private final Turn turn;
  private final CatchUpMeter catchUp = new CatchUpMeter();
  private final Map<Integer, PeerPace> paces = new HashMap<>();
  private final Map<Integer, PeerSilence> silences = new HashMap<>();
  private @Nullable HubView published;
  private SyncStatus status =
      new SyncStatus(
          List.of(), 0, null, 0, false, 0, 0, Unsaved.NONE, 0, SyncStatus.Refusing.NOBODY);
  private Map<Integer, Heard> heard = Map.of();

  Publisher(
      LogsOnDisk onDisk,
      CurrentStanding currentStanding,
      Intake intake,
      Peers peers,
      Witnesses witnesses,
      InventoryAnnouncer announcer,
      LinkMonitor monitor,
      Turn turn) {
    this.onDisk = onDisk;
    this.currentStanding = currentStanding;
    this.intake = intake;
    this.peers = peers;
    this.witnesses = witnesses;
    this.announcer = announcer;
    this.monitor = monitor;
    this.turn = turn;
  }

  /** Takes the figures that are too costly to keep up with each event. */
  void survey(long pulledRecords, boolean crawling, Unsaved unsaved, SharedRoom room) {
    Holdings held = onDisk.stored();
    heard = intake.heard().all();
    long behindRecords = SyncSummary.behindRecords(witnesses, held);
    status =
        new SyncStatus(
            SyncSummary.peers(peers, witnesses, held, paces, this::silentMillis, turn),
            behindRecords,
            catchUp.read(turn.millis(), intake.addedRecords(), behindRecords),
            pulledRecords,
            crawling,
            intake.repeatedBytes(),
            intake.keptBytes(),
            unsaved,
            room.keptBackBytes(),
            room.refusing());
  }

  private long silentMillis(Peer peer) {
    return silences
        .computeIfAbsent(peer.hub(), _ -> new PeerSilence(turn.millis()))
        .look(peer, monitor.loadOf(peer) != null, turn.millis());
  }

  /** What readers and peers are told of the disk. */
  boolean takesWrites() {
    return intake.room().writable() && !isStalled();
  }

  /** Whether the disk has long left a write undone. */
  boolean isStalled() {
    return intake.room().syncWait().isStalled();
  }

  /** Whether readers now see all that was saved before that moment. */
  boolean isCurrentSince(Moment asked) {
    HubView view = published;
    return view != null
        && Prover.seemsCurrentSince(view, asked)
        && Prover.currentSince(view, asked);
  }

  /** Parts replace what they change, so comparing references finds any change at no cost. */
  @SuppressWarnings("ReferenceEquality")
  void publish() {
    HubView last = published;
    if (last != null
        && last.holdings() == onDisk.holdings()
        && last.witnesses() == witnesses.all()
        && last.standing() == currentStanding.standing()
        && last.writable() == takesWrites()
        && last.sync() == status) {
      return;
    }
    HubView view =
        new HubView(
            peers.self(),
            currentStanding.identity().isEnrolled(),
            currentStanding.isStoringRoster(),
            onDisk.holdings(),
            currentStanding.standing(),
            takesWrites(),
            witnesses.all(),
            announcer.own(),
            heard,
            status);
    published = view;
    turn.emit(new Effect.Publish(view));
  }
}
