package muster.protocol.save;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.protocol.intake.Intake;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.inventory.Witnesses;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peers;
import muster.protocol.node.Effect;
import muster.protocol.node.Turn;
import muster.protocol.repair.Donor;
import muster.protocol.replica.Branch;
import muster.protocol.save.LogCursor.Flight;
import muster.protocol.save.LogCursor.State;
import muster.protocol.view.WaitReason;
import muster.protocol.wire.Lane;
import muster.protocol.wire.PeerMessage.Pull;
import muster.protocol.wire.PeerMessage.Pulled;
import muster.protocol.wire.UnitMessage.Append;
import muster.protocol.wire.Want;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the records that go to the other hubs next: the oldest unsent ones of the log whose turn
 * it is, while the {@link SaveWindow} has room. The disk is the queue, so a log that has waited
 * sends longer runs, and none sends beyond a hole.
 */
public final class LogSender {
  private static final int MIN_TURN_BYTES = 4 << 10;
  private static final int MAX_TURN_BYTES = 256 << 10;

  /** So the link stays busy while the receipts for one turn come back. */
  private static final int TURNS_IN_A_WINDOW = 10;

  /** Below this, a turn's receipts and parity are a large part of it. */
  private static final int CHEAP_TURN_BYTES = 16 << 10;

  private static final int MAX_READS = 32;
  private static final int MAX_READ_BYTES = 2 << 20;

  /**
   * One log's part of a bundle.
   *
   * @param waiter the session that wants receipts, if any does
   * @param end the log at the end of the run, which may be short of its head
   */
  record Push(@Nullable UnitSession waiter, Run run, Entry end) {}

  final LogCursors cursors;
  final PeerListings listings;
  final SaveWindow window;
  final EvenShare share;
  final OwnLoad ownLoad;

  private final LogsOnDisk onDisk;
  private final Intake intake;
  private final Peers peers;
  private final Turn turn;
  private final Offers offers;
  private final LogTurns turns = new LogTurns();
  private final UnsentRuns.Budget memory = new UnsentRuns.Budget();
  private final Map<Long, LogCursor> reads = new HashMap<>();
  private long lastRead;

  /** When the newest flight that has arrived was sent. */
  long arrivedSentAtMillis = Long.MIN_VALUE / 2;

  private long savedAtMillis = Long.MIN_VALUE / 2;

  public LogSender(
      LogsOnDisk onDisk,
      Intake intake,
      Peers peers,
      Witnesses witnesses,
      LinkMonitor monitor,
      Turn turn) {
    this.onDisk = onDisk;
    this.intake = intake;
    this.peers = peers;
    this.turn = turn;
    this.cursors = new LogCursors(onDisk);
    this.listings = new PeerListings(onDisk, peers, witnesses, monitor, turn);
    this.offers = new Offers(peers, witnesses, monitor, turn);
    this.share = new EvenShare(turn.millis());
    this.ownLoad = new OwnLoad(turn.millis());
    this.window = new SaveWindow(turn.millis());
  }

  long windowBytes() {
    return window.bytes();
  }

  /**
   * The part of a pull that pushes are not about to bring, if any. Each record has one carrier, and
   * after a fork or a restart this hub lists records that it has yet to push. What was lost can
   * always be pulled, and so can a single record, which may be an audit.
   */
  public @Nullable Want notPushed(Want want) {
    for (LogCursor log : cursors.of(want.unit())) {
      long arrived = log.flights.isEmpty() ? log.next : log.flights.getFirst().start();
      Branch branch = cursors.branchOf(log);
      if (branch != null
          && log.timeouts == 0
          && log.hasUnsent()
          && arrived < want.size()
          && want.size() > want.from() + 1
          && (isListedAhead(log) || onDisk.written(log.unit).size() > 1)
          && isOf(want, branch)) {
        return Donor.startOf(want, branch) >= arrived
            ? null
            : new Want(
                log.unit,
                want.from(),
                arrived,
                want.root() == null ? null : branch.rootAt(arrived),
                want.haves());
      }
    }
    return want;
  }

  /** Whether this hub lists more of a log than it has sent. It lists a fork whole in any case. */
  private boolean isListedAhead(LogCursor log) {
    return !intake.listing().leavesOut(log.tip) || intake.listing().listedOf(log.unit) > log.next;
  }

  private boolean isOf(Want want, Branch branch) {
    return want.root() == null
        ? branch.size() == Branch.longest(onDisk.written(want.unit()))
        : branch.holds(want.size(), want.root());
  }

  /** Whether any log has had a save lately. */
  boolean isSaving() {
    return turn.millis() - savedAtMillis < 500 + 2 * window.usualMillis();
  }

  /** Whether logs wait for the window, though saves go on. */
  boolean isFull() {
    return !isOpen() && !turns.isEmpty() && isSaving();
  }

  void reviewShare() {
    assert SendingRules.hold(this, turns);
    long carriedBytes = intake.addedBytes() - intake.acceptedBytes() + window.arrivedBytes();
    share.review(onDisk.stored(), carriedBytes, turns.heavyLogs(), turn.millis());
  }

  /** Why the oldest unsaved record of a session's log waits, if it has any here. */
  @Nullable WaitReason reasonFor(UnitSession session) {
    LogCursor log = cursors.of(session);
    if (log == null) {
      return null;
    }
    if (!listings.canSave()) {
      return WaitReason.PEERS;
    }
    if (log.state == State.PAUSED) {
      return onDisk.hasWritten(log.tip) ? WaitReason.PULLS : WaitReason.GAP;
    }
    return log.hasUnsent() && (!isOpen() || log.flights.isEmpty())
        ? WaitReason.TURN
        : WaitReason.RECEIPTS;
  }

  /** Whether all that waits for the window is of units that return, or that have gone. */
  boolean waitsWithBacklogsOnly() {
    return turns.hasReturning() && (turns.firstThatStayed() == null || isOpen() || isReady());
  }

  /** Whether a session's log wants well over its share. */
  boolean isHeavy(UnitSession session) {
    LogCursor log = cursors.of(session);
    return log != null && log.heavy;
  }

  /** Whether a session's log has more waiting here than it sends in so many turns. */
  boolean hasBacklog(UnitSession session, double turnCount) {
    LogCursor log = cursors.of(session);
    return log != null
        && log.hasUnsent()
        && (log.unsent.bytes() == 0 || log.unsent.bytes() > turnCount * turnBytes());
  }

  /**
   * A session wants its log saved up to the end of a run that it has sent, which may be empty. Says
   * whether nothing can be sent, so that it only remains to ask for receipts.
   */
  boolean want(UnitSession session, Append append) {
    Run run = append.run();
    boolean returning = session.share.isReturning(append);
    Entry tip = run.head().entry();
    boolean written = onDisk.hasWritten(tip);
    LogCursor log = cursorFor(session, run, written);
    log.tip = tip.size() >= log.tip.size() ? tip : log.tip;
    if (!run.records().isEmpty() && run.end() > log.next && (written || intake.mayPushKept(run))) {
      log.unsent.addLast(run.withBefore(null), run.start() == log.next && isOpen());
    }
    boolean heavy = run.records().isEmpty() ? log.heavy : isHeavy(session, log, append);
    if (log.state == State.QUEUED && (log.returning || !returning)) {
      turns.resize(log, nextTurnBytes(log), heavy);
    } else if (log.state == State.PAUSED || log.state == State.READING) {
      log.heavy = heavy;
    } else {
      leaveLine(log);
      log.heavy = heavy;
      turns.setReturning(log, returning);
      resume(log);
    }
    return (tip.size() <= log.next && log.state != State.PAUSED) || !hasTakers();
  }

  private boolean isHeavy(UnitSession session, LogCursor log, Append append) {
    double recordBytes = (double) append.run().byteSize() / append.run().records().size();
    return share.isHeavy(
        session.share.writtenBytesPerSecond(turn.millis()),
        (log.tip.size() - log.next + append.behind()) * recordBytes,
        turn.millis());
  }

  /** The hub had a run already, and lists it. So it came from a peer, or others can pull it. */
  void skip(UnitSession session, Run run) {
    LogCursor log = cursorFor(session, run, true);
    log.next = run.start() <= log.next ? Math.max(log.next, run.end()) : log.next;
  }

  /** A session has sent older records, which this hub lacked. */
  void filled(UnitSession session, Entry entry) {
    LogCursor log = cursors.of(session);
    if (log != null) {
      log.filled = entry;
    }
  }

  /** Takes up a log whose unit has gone, and whose last records no other hub has. */
  void adopt(Entry tip, long listed) {
    LogCursor log = new LogCursor(tip, listed, new UnsentRuns(memory), turn.millis());
    log.state = State.PAUSED;
    log.returning = true;
    cursors.add(log);
  }

  private LogCursor cursorFor(UnitSession session, Run run, boolean written) {
    LogCursor log = cursors.of(session);
    if (log != null) {
      return log;
    }
    Entry tip = run.head().entry();
    log = cursors.leftAt(tip);
    if (log == null) {
      log = new LogCursor(tip, run.start(), new UnsentRuns(memory), turn.millis());
      log.wantedAfter = run.records().isEmpty() ? 0 : run.start();
      cursors.add(log);
      begin(log, written);
    } else if (!written) {
      log.unsent.clear();
      log.filled = null;
    }
    if (log.returning && listings.isAfterOutage()) {
      // It was this hub that was away, so the log need not give way to others.
      leaveLine(log);
      turns.setReturning(log, false);
    }
    log.session = session;
    log.tip = tip;
    log.restUntilMillis = Long.MIN_VALUE;
    log.asks = 0;
    log.saved = Math.min(log.saved, tip.size() - 1);
    log.wantedAfter = Math.min(log.wantedAfter, run.start());
    return log;
  }

  /** Peers can use a log's new records only if they have those before them. */
  private void begin(LogCursor log, boolean written) {
    if (!written) {
      listings.refresh();
      log.state = listings.heldByEnough(log.unit, null) < log.next ? State.PAUSED : State.SENT;
    } else if (intake.listing().leavesOut(log.tip)) {
      log.next = Math.min(log.next, intake.listing().listedOf(log.unit));
    }
  }

  /** Enough hubs have signed for so much of a session's log. */
  void saved(UnitSession session, long size) {
    savedAtMillis = turn.millis();
    LogCursor log = cursors.of(session);
    if (log != null && size > log.saved) {
      log.saved = size;
      log.savedAtMillis = turn.millis();
      log.asks = 0;
      arrived(log, size);
      if (size >= log.tip.size()) {
        end(log);
      } else if (log.state == State.PAUSED && size >= log.next) {
        resume(log);
      }
    }
  }

  /** Enough peers hold so much of a log. Nothing else makes room for good in the window. */
  void arrived(LogCursor log, long size) {
    while (!log.flights.isEmpty() && log.flights.getFirst().end() <= size) {
      Flight flight = log.flights.removeFirst();
      window.arrived(flight.bytes());
      if (flight.timed()) {
        arrivedSentAtMillis = Math.max(arrivedSentAtMillis, flight.sentAtMillis());
        window.timed(turn.millis() - flight.sentAtMillis());
      }
      log.movedAtMillis = turn.millis();
      log.timeouts = 0;
      log.repeats = 0;
    }
    skipTo(log, size);
  }

  private static void skipTo(LogCursor log, long size) {
    if (Math.min(size, log.tip.size()) > log.next) {
      log.next = Math.min(size, log.tip.size());
      log.repeats = 0;
      log.offer = null;
    }
  }

  /** Waits no longer for what is under way of a log, and pauses it. */
  void giveUp(LogCursor log) {
    log.flights.forEach(flight -> window.givenUp(flight.bytes()));
    log.flights.clear();
    leaveLine(log);
    log.state = State.PAUSED;
  }

  /** Pauses a log whose unit has gone. It will take its turns with the backlogs. */
  void setAside(LogCursor log) {
    leaveLine(log);
    turns.setReturning(log, true);
    log.state = State.PAUSED;
    log.unsent.clear();
  }

  /** Puts a log that is not in line there, if it has anything to send. */
  void resume(LogCursor log) {
    log.state = log.hasUnsent() ? State.QUEUED : State.SENT;
    if (log.hasUnsent()) {
      turns.add(log, nextTurnBytes(log));
    }
  }

  void end(LogCursor log) {
    giveUp(log);
    log.state = State.ENDED;
    log.unsent.clear();
    cursors.remove(log);
  }

  private void leaveLine(LogCursor log) {
    if (log.state == State.QUEUED) {
      turns.remove(log);
      log.state = State.SENT;
    }
  }

  /** Takes the answer to an {@link Effect.Fetch}. */
  public void fetched(Pulled answer) {
    LogCursor log = reads.remove(answer.id());
    if (log == null || log.state != State.READING) {
      return;
    }
    if (answer.runs().isEmpty()) {
      // They are damaged here, until some peer has given good copies.
      log.state = State.PAUSED;
      log.restUntilMillis = turn.millis() + 1_000;
    } else {
      cursors.all().stream().takeWhile(_ -> memory.isFull()).forEach(any -> any.unsent.clear());
      log.unsent.addFirst(answer.runs().getFirst());
      log.state = log.hasUnsent() ? State.QUEUED : State.SENT;
      if (log.hasUnsent()) {
        turns.putBack(log, nextTurnBytes(log));
      }
    }
  }

  /** Whether {@link #take} would give or read anything. */
  boolean isReady() {
    return nextInTurn() != null;
  }

  /** When it next will, if nothing else happens. */
  long readyAtMillis() {
    if (isReady()) {
      return Long.MIN_VALUE;
    }
    return mayTakeTurns() && isOpen() ? window.pacedUntilMillis() : Long.MAX_VALUE;
  }

  /** About how much {@link #take} would give, with no limit of its own. */
  long readyBytes() {
    return Math.min(turns.queuedBytes(), window.bytes());
  }

  /**
   * Gives logs one turn each. A turn that does not fit waits for the next bundle, since a hub that
   * loses a packet of any bundle can sign for none of that log's later records. For the same
   * reason, nothing is gained by cutting up a turn that is larger than a bundle.
   */
  List<Push> take(int maxBytes, int maxRuns) {
    List<Push> taken = new ArrayList<>();
    List<LogCursor> served = new ArrayList<>();
    long bytes = 0;
    LogCursor log;
    while (taken.size() < maxRuns
        && (log = nextInTurn()) != null
        && (taken.isEmpty() || bytes + log.queuedBytes <= maxBytes)) {
      leaveLine(log);
      Push push = turnOf(log, turnBytes());
      if (push != null
          && onDisk.hasWritten(push.end())
          && offers.insteadOfPushing(log, push.run())) {
        log.state = State.PAUSED;
        log.restUntilMillis = turn.millis() + Offers.REPEAT_MILLIS;
      } else if (push != null) {
        launch(log, push.run());
        taken.add(push);
        served.add(log);
        bytes += push.run().byteSize();
      }
    }
    served.forEach(this::resume);
    return taken;
  }

  private boolean isOpen() {
    return window.flyingBytes() < window.bytes();
  }

  /** A light log with little to send need not wait for the busy ones to leave room. */
  private @Nullable LogCursor nextInTurn() {
    if (!mayTakeTurns()) {
      return null;
    }
    if (isOpen() && turn.millis() >= window.pacedUntilMillis()) {
      return turns.first();
    }
    // Backlogs keep the window small and full, which is not to cost the units that stayed.
    long limitBytes = window.bytes() * (turns.hasReturning() ? 3 : 2) + MIN_TURN_BYTES;
    LogCursor log = turns.firstThatStayed();
    if (log == null
        || (log.heavy && !turns.hasReturning())
        || log.queuedBytes >= turnBytes()
        || window.flyingBytes() >= limitBytes) {
      return null;
    }
    return turns.first();
  }

  private boolean mayTakeTurns() {
    return !turns.isEmpty() && reads.size() < MAX_READS && hasTakers();
  }

  private boolean hasTakers() {
    return peers.hasLinkedPartner() || onDisk.roster().quorum().receipts() == 1;
  }

  private int turnBytes() {
    long cheapBytes = Math.min(CHEAP_TURN_BYTES, window.bytes() / 2);
    // So each log has a turn about once a second.
    long evenBytes = (long) window.bytesPerSecond() / Math.max(1, turns.size());
    return Math.clamp(
        Math.min(evenBytes, Math.max(cheapBytes, window.bytes() / TURNS_IN_A_WINDOW)),
        MIN_TURN_BYTES,
        MAX_TURN_BYTES);
  }

  private long nextTurnBytes(LogCursor log) {
    Run first = log.unsent.firstAfter(log.next);
    boolean inMemory = first != null && first.start() <= log.next;
    return inMemory ? Math.min(log.unsent.bytes(), turnBytes()) : turnBytes();
  }

  /** The next records of a log, or null if it has none at hand. */
  private @Nullable Push turnOf(LogCursor log, int maxBytes) {
    skipWhatPeersCarry(log);
    if (!log.hasUnsent()) {
      return null;
    }
    Run first = log.unsent.firstAfter(log.next);
    if (first == null || first.start() > log.next) {
      first = load(log, first == null ? log.tip.size() : first.start(), maxBytes);
    }
    if (first == null) {
      return null;
    }
    boolean whole = first.start() == log.next && first.byteSize() <= 2 * turnBytes();
    Branch branch = whole && first.end() == first.head().size() ? null : cursors.branchOf(log);
    if (branch == null || branch.size() < first.end()) {
      Run run = joined(log, first, maxBytes);
      return pushOf(log, run, run.head().entry());
    }
    Run run = whole ? first : part(first, log.next, maxBytes, branch);
    return pushOf(log, run, new Entry(log.unit, run.end(), branch.rootAt(run.end())));
  }

  /** An order to erase may have come while the run waited. */
  private Push pushOf(LogCursor log, Run run, Entry end) {
    return new Push(log.waiter(), run.withRecords(onDisk.erasures().applyTo(run.records())), end);
  }

  /** Each record has one carrier, so those that another hub has spread are not sent again. */
  private void skipWhatPeersCarry(LogCursor log) {
    if (isListedAhead(log) && log.next >= log.resendsTo) {
      skipTo(log, listings.carriedByAnHonestPeer(log.unit, cursors.branchOf(log)));
    }
  }

  /** Records beyond a gap come at once. Others are read off this thread, and the log waits. */
  private @Nullable Run load(LogCursor log, long end, int maxBytes) {
    Branch branch = cursors.branchOf(log);
    if (branch == null || branch.size() <= log.next) {
      Run kept = intake.keptToPush(log.unit, log.next);
      if (kept == null) {
        log.state = State.PAUSED;
        log.restUntilMillis = turn.millis() + 100;
      }
      return kept == null ? null : kept.withBefore(null);
    }
    long to = Math.min(Math.min(end, log.tip.size()), branch.size());
    Want want = new Want(log.unit, log.next, to, branch.rootAt(to), List.of());
    log.state = State.READING;
    reads.put(++lastRead, log);
    // A read waits for two threads. On a hub that lags, one for each turn would set a log's rate.
    long partBytes = window.bytes() / (2L * (turns.size() + reads.size()));
    int bytes = Math.clamp(partBytes, maxBytes, MAX_READ_BYTES);
    turn.emit(new Effect.Fetch(new Pull(lastRead, Lane.BULK, bytes, List.of(want))));
    return null;
  }

  /** Joins consecutive runs, so that other hubs check only the newest head. */
  private static Run joined(LogCursor log, Run first, int maxBytes) {
    Run last = first;
    List<FieldRecord> records = null;
    long bytes = first.byteSize();
    Run more;
    while ((more = log.unsent.firstAfter(last.end())) != null
        && more.start() == last.end()
        && more.end() == more.head().size()
        && more.end() <= log.tip.size()
        && (bytes += more.byteSize()) <= maxBytes) {
      records = records == null ? new ArrayList<>(first.records()) : records;
      records.addAll(more.records());
      last = more;
    }
    return records == null ? first : new Run(first.start(), null, records, last.seal());
  }

  /** About so many bytes of a run, from that position. */
  private static Run part(Run run, long from, int maxBytes, Branch branch) {
    List<FieldRecord> rest =
        run.records().subList((int) (from - run.start()), run.records().size());
    int count = 0;
    for (long bytes = 0; count < rest.size() && bytes < maxBytes; count++) {
      bytes += rest.get(count).encodedSize();
    }
    return new Run(from, null, rest.subList(0, count), run.seal().at(branch, from + count));
  }

  private void launch(LogCursor log, Run run) {
    assert run.start() <= log.next && log.next < run.end() : "no log is sent beyond a hole";
    assert window.flyingBytes() < 3 * window.bytes() + MIN_TURN_BYTES : "the window bounds all";
    if (log.flights.isEmpty()) {
      log.movedAtMillis = turn.millis();
    }
    // The time of a large record is that of its bytes, and says nothing of the next save.
    boolean timed =
        run.end() > log.sentTo && run.byteSize() <= window.bytes() + 4L * MIN_TURN_BYTES;
    log.flights.add(new Flight(run.start(), run.end(), run.byteSize(), turn.millis(), timed));
    window.sent(run.byteSize(), turn.millis());
    share.sentOfHeavyLog(log.heavy ? run.byteSize() : 0, turn.millis());
    turns.served(log, run.byteSize(), turnBytes());
    log.next = run.end();
    log.repeats += run.end() > log.sentTo ? 0 : 1;
    log.offer = null;
    log.sentTo = Math.max(log.sentTo, run.end());
    log.sentInOutageTo = listings.canSave() ? log.sentInOutageTo : run.end();
  }
}
