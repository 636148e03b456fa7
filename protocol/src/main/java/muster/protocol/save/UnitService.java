package muster.protocol.save;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.proof.codec.MalformedException;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.log.UnitId;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.RosterChange;
import muster.proof.roster.UnitInfo;
import muster.proof.tree.Peaks;
import muster.protocol.Moment;
import muster.protocol.intake.Costs;
import muster.protocol.intake.Intake;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.intake.Outcome;
import muster.protocol.intake.WorkShare;
import muster.protocol.link.LinkMonitor;
import muster.protocol.node.Turn;
import muster.protocol.replica.Branch;
import muster.protocol.view.Heard;
import muster.protocol.view.Holdings;
import muster.protocol.view.Unsaved;
import muster.protocol.view.WaitReason;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.HubMessage.Refused.Cause;
import muster.protocol.wire.Message;
import muster.protocol.wire.UnitMessage;

/** Serves the units that are connected to this hub. */
public final class UnitService {
  private static final int SHARE_PERCENT = 5;

  /** The answer may be the whole roster. */
  private static final long HELLO_MICROS = 5_000;

  private static final long FILL_EVERY_MILLIS = 5_000;
  private static final long MAX_SHOWING_MILLIS = 2_000;

  private record Unsynced(long mark, UnitSession session, Entry entry) {}

  private record Asked(UnitMessage.Inquiry inquiry, Moment at) {}

  private final Predicate<Moment> currentSince;
  private final LogsOnDisk onDisk;
  private final Intake intake;
  private final Bundler bundler;
  private final LogSender logs;
  private final ReceiptGatherer gatherer;
  private final Admission admission;
  private final LinkMonitor monitor;
  private final Turn turn;
  private final Map<Long, UnitSession> sessions = new LinkedHashMap<>();

  /** Those with anything under way. The rest cost a tick nothing. */
  private final Set<UnitSession> engaged = new LinkedHashSet<>();

  private final UnitMemory memory;
  private final PartialRecords partials = new PartialRecords();
  private final UnitWaits waits = new UnitWaits();
  private final RosterUpdates rosterUpdates = new RosterUpdates();
  private final Deque<Unsynced> unsynced = new ArrayDeque<>();

  /** Those that wait for this hub to be current, oldest first. */
  private final SequencedMap<UnitSession, Asked> inquiries = new LinkedHashMap<>();

  /** By unit, so that a new connection brings no new share. */
  private final Map<Long, WorkShare> shares = new HashMap<>();

  private final RosterSpread rosterSpread;

  public UnitService(
      LogsOnDisk onDisk,
      Intake intake,
      Bundler bundler,
      LogSender logs,
      ReceiptGatherer gatherer,
      Admission admission,
      LinkMonitor monitor,
      Predicate<Moment> currentSince,
      Turn turn) {
    this.currentSince = currentSince;
    this.admission = admission;
    this.onDisk = onDisk;
    this.intake = intake;
    this.bundler = bundler;
    this.logs = logs;
    this.gatherer = gatherer;
    this.monitor = monitor;
    this.turn = turn;
    this.rosterSpread = new RosterSpread(turn.millis());
    this.memory = new UnitMemory(engaged, turn);
  }

  public void open(long id, long unit) {
    sessions.put(id, new UnitSession(id, unit, rosterUpdates, turn));
  }

  public void close(long id) {
    UnitSession session = sessions.remove(id);
    if (session != null) {
      session.closed = true;
      engaged.remove(session);
      inquiries.remove(session);
      memory.closed(session);
    }
  }

  /** The last head of each unit that is connected. */
  public Stream<Heard> heard() {
    return sessions.values().stream()
        .map(s -> intake.heard().last(s.unit))
        .filter(Objects::nonNull);
  }

  public boolean isHolding() {
    return engaged.stream().anyMatch(UnitSession::isHolding);
  }

  public Unsaved unsaved() {
    List<Unsaved.Log> waiting = new ArrayList<>();
    for (UnitSession session : engaged) {
      WaitReason reason =
          session.isKeptWaiting() ? admission.reasonFor(session) : logs.reasonFor(session);
      if (reason != null) {
        long millis = turn.millis() - session.savedAtMillis;
        waiting.add(new Unsaved.Log(session.unit, reason, session.unsavedRecords(), millis));
      }
    }
    waiting.sort(Comparator.comparingLong(Unsaved.Log::millis).reversed());
    return new Unsaved(logs.windowBytes(), waiting);
  }

  public void receive(long id, Message received) {
    UnitSession session = sessions.get(id);
    if (session == null || session.closed || received instanceof Message.Ping) {
      return;
    }
    Message message = partials.join(session, received);
    if (message == null) {
      return;
    }
    engaged.add(session);
    if (!session.isBusy()) {
      session.beginsToWait();
    }
    switch (message) {
      case UnitMessage.Hello hello -> {
        session.share.began(hello.log().size(), (double) hello.bytesPerSecond(), turn.millis());
        if (logs.listings.isAfterOutage()) {
          session.share.excuseBacklog();
        }
      }
      case UnitMessage.Append append -> session.saw(append);
      default -> {}
    }
    if (session.isHolding() || !takes(session, message)) {
      session.hold(message);
    } else {
      serve(session, message);
    }
  }

  /**
   * A refusal ends the link, and the unit then encrypts all that it has not heard of as accepted.
   * So the answers for what was written go first, or its log would fork.
   */
  private boolean takes(UnitSession session, Message message) {
    boolean owesAnswers =
        message instanceof UnitMessage.Append append
            && session.mayPredateProtection(append.run(), onDisk.roster())
            && intake.room().writable()
            && unsynced.stream().anyMatch(one -> one.session() == session);
    return !owesAnswers && admission.takes(session, message);
  }

  private void serve(UnitSession session, Message message) {
    WorkShare share = shares.computeIfAbsent(session.unit, _ -> new WorkShare(SHARE_PERCENT, turn));
    if (share.isSpent()) {
      session.refuse(Cause.BUSY, HubMessage.Refused.WASTEFUL.text());
      return;
    }
    long wastedMicros = intake.wastedMicros();
    long addedRecords = intake.addedRecords();
    answer(session, message);
    share.charge(intake.wastedMicros() - wastedMicros);
    if (intake.addedRecords() == addedRecords) {
      share.charge(message instanceof UnitMessage.Hello ? HELLO_MICROS : Costs.SIGNATURE);
    }
  }

  private void answer(UnitSession session, Message message) {
    if (message instanceof UnitMessage.Hello hello) {
      session.rosters = List.of(hello.roster());
      session.greetedUnder = onDisk.roster();
      session.roaming = hello.roaming();
      session.share.pacesItself = hello.level().includes(ReleaseLevel.V0_5);
    }
    // Before any refusal, so that a unit learns of its revocation from the authority's signature.
    session.updateRoster(onDisk.holdings());
    if (!admit(session)) {
      return;
    }
    switch (message) {
      case UnitMessage.Hello hello -> welcome(session, hello);
      case UnitMessage.Append append when !session.rosters.isEmpty() -> append(session, append);
      case UnitMessage.Reserve reserve when !session.rosters.isEmpty() ->
          memory.ask(session, reserve);
      case UnitMessage.ShowRoster(Run run) when run.unit() == UnitId.ROSTER -> takeShownRoster(run);
      case UnitMessage.Doubt doubt when !session.rosters.isEmpty() -> gatherer.doubt(doubt.hub());
      case UnitMessage.Inquiry inquiry when !session.rosters.isEmpty() ->
          inquiries.putLast(session, new Asked(inquiry, turn.now()));
      default -> session.refuse(Cause.MALFORMED, "expected a hello, and then appends");
    }
  }

  public void synced() {
    while (!unsynced.isEmpty() && unsynced.getFirst().mark() <= onDisk.syncedMark()) {
      Unsynced done = unsynced.removeFirst();
      done.session().send(new HubMessage.Accepted(done.entry()));
    }
  }

  /** Sends the units elsewhere when the disk fails, as they would wait in vain here. */
  public void diskFailed() {
    sessions.values().forEach(this::admit);
  }

  public void tick() {
    admission.tick(engaged);
    engaged.removeIf(session -> !session.isBusy() && session.reservedBytes == 0);
    serveHeld();
    memory.tick();
    rosterSpread.tick(onDisk.holdings(), sessions.values(), turn.millis());
    for (UnitSession session : engaged) {
      showProgress(session);
    }
    answerInquiries();
  }

  /** Shows a unit the receipts that there are, if they have not become enough in good time. */
  private void showProgress(UnitSession session) {
    long waitedMillis = session.shownAtMillis - session.savedAtMillis;
    long dueMillis =
        250 + 4 * monitor.roundTripMillis() + Math.min(waitedMillis, MAX_SHOWING_MILLIS);
    if (session.waiting != null && turn.millis() - session.shownAtMillis >= dueMillis) {
      session.shownAtMillis = turn.millis();
      gatherer.sendProgress(session);
    }
  }

  private void answerInquiries() {
    while (!inquiries.isEmpty() && currentSince.test(inquiries.firstEntry().getValue().at())) {
      Map.Entry<UnitSession, Asked> oldest = inquiries.pollFirstEntry();
      UnitSession session = oldest.getKey();
      UnitMessage.Inquiry inquiry = oldest.getValue().inquiry();
      session.send(new HubMessage.Finding(inquiry.number(), ahead(session, inquiry.log())));
      if (inquiry.log().unit() == session.unit && inquiry.log().size() > 0) {
        askToFill(session, inquiry.log());
      }
    }
  }

  /** For each branch that goes on from a log, a seal at that log's size. */
  private List<Seal> ahead(UnitSession session, Entry log) {
    return onDisk.holdings().branches(session.unit).stream()
        .filter(branch -> log.size() < branch.size() && branch.holds(log.size(), log.root()))
        .map(branch -> branch.seal().at(branch, log.size()))
        .toList();
  }

  /** Whoever has had least lately goes next. */
  private void serveHeld() {
    Queue<UnitSession> holding =
        new PriorityQueue<>(
            Comparator.comparingDouble(session -> session.share.bytesPerSecond(turn.millis())));
    engaged.stream().filter(UnitSession::isHolding).forEach(holding::add);
    while (!holding.isEmpty()) {
      UnitSession session = holding.remove();
      if (session.isHolding() && !session.closed && takes(session, session.nextHeld())) {
        serve(session, session.release());
        holding.add(session);
      }
    }
  }

  private boolean admit(UnitSession session) {
    UnitInfo unit = onDisk.roster().unit(session.unit);
    if (unit == null) {
      session.refuse(
          Cause.NOT_ENROLLED, "this key is not on the roster; ask for it to be enrolled");
    } else if (unit.cutOff() != null) {
      session.refuse(Cause.REVOKED, "this key has been revoked; enrol a new one");
    } else if (!intake.room().writable()) {
      session.refuse(Cause.DISK_FULL, "this hub cannot write to its disk; use another hub");
    }
    return !session.closed;
  }

  /**
   * A unit may have joined with a change that was never submitted. So it cannot bring a fork, other
   * hubs, a release or new keys, each of which can stop all saving. Of a replaced key's branch, the
   * intake takes only what the authority has named as abandoned.
   */
  private void takeShownRoster(Run run) {
    if (onDisk.roster().keyChain().outranks(run.head().keyChain())
        || (run.start() == onDisk.writtenSize(UnitId.ROSTER)
            && run.head().keyChain().equals(onDisk.roster().keyChain())
            && run.records().stream().allMatch(UnitService::needsNoCheck))) {
      intake.pushOld(run);
    }
  }

  private static boolean needsNoCheck(FieldRecord record) {
    try {
      RosterChange change = RosterChange.from(record);
      return !(change instanceof RosterChange.ChangeHubs
          || change instanceof RosterChange.SetRelease);
    } catch (MalformedException _) {
      return false;
    }
  }

  private void welcome(UnitSession session, UnitMessage.Hello hello) {
    // Records under unchecked heads would be sent again, or make this hub seem to be behind.
    intake.settle(session.unit);
    Holdings held = onDisk.holdings();
    if (!held.roster().quorum().contains(bundler.self())) {
      session.refuse(Cause.BUSY, "this hub has been retired; use another hub");
      return;
    }
    List<Entry> tips = held.branches(session.unit).stream().map(Branch::entry).toList();
    List<Seal> ahead = ahead(session, hello.log());
    session.shownSize = tips.stream().mapToLong(Entry::size).max().orElse(0);
    admission.welcome(session, waits.millis(session.unit, engaged, turn.millis()));
    session.send(new HubMessage.Welcome(tips, ahead, intake.kept(session.unit)));
  }

  private void append(UnitSession session, UnitMessage.Append append) {
    Run run = append.run();
    Head head = run.head();
    session.reservedBytes = append.leftOf(session.reservedBytes);
    if (head.unit() != session.unit || run.end() != head.size()) {
      session.refuse(Cause.MALFORMED, "a run must be of the unit's own log, and end at its head");
    } else if (!intake.heard().hear(head)) {
      session.refuse(Cause.BAD_SIGNATURE, "the head is not signed by this unit's key");
    } else if (run.records().isEmpty()) {
      touch(session, append);
    } else if (session.mayPredateProtection(run, onDisk.roster())) {
      session.refuse(Cause.BUSY, HubMessage.Refused.BEFORE_PROTECTION.text());
    } else {
      write(session, append);
    }
  }

  /** An empty run: a heartbeat, or a request for receipts. */
  private void touch(UnitSession session, UnitMessage.Append append) {
    Run run = append.run();
    Entry entry = run.head().entry();
    intake.settle(session.unit);
    if (run.before() != null) {
      session.peaks = run.before();
    }
    bundler.heartbeat(run.head());
    if (onDisk.hasWritten(entry)) {
      acknowledge(session, entry);
    } else if (intake.kept(session.unit).stream().anyMatch(kept -> kept.tip().equals(entry))) {
      acknowledge(session, entry);
      askToFill(session, entry);
    } else if (onDisk.roster().lastForcedEpoch() > 0 || entry.size() <= session.shownSize) {
      // A forced change, or damage here, may have left the unit with the only copy.
      askToFill(session, entry);
    }
    if (append.wantsReceipts() && entry.size() > 0) {
      session.savedSize = Math.min(session.savedSize, entry.size() - 1);
      await(session, append);
    }
  }

  private void write(UnitSession session, UnitMessage.Append append) {
    Run run = append.run();
    Peaks before = run.before() != null ? run.before() : session.peaks;
    if (before == null || before.size() != run.start()) {
      session.refuse(Cause.MALFORMED, "a run that does not continue the last needs its peaks");
      return;
    }
    int branches = onDisk.written(session.unit).size();
    Outcome outcome = intake.accept(run.withBefore(before));
    if (outcome == null) {
      session.refuse(Cause.BUSY, "this log has too many gaps at this hub; use another hub");
      return;
    }
    switch (outcome) {
      case MISMATCH, UNSIGNED, OUTRANKED ->
          session.refuse(Cause.BAD_SIGNATURE, "the records are not those that the head signs");
      case TOO_NEW ->
          session.refuse(
              Cause.BUSY,
              "these records need a release that this hub's roster has yet to turn on; they stay"
                  + " queued until the change of `muster roster set --release` reaches a hub");
      case KEYLESS -> session.refuseForLackOfOrder(onDisk.holdings());
      case FORK_REFUSED ->
          session.refuse(
              Cause.TOO_MANY_FORKS,
              "this key's log has forked too often; bring its unsaved records to a hub with"
                  + " `muster carry` on its folder, or `muster export` and `muster ingest`, and enrol a new key");
      case ADDED, HELD, GAP -> {
        if (branches > 0 && onDisk.written(session.unit).size() > branches) {
          turn.warn("log " + session.unit + " has forked; it may have been restored or cloned");
        }
        session.peaks = before.appendAll(FieldRecord.leafHashes(run.records()));
        spread(session, append, outcome);
      }
    }
  }

  private void spread(UnitSession session, UnitMessage.Append append, Outcome outcome) {
    Entry entry = append.run().head().entry();
    acknowledge(session, entry);
    if (outcome != Outcome.GAP) {
      session.shownSize = Math.max(session.shownSize, entry.size());
    }
    if (append.wantsReceipts()) {
      if (outcome == Outcome.HELD && !intake.listing().leavesOut(entry)) {
        logs.skip(session, append.run());
      }
      await(session, append);
    } else if (outcome != Outcome.GAP) {
      logs.filled(session, entry);
    }
    if (outcome == Outcome.GAP) {
      askToFill(session, entry);
    }
  }

  private void askToFill(UnitSession session, Entry entry) {
    boolean due = turn.millis() - session.fillAtMillis > FILL_EVERY_MILLIS;
    Intake.Span gap = due ? intake.gapBefore(entry) : null;
    if (gap != null) {
      session.fillAtMillis = turn.millis();
      session.send(new HubMessage.Fill(gap.from(), gap.to()));
    }
  }

  private void acknowledge(UnitSession session, Entry entry) {
    unsynced.add(new Unsynced(intake.mark(), session, entry));
    synced();
  }

  private void await(UnitSession session, UnitMessage.Append append) {
    Entry entry = append.run().head().entry();
    if (session.roaming && bundler.reachesNobody()) {
      // The sides of a partition can add up to a save, even if one is a single hub.
      intake.listing().listUpTo(entry.unit(), entry.size());
    }
    session.waiting = entry;
    if (logs.want(session, append)) {
      bundler.ask(session, entry);
    }
  }
}
