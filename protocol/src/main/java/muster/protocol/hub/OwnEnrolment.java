package muster.protocol.hub;

import java.util.List;
import muster.proof.claim.Standing;
import muster.proof.codec.MalformedException;
import muster.proof.roster.Roster;
import muster.protocol.intake.Intake;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.inventory.InventoryAnnouncer;
import muster.protocol.inventory.Witnesses;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.node.Effect;
import muster.protocol.node.Turn;
import muster.protocol.standing.CurrentStanding;
import muster.protocol.standing.Identity;
import muster.protocol.standing.RosterRepair;
import muster.protocol.wire.PeerMessage;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the hub's standing, and the set of peers that it links with, in step with what it learns.
 */
final class OwnEnrolment {
  private final LogsOnDisk onDisk;
  private final Intake intake;
  private final CurrentStanding currentStanding;
  private final Identity identity;
  private final RosterRepair rosterRepair;
  private final Peers peers;
  private final Witnesses witnesses;
  private final InventoryAnnouncer announcer;
  private final Turn turn;
  private final PeerSelection peerSelection;
  private Effect.@Nullable Enrolled enrolled;

  OwnEnrolment(
      LogsOnDisk onDisk,
      Intake intake,
      CurrentStanding currentStanding,
      RosterRepair rosterRepair,
      Peers peers,
      Witnesses witnesses,
      InventoryAnnouncer announcer,
      Turn turn) {
    this.onDisk = onDisk;
    this.intake = intake;
    this.currentStanding = currentStanding;
    this.identity = currentStanding.identity();
    this.rosterRepair = rosterRepair;
    this.peers = peers;
    this.witnesses = witnesses;
    this.announcer = announcer;
    this.turn = turn;
    this.peerSelection =
        new PeerSelection(
            peers.self(), identity.oldestNeededEpoch(onDisk.holdings()), turn.millis());
  }

  void greetedBy(Peer peer, PeerMessage.Greeting greeting) {
    identity.greetedBy(peer.hub(), greeting.yours(), onDisk.roster());
    refreshStanding();
    announcer.stir();
  }

  void learn(Peer peer, Standing standing) {
    if (standing.isPadded(onDisk.roster())) {
      MalformedException.require(
          !onDisk.roster().hasPrefix(standing.roster()),
          "a standing names what is not on its roster");
      return;
    }
    witnesses.introduce(peer.hub(), standing);
    identity.learn(standing, onDisk.roster());
    refreshStanding();
    announcer.stir();
  }

  void damageFound() {
    identity.checkDisk();
    rosterRepair.mendFrom(onDisk.holdings().everyRosterBranch());
    refreshStanding();
  }

  void wantRetiredHubs() {
    peerSelection.wantRetired(turn.millis());
  }

  void refreshStanding() {
    if (currentStanding.refresh()) {
      intake.listing().listAll();
      announcer.stir();
      enrol();
    }
  }

  void enrol() {
    Roster roster = onDisk.roster();
    long now = turn.millis();
    peerSelection.note(identity.oldestNeededEpoch(onDisk.holdings()), intake.keptBytes() > 0, now);
    boolean apart = identity.hasYielded() || !identity.isEnrolled();
    Effect.Enrolled next =
        new Effect.Enrolled(roster, apart ? List.of() : peerSelection.linked(roster, now));
    peers.enrol(next.peers(), peerSelection.partners(roster));
    if (!next.equals(enrolled)) {
      enrolled = next;
      witnesses.enrol(roster);
      turn.emit(next);
    }
  }
}
