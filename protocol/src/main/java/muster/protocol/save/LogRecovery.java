package muster.protocol.save;

import java.util.List;
import muster.proof.log.Entry;
import muster.protocol.intake.Intake;
import muster.protocol.intake.Listing;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.link.LinkMonitor;
import muster.protocol.node.Turn;
import muster.protocol.replica.Branch;
import muster.protocol.save.LogCursor.Flight;
import muster.protocol.save.LogCursor.State;
import muster.protocol.view.Holdings;
import muster.transport.flow.HubLoad;
import org.jspecify.annotations.Nullable;

/**
 * The one rule for a log whose receipts are overdue, whatever the cause: read how much of it enough
 * peers list, ask them to sign for that, and go on from there. What some of them list is left to be
 * pulled, and the log sends no more until it has been.
 */
public final class LogRecovery {
  /** Beyond the usual time of a save and the queues that are known. */
  private static final long MARGIN_MILLIS = 300;

  /** What the transport says of its queues is up to this old. */
  private static final long MEASURE_AGE_MILLIS = 50;

  /** Beyond a few resends. Bundles that go by different relays arrive no further out of order. */
  private static final long OVERTAKEN_MILLIS = 1_000;

  private static final int MAX_DOUBLINGS = 1;
  private static final int THIN_BYTES_PER_MILLI = 16;
  private static final long ADOPT_EVERY_MILLIS = 1_000;

  /** Links come up about together, and a peer that missed the first pushes must pull them. */
  private static final long GATHER_MILLIS = 400;

  private final LogsOnDisk onDisk;
  private final Listing listing;
  private final WindowGauge gauge;
  private final LogSender sender;
  private final PeerListings listings;
  private final Bundler bundler;
  private final LinkMonitor monitor;
  private final Turn turn;
  private long adoptAtMillis = Long.MIN_VALUE;
  private long timeoutMillis;
  private int heardPeers;
  private boolean couldSave;

  /** Every hub signs a bundle that asks, so logs that ask again do so together. */
  private long asksAtMillis = Long.MIN_VALUE;

  public LogRecovery(
      LogsOnDisk onDisk,
      Intake intake,
      LogSender sender,
      Bundler bundler,
      LinkMonitor monitor,
      Turn turn) {
    this.onDisk = onDisk;
    this.listing = intake.listing();
    this.gauge = new WindowGauge(onDisk, intake.room().syncWait(), sender, monitor, turn);
    this.sender = sender;
    this.listings = sender.listings;
    this.bundler = bundler;
    this.monitor = monitor;
    this.turn = turn;
  }

  public boolean isBusy() {
    return heardPeers > 0 && !sender.cursors.all().isEmpty();
  }

  /**
   * A link has come or gone, and what it carried may be lost, so no log waits longer than usual.
   */
  public void linkChanged() {
    for (LogCursor log : sender.cursors.all()) {
      log.timeouts = 0;
      log.asks = 0;
    }
  }

  public void tick() {
    listings.refresh();
    if (listings.heardPeers() > heardPeers) {
      linkChanged();
      if (!couldSave) {
        adoptSoleLogs();
      }
      if (listings.canSave()) {
        sender.cursors.all().forEach(this::resendAfterOutage);
      }
    }
    heardPeers = listings.heardPeers();
    couldSave = listings.canSave();
    sender.reviewShare();
    sender.window.review(gauge.measures(), turn.millis());
    if (turn.millis() >= adoptAtMillis) {
      adoptAtMillis = turn.millis() + ADOPT_EVERY_MILLIS;
      adoptUnlistedLogs();
    }
    long patienceMillis = patienceMillis(sender.window.usualMillis());
    timeoutMillis = 2 * patienceMillis(sender.window.dueMillis());
    long unsentSinceMillis =
        turn.millis() - monitor.links().longestLiveWaitMillis() - MEASURE_AGE_MILLIS;
    boolean relaysAreBusy = monitor.links().worst(0, HubLoad::sendWaitMillis) > MARGIN_MILLIS;
    boolean mayAsk = turn.millis() >= asksAtMillis;
    for (LogCursor log : List.copyOf(sender.cursors.all())) {
      Flight oldest = log.flights.peekFirst();
      if (oldest != null && oldest.sentAtMillis() >= unsentSinceMillis) {
        log.leftAtMillis = turn.millis();
      }
      if (oldest != null && relaysAreBusy && mayBeRelayed(log, oldest)) {
        log.seenAtMillis = turn.millis();
      }
      boolean overdue =
          turn.millis() - log.savedAtMillis > patienceMillis && !onlyAwaitsItsTurn(log);
      if (overdue || isLost(log) || log.state == State.PAUSED || log.waiter() == null) {
        review(log, patienceMillis, overdue && mayAsk);
      }
    }
  }

  /** Whether no receipts are to be had for a log until it sends more. */
  private boolean onlyAwaitsItsTurn(LogCursor log) {
    long doneSize = Math.max(log.saved, log.wantedAfter);
    return log.state == State.QUEUED
        && listings.canSave()
        && log.sentTo <= doneSize
        && listing.leavesOut(log.tip)
        && listing.listedOf(log.unit) <= doneSize;
  }

  private long patienceMillis(long saveMillis) {
    long queuedMillis = monitor.roundTripMillis() + monitor.links().median(HubLoad::intakeMillis);
    return MARGIN_MILLIS + Math.max(2 * saveMillis, 4 * Math.max(gauge.wayMillis(), queuedMillis));
  }

  /**
   * What few hubs hold is pushed even if it is listed, as after a restart. Pulled, it would reach
   * each hub in another order, and leave every hub lacking some of what its witnesses list.
   */
  private void adoptSoleLogs() {
    Holdings held = onDisk.holdings();
    for (int ordinal = 1; ordinal < held.count(); ordinal++) {
      long unit = held.unitAt(ordinal);
      long carried = listings.carriedByAny(unit, null);
      if (held.branchesAt(ordinal).size() == 1 && carried < held.sizeAt(ordinal)) {
        if (!sender.cursors.has(unit)) {
          sender.adopt(held.branchesAt(ordinal).getFirst().entry(), carried);
        }
        sender.cursors.of(unit).forEach(log -> goBackTo(carried, log, GATHER_MILLIS));
      }
    }
    for (LogCursor log : sender.cursors.all()) {
      if (log.waiter() == null) {
        rest(log, GATHER_MILLIS);
      }
    }
  }

  /**
   * What a small side of a partition has copied within itself goes out again, once and by relays.
   * Pulled, it would cross that side's uplinks once for every other hub.
   */
  private void resendAfterOutage(LogCursor log) {
    if (log.sentInOutageTo <= log.saved || log.waiter() == null) {
      return;
    }
    Branch branch = sender.cursors.branchOf(log);
    long held = Math.max(log.saved, listings.heldByEnough(log.unit, branch));
    if (Math.max(held, listings.heldByMany(log.unit, branch)) < log.sentInOutageTo) {
      log.resendsTo = log.sentInOutageTo;
      log.sentInOutageTo = 0;
      sender.giveUp(log);
      log.next = Math.min(log.next, held);
      log.restUntilMillis = turn.millis() + GATHER_MILLIS;
    }
  }

  /** A unit that finds its records here asks only for receipts, though no peer may have them. */
  private void goBackTo(long position, LogCursor log, long restMillis) {
    if (position < log.sentFrom) {
      sender.giveUp(log);
      log.sentFrom = position;
      log.next = position;
      log.restUntilMillis = turn.millis() + restMillis;
    }
  }

  private void rest(LogCursor log, long millis) {
    log.restUntilMillis = turn.millis() + millis;
    sender.setAside(log);
  }

  /** Nobody can pull what this hub does not list, so each such log must have a cursor. */
  private void adoptUnlistedLogs() {
    for (int ordinal : listing.shortened().stream().toArray()) {
      Entry tip = onDisk.stored().branchesAt(ordinal).getFirst().entry();
      if (!sender.cursors.has(tip.unit()) && onDisk.hasWritten(tip)) {
        sender.adopt(tip, listing.listedOf(tip.unit()));
      }
    }
  }

  private void review(LogCursor log, long patienceMillis, boolean mayAsk) {
    Branch branch = sender.cursors.branchOf(log);
    long held = Math.max(log.saved, listings.heldByEnough(log.unit, branch));
    sender.arrived(log, held);
    if (log.waiter() == null && leave(log, branch, patienceMillis)) {
      return;
    }
    UnitSession waiter = log.waiter();
    if (waiter != null && held < log.sentFrom && listings.canSave() && onDisk.hasWritten(log.tip)) {
      goBackTo(Math.max(held, listings.carriedByAnHonestPeer(log.unit, branch)), log, 0);
    }
    if (heardPeers > 0) {
      goOnFrom(held, log, branch);
    }
    if (waiter != null && mayAsk) {
      ask(held, log, waiter, branch, patienceMillis);
    }
  }

  /**
   * A unit that has gone is likely to send its records through another hub. So its log rests while
   * they arrive that way, and ends once they can be pulled. Says whether it has ended.
   */
  private boolean leave(LogCursor log, @Nullable Branch branch, long patienceMillis) {
    boolean pullable =
        !listing.leavesOut(log.tip)
            && (log.timeouts > 0 || listings.carriedByAny(log.unit, branch) >= log.tip.size());
    if (log.flights.isEmpty() && (pullable || (branch == null && log.state == State.PAUSED))) {
      sender.end(log);
      return true;
    }
    long carried = listings.heldByAnHonestPeer(log.unit, branch);
    if (log.session != null || (log.sentTo > 0 && carried > log.sentTo)) {
      log.session = null;
      log.sentTo = Math.max(log.sentTo, carried);
      rest(log, patienceMillis);
    }
    return false;
  }

  private void goOnFrom(long held, LogCursor log, @Nullable Branch branch) {
    if (held < log.next && (isLost(log) || turn.millis() >= timeoutAtMillis(log))) {
      sender.giveUp(log);
      log.movedAtMillis = turn.millis();
      // Pulls have their chance first. If they bring nothing either, the records are pushed again.
      boolean pullsFailed = log.timeouts++ % 2 == 1 && held == log.heldAtTimeout;
      log.heldAtTimeout = held;
      log.next = pullsFailed ? held : log.next;
    }
    if (log.state == State.PAUSED && turn.millis() >= log.restUntilMillis) {
      if (log.flights.isEmpty()) {
        log.next = Math.max(Math.min(held, log.tip.size()), pullable(log, branch, held));
      }
      if (held >= log.next || !log.flights.isEmpty()) {
        sender.resume(log);
      }
    }
  }

  /** A relay sends several copies, perhaps on a thinner link. But any hub may claim to be busy. */
  private boolean mayBeRelayed(LogCursor log, Flight oldest) {
    long leavingMillis = Math.max(0, log.leftAtMillis - oldest.sentAtMillis());
    return turn.millis() - log.leftAtMillis
        < 3 * leavingMillis + oldest.bytes() / THIN_BYTES_PER_MILLI;
  }

  /**
   * Whether a log's oldest flight went to too few peers, or far later ones have been saved (RFC
   * 8985). Where cores are short, a timeout takes many times as long to show either.
   */
  private boolean isLost(LogCursor log) {
    Flight oldest = log.flights.peekFirst();
    if (oldest == null || !listings.canSave()) {
      return false;
    }
    long leftAtMillis =
        Math.max(oldest.sentAtMillis(), Math.max(log.leftAtMillis, log.seenAtMillis));
    return oldest.sentAtMillis() <= listings.pushed.sinceMillis()
        || (log.timeouts == 0
            && sender.arrivedSentAtMillis - leftAtMillis
                > OVERTAKEN_MILLIS + 4 * monitor.distanceMillis());
  }

  /**
   * A flight that may still be waiting for some uplink is not lost. Once it has left, it gets the
   * time that the links need now, however long saves have taken behind a queue that has gone.
   */
  private long timeoutAtMillis(LogCursor log) {
    return Math.max(log.movedAtMillis, Math.max(log.leftAtMillis, log.seenAtMillis))
        + (timeoutMillis << Math.min(log.timeouts, MAX_DOUBLINGS));
  }

  /** How much of what was sent, or never had to be, the peers that lack it can pull. */
  private long pullable(LogCursor log, @Nullable Branch branch, long held) {
    if (branch == null || branch.size() <= held || onDisk.written(log.unit).size() > 1) {
      // Nothing is listed beyond a gap, and a fork is listed whether or not any peer has it.
      return Math.min(log.next, listings.heldByAnHonestPeer(log.unit, branch));
    }
    return Math.min(log.next, listing.leavesOut(log.tip) ? listing.listedOf(log.unit) : log.next);
  }

  /**
   * Asks at once for more that has arrived. Now and then it also asks for all that was sent, which
   * peers then pull first, and for which a unit in a partition can collect too few receipts to
   * save.
   */
  private void ask(
      long held, LogCursor log, UnitSession waiter, @Nullable Branch branch, long patienceMillis) {
    long arrived = Math.min(held, log.tip.size());
    boolean again =
        turn.millis() - log.askedAtMillis
            >= patienceMillis << Math.min(log.asks, MAX_DOUBLINGS + 1);
    if (!again && (arrived <= Math.max(log.askedSize, log.saved) || !listings.canSave())) {
      return;
    }
    asksAtMillis = turn.millis() + patienceMillis / 4;
    log.askedSize = arrived;
    ask(log, waiter, branch, arrived);
    if (again) {
      log.askedAtMillis = turn.millis();
      log.asks++;
      ask(log, waiter, branch, heardPeers == 0 ? log.tip.size() : log.next);
    }
  }

  private void ask(LogCursor log, UnitSession waiter, @Nullable Branch branch, long size) {
    if (size >= log.tip.size()) {
      bundler.ask(waiter, log.tip);
    } else if (size > Math.max(log.saved, log.wantedAfter)
        && branch != null
        && size <= branch.size()) {
      bundler.ask(waiter, new Entry(log.unit, size, branch.rootAt(size)));
    }
  }
}
