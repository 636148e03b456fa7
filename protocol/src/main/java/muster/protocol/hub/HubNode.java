package muster.protocol.hub;

import java.util.List;
import java.util.random.RandomGenerator;
import muster.proof.claim.Receipt;
import muster.proof.claim.Standing;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Run;
import muster.proof.roster.Roster;
import muster.protocol.Moment;
import muster.protocol.confirm.ConfirmationGatherer;
import muster.protocol.confirm.Confirmer;
import muster.protocol.intake.CheckPlan;
import muster.protocol.intake.Costs;
import muster.protocol.intake.HeadChecks;
import muster.protocol.intake.Intake;
import muster.protocol.intake.Listing;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.intake.PeerShares;
import muster.protocol.intake.WorkShare;
import muster.protocol.inventory.InventoryAnnouncer;
import muster.protocol.inventory.InventoryListener;
import muster.protocol.inventory.Witnesses;
import muster.protocol.link.Greetings;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.link.Routes;
import muster.protocol.node.AskerLane;
import muster.protocol.node.Effect;
import muster.protocol.node.Event;
import muster.protocol.node.HubSetup;
import muster.protocol.node.Node;
import muster.protocol.node.Turn;
import muster.protocol.node.Wanted;
import muster.protocol.repair.Donor;
import muster.protocol.repair.PullServer;
import muster.protocol.repair.Puller;
import muster.protocol.repair.UnrepairableDamage;
import muster.protocol.replica.Replica;
import muster.protocol.save.Admission;
import muster.protocol.save.Bundler;
import muster.protocol.save.Fanout;
import muster.protocol.save.LogRecovery;
import muster.protocol.save.LogSender;
import muster.protocol.save.ReceiptGatherer;
import muster.protocol.save.ReceiptSigner;
import muster.protocol.save.SharedRoom;
import muster.protocol.save.SignerChoice;
import muster.protocol.save.UnitService;
import muster.protocol.standing.CurrentStanding;
import muster.protocol.standing.Identity;
import muster.protocol.standing.RosterRepair;
import muster.protocol.standing.StandingRecovery;
import muster.protocol.wire.AttachmentMessage;
import muster.protocol.wire.ConfirmMessage;
import muster.protocol.wire.GrantMessage;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.InvitationMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.OwnLogMessage;
import muster.protocol.wire.PeerMessage;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.PeerMessage.BundleReceipt;
import muster.protocol.wire.PeerMessage.Explain;
import muster.protocol.wire.PeerMessage.Greeting;
import muster.protocol.wire.PeerMessage.InventoryUpdate;
import muster.protocol.wire.PeerMessage.Pull;
import muster.protocol.wire.PeerMessage.Pulled;
import muster.protocol.wire.PeerMessage.Resync;
import muster.protocol.wire.PeerMessage.RouteOffer;
import muster.protocol.wire.PeerMessage.RouteQuery;
import muster.protocol.wire.PeerMessage.Routed;
import muster.protocol.wire.PeerMessage.RoutedGreeting;
import muster.protocol.wire.SampleMessage;
import muster.protocol.wire.ServiceMessage;
import muster.protocol.wire.UnitMessage;
import muster.transport.flow.FeedingChoice;
import muster.transport.flow.LinkState;

/** One hub's protocol. It passes each event to the part that owns it, and runs their timers. */
public final class HubNode implements Node {
  private static final long IDLE_CHORES_MILLIS = 200;
  private static final long SLOW_CHORES_MILLIS = 500;

  private final Turn turn;
  private final Identity identity;
  private final LogsOnDisk onDisk;
  private final CurrentStanding currentStanding;
  private final Intake intake;
  private final Listing listing;
  private final PeerShares shares;
  private final Peers peers;
  private final LinkMonitor monitor;

  private final Routes routes;
  private final Witnesses witnesses;
  private final Greetings greetings;
  private final InventoryAnnouncer announcer;
  private final InventoryListener listener;
  private final StandingRecovery recovery;
  private final ReceiptGatherer gatherer;
  private final ReceiptSigner signer;

  private final SignerChoice signers;
  private final Bundler bundler;
  private final CheckPlan checkPlan;
  private final HeadChecks checks;
  private final SharedRoom room;
  private final UnitService desk;
  private final Puller puller;
  private final LogSender logs;
  private final LogRecovery logRecovery;
  private final OverheardHeads heartbeats;
  private final PeerRecords peerRecords;
  private final UnrepairableDamage salvage;
  private final Ingestion ingestion;
  private final OwnEnrolment enrolment;
  private final HeadAnnouncer headAnnouncer;
  private final Publisher publisher;
  private final ConfirmationGatherer confirmations;
  private final Confirmer confirmer;

  private boolean readWaits;
  private long behindRecords;
  private long choresAtMillis;
  private long slowChoresAtMillis;
  private long busyUntilMillis;
  private long wakeAtMillis = Long.MAX_VALUE;

  /**
   * Starts on a replica that has just been opened.
   *
   * @throws IllegalArgumentException if the setup's roster, key and cluster do not go together
   */
  public HubNode(HubSetup setup, Replica replica, Moment now) {
    RandomGenerator random = setup.random();
    int self = ReplicaSetup.hubId(setup);
    long syncedMark = replica.mark();
    turn = new Turn(now);
    identity = new Identity(setup, self, replica, turn);
    RosterRepair rosterRepair = new RosterRepair(replica);
    Roster enrolled = ReplicaSetup.ensureRoster(setup, replica, rosterRepair);
    onDisk = new LogsOnDisk(replica, syncedMark, enrolled, identity::loseRecords);
    currentStanding = new CurrentStanding(identity, rosterRepair, onDisk, replica, turn);
    intake = new Intake(replica, onDisk, turn);
    listing = intake.listing();
    shares = new PeerShares(turn);
    peers = new Peers(self, turn);
    monitor = new LinkMonitor(peers, turn);

    routes = new Routes(peers, turn);
    witnesses = new Witnesses(self, replica, turn);
    greetings =
        new Greetings(
            new Greetings.Self(setup.cluster(), setup.key(), identity.boot()),
            peers,
            turn,
            witnesses::lastSeen);
    announcer =
        new InventoryAnnouncer(
            onDisk, listing, currentStanding, peers, witnesses, monitor, random, turn);
    listener = new InventoryListener(onDisk, peers, witnesses, announcer, monitor, turn);
    recovery = new StandingRecovery(identity, rosterRepair, turn);
    logs = new LogSender(onDisk, intake, peers, witnesses, monitor, turn);
    gatherer = new ReceiptGatherer(onDisk, intake, logs, turn);
    signer = new ReceiptSigner(onDisk, intake, currentStanding, peers, monitor, gatherer, turn);
    signers = new SignerChoice(peers, monitor, turn);
    Fanout fanout =
        new Fanout(() -> onDisk.roster().quorum().receipts(), peers, monitor, signers, turn);
    bundler = new Bundler(peers, logs, fanout, monitor, gatherer, signer, random, turn);
    checkPlan =
        new CheckPlan(onDisk, witnesses::all, () -> monitor.batching().recordsPerSecond(), turn);
    room = new SharedRoom(replica, onDisk, intake, peers, witnesses, turn);
    Admission admission = new Admission(onDisk, intake, room, logs, monitor, turn);
    publisher =
        new Publisher(onDisk, currentStanding, intake, peers, witnesses, announcer, monitor, turn);
    logRecovery = new LogRecovery(onDisk, intake, logs, bundler, monitor, turn);
    desk =
        new UnitService(
            onDisk,
            intake,
            bundler,
            logs,
            gatherer,
            admission,
            monitor,
            publisher::isCurrentSince,
            turn);
    puller = new Puller(replica, onDisk, intake, peers, witnesses, monitor, random, turn);
    PullServer donations = new PullServer(monitor, logs::notPushed, turn);
    heartbeats = new OverheardHeads(intake::overhear, turn);
    peerRecords =
        new PeerRecords(self, onDisk, intake, heartbeats, signer, fanout, puller, donations);
    checks = new HeadChecks(onDisk, intake, checkPlan, peerRecords::take, turn);
    salvage = new UnrepairableDamage(replica, onDisk, identity, turn);
    ingestion = new Ingestion(onDisk, intake, turn);
    headAnnouncer = new HeadAnnouncer(peers, monitor, desk::heard, turn);
    confirmations =
        new ConfirmationGatherer(
            peers, witnesses::all, () -> monitor.links().uplinkBytesPerSecond(), random, turn);
    confirmer = new Confirmer(setup.key(), peers, checkPlan::await, turn);
    enrolment =
        new OwnEnrolment(
            onDisk, intake, currentStanding, rosterRepair, peers, witnesses, announcer, turn);
    choresAtMillis = now.millis();
    slowChoresAtMillis = now.millis();
    busyUntilMillis = now.millis();
    enrolment.enrol();
  }

  /** Answers {@link Effect.Serve} and {@link Effect.Fetch}, on any thread. */
  public Donor donor() {
    return new Donor(onDisk::written);
  }

  @Override
  public List<Effect> handle(Event event, Moment now) {
    turn.begin(now);
    switch (event) {
      case Event.Tick(LinkState links) -> woken(links);
      case Event.PeerUp(int hub) -> linked(hub, true);
      case Event.PeerDown(int hub) -> linked(hub, false);
      case Event.FromPeer(int hub, Message message) -> fromNeighbour(hub, message);

      case Event.UnitUp(long session, long unit) -> desk.open(session, unit);
      case Event.UnitDown(long session) -> desk.close(session);
      case Event.FromUnit(long session, Message message) -> desk.receive(session, message);
      case Event.Fetched(Pulled answer) -> logs.fetched(answer);
      case Event.Checked _ -> checked();
      case Event.ReadWaits(boolean waits) -> readWaits = waits;
      case Event.Synced(long mark) -> synced(mark);
      case Event.DiskState(boolean writable) -> diskState(writable);
      case Event.DamageFound _ -> enrolment.damageFound();
      case Event.Challenge(Hash nonce) -> announcer.challenge(nonce);
      case Event.FreshRead(long unit, long size) -> freshRead(unit, size);
      case Event.Ingest(long ticket, Run run) -> ingestion.take(ticket, run);
      case Event.ConfirmationsWanted(long ticket, Wanted wanted) ->
          confirmations.seek(ticket, wanted);
      case Event.ConfirmationsUnwanted(long ticket) -> confirmations.giveUp(ticket);
      case Event.Rechecked(AskerLane lane, long micros) -> rechecked(lane, micros);
      case Event.Suspect(int hub, String reason) -> peers.suspect(hub, reason);
      case Event.Stopping _ -> stopping();
      case Event.RetiredHubsWanted _ -> enrolment.wantRetiredHubs();
      case Event.NewShareKept(long bytes) -> room.keptNewShare(bytes);
    }
    runTimers();
    publisher.publish();
    return turn.end();
  }

  private void woken(LinkState links) {
    monitor.measured(links);
    if (wakeAtMillis != Long.MAX_VALUE) {
      monitor.late(turn.millis() - wakeAtMillis);
    }
    wakeAtMillis = Long.MAX_VALUE;
    heartbeats.tick(links.own().lagMillis());
  }

  private void linked(int hub, boolean up) {
    peers.linked(hub, up);
    logRecovery.linkChanged();

    greetings.tick();
  }

  private void fromNeighbour(int hub, Message message) {
    Peer peer = peers.get(hub);
    if (peer == null) {
      return;
    }
    WorkShare share = shares.of(hub, message, onDisk.roster().quorum().liars());
    if (share.isSpent()) {
      return;
    }
    share.charge(Costs.of(message));
    try {
      fromPeer(peer, message, share);
    } catch (MalformedException e) {
      // A neighbour does not answer for what it only passes on.
      if (!(message instanceof Routed)) {
        peers.suspect(peer, "it sent a malformed message");
      }
    }
  }

  private void fromPeer(Peer peer, Message message, WorkShare share) {
    switch (message) {
      case Bundle bundle -> checks.arrived(bundle, share);
      case BundleReceipt receipt -> receipt(peer, receipt, true);
      case PeerMessage.Signing word -> signer.told(peer, word);
      case InventoryUpdate update -> {
        listener.receive(peer, update, share);
        routes.updatedOverLink(peer);
      }
      case Pull pull -> peerRecords.serve(peer, pull, share);
      case Pulled pulled -> puller.receive(peer, pulled);
      case PeerMessage.Offer offer -> puller.offered(peer, offer);
      case Explain explain -> announcer.explain(peer, explain);
      case Resync resync -> announcer.resync(peer, resync);
      case PeerMessage.UpdateWanted wanted -> announcer.requests().receive(peer, wanted);
      case Greeting greeting -> {
        routes.greetedOverLink(peer);
        enrolment.greetedBy(peer, greeting);
        greetings.greeted(peer, greeting);
      }
      case RoutedGreeting routed -> {
        if (greetings.greeted(peer, routed, onDisk.roster())) {
          enrolment.greetedBy(peer, routed.greeting());
        }
      }
      case Message.StandingBody(Standing standing) -> {
        enrolment.learn(peer, standing);
        listener.takeEarly(peer, share);
      }
      case PeerMessage.Room said -> room.heard(peer, said);
      case PeerMessage.Spacing(long millis) -> peer.askSpacing(millis, turn.millis());
      case RouteQuery query -> routes.answer(peer, query);
      case RouteOffer offer -> routes.offered(peer, offer);
      case Routed routed -> routed(peer, routed, share);
      case ConfirmMessage.Confirm asked -> confirmer.receive(peer, asked);
      case ConfirmMessage.Confirmed reply -> confirmations.receive(peer, reply);
      case ConfirmMessage.Unconfirmed reply -> confirmations.receive(peer, reply);
      case Message.Ping _,
          SampleMessage _,
          AttachmentMessage _,
          GrantMessage _,
          InvitationMessage _,
          ServiceMessage _,
          OwnLogMessage _ -> {}
      case UnitMessage _, HubMessage _ -> throw new MalformedException("not a hub's message");
    }
  }

  private void routed(Peer neighbour, Routed routed, WorkShare share) {
    Peer source = routes.arrive(neighbour, routed);
    Message message = routed.message();
    // Records and routes go from neighbour to neighbour only.
    if (source != null && message instanceof BundleReceipt receipt) {
      receipt(source, receipt, false);
    } else if (source != null && message instanceof InventoryUpdate update) {
      listener.receive(source, update.signedPart(), share);
    } else if (source != null
        && !(message instanceof Pull
            || message instanceof RouteOffer
            || message instanceof PeerMessage.Room
            || message instanceof PeerMessage.Signing
            || message instanceof Greeting
            || message.carriesRecords())) {
      fromPeer(source, message, share);
    }
  }

  private void receipt(Peer peer, BundleReceipt message, boolean firstHand) {
    Receipt receipt = message.receipt();
    Standing standing = witnesses.standing(peer.hub(), receipt.standing());
    if (standing == null || receipt.hub() != peer.hub()) {
      return;
    }
    boolean believed = gatherer.add(message, standing, firstHand);
    Roster roster = onDisk.roster();
    if (firstHand && !believed) {
      peers.suspect(peer, "it sent a receipt with a bad signature");
    } else if (firstHand && standing.countsFor(peer.hub(), roster, roster.quorum().epoch())) {
      signers.signed(message);
    }
  }

  private void synced(long mark) {
    List<Roster> before = onDisk.holdings().everyRosterBranch();
    boolean grown = onDisk.synced(mark);
    followSyncs();
    boolean rosterChanged = !onDisk.holdings().everyRosterBranch().equals(before);
    if (identity.synced(mark) || rosterChanged || currentStanding.isMending()) {
      enrolment.refreshStanding();
    }
    if (grown) {
      announcer.stir();
      busyUntilMillis = turn.millis() + SLOW_CHORES_MILLIS;
    }
    intake.resume();
    signer.synced();
    bundler.joinReceipts();
    desk.synced();
    ingestion.synced();
  }

  private void followSyncs() {
    intake.room().syncWait().follow(intake.mark(), onDisk.syncedMark(), turn.millis());
  }

  private void freshRead(long unit, long size) {
    announcer.requests().readBegun();
    checkPlan.freshRead(unit, size, monitor.roundTripMillis());
  }

  private void checked() {
    checks.finish();
    signer.synced();
  }

  private void rechecked(AskerLane lane, long micros) {
    Standing standing = currentStanding.standing();
    boolean sound = identity.isEnrolled() && !standing.lost() && standing.damaged().isEmpty();
    confirmer.worked(lane, micros, onDisk.roster().cluster(), sound);
  }

  private void stopping() {
    checks.settleAll();
    witnesses.save();
  }

  private void diskState(boolean writable) {
    intake.room().setWritable(writable);
    if (writable) {
      turn.note("the disk takes writes again");
    } else {
      turn.warn("the disk refuses writes; reads go on, and writes resume when it has room");
      desk.diskFailed();
    }
  }

  private void runTimers() {
    long now = turn.millis();
    if (now >= choresAtMillis) {
      chores();
    }
    if (listing.pollGrown()) {
      announcer.stir();
      signer.listed();
    }
    if (now >= signer.dueAtMillis()) {
      signer.retry();
    }
    if (now >= bundler.dueAtMillis()) {
      bundler.flush();
    }
    if (now >= confirmations.dueAtMillis()) {
      confirmations.tick();
    }
    confirmer.tick(onDisk.holdings());
    checkPlan.setWaiting(readWaits, confirmer.isWaiting());
    if (now >= checks.dueAtMillis()) {
      checks.begin();
    }
    if (checks.pollCutBack()) {
      // An update can only say how logs have grown, so each peer gets a whole one.
      peers.all().forEach(Peer::restart);
      announcer.stir();
    }
    if (now >= announcer.dueAtMillis()) {
      announcer.announce(publisher.takesWrites());
    }

    long due = Math.min(choresAtMillis, Math.min(signer.dueAtMillis(), bundler.dueAtMillis()));
    due = Math.min(due, Math.min(checks.dueAtMillis(), announcer.dueAtMillis()));
    due = Math.min(due, Math.min(confirmations.dueAtMillis(), confirmer.dueAtMillis()));
    if (Math.max(due, now) < wakeAtMillis) {
      wakeAtMillis = Math.max(due, now);
      turn.emit(new Effect.WakeAt(wakeAtMillis * 1_000_000));
    }
  }

  private void chores() {
    long now = turn.millis();
    followSyncs();
    monitor.tick(
        intake.addedRecords() - puller.pulledRecords(),
        intake.addedBytes() - puller.pulledBytes(),
        new FeedingChoice.Progress(
            intake.addedRecords(), behindRecords, publisher.takesWrites(), now),
        intake.room().lagMillis(),
        onDisk.roster().quorum());
    greetings.tick();
    routes.tick(monitor.roundTripMillis(), monitor::isSilent);

    listener.tick();
    listing.review(witnesses.all());
    puller.tick();
    logRecovery.tick();

    room.tick();
    desk.tick();
    if (now >= slowChoresAtMillis) {
      slowChoresAtMillis = now + SLOW_CHORES_MILLIS;
      slowChores();
    }
    boolean busy =
        now < busyUntilMillis
            || puller.isBusy()
            || desk.isHolding()
            || logRecovery.isBusy()
            || heartbeats.isBusy();
    long busyMillis = monitor.batching().choresMillis(monitor.lateMillis());
    choresAtMillis = now + (busy ? busyMillis : IDLE_CHORES_MILLIS);
  }

  private void slowChores() {
    intake.expire(monitor.roundTripMillis());
    headAnnouncer.tick();
    enrolment.enrol();
    if (intake.room().writable()) {
      witnesses.tick();
    }
    recovery.check(onDisk.holdings(), witnesses.all());
    if (salvage.check(witnesses.all())) {
      witnesses.save();
      witnesses.clear();
      peers.all().forEach(Peer::restart);
    }
    enrolment.refreshStanding();
    publisher.survey(puller.pulledRecords(), puller.isCrawling(), desk.unsaved(), room);
    intake.room().setSavingStopped(room.haveFilledTogether());
    room.save();
    if (publisher.isStalled()) {
      ingestion.stalled();
    }
    behindRecords = SyncSummary.behindSaved(peers, witnesses, onDisk.stored());
  }
}
