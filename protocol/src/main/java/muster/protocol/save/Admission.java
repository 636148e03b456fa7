package muster.protocol.save;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import muster.proof.log.Run;
import muster.protocol.intake.Intake;
import muster.protocol.intake.Ledger;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.link.Weather;
import muster.protocol.node.Turn;
import muster.protocol.wire.HubMessage;

/**
 * Pushes back on units when the hub or the cluster cannot keep up, so that records wait in the
 * units' own outboxes. It first asks for fewer batches, and then makes those that send most wait.
 */
public final class Admission {
  private static final double PAUSE_AT_PRESSURE = 0.5;
  private static final long LATE_SAVE_MILLIS = 250;

  private static final long STRAINED_WAIT_MILLIS = 60;
  private static final long SLOW_LAG_MILLIS = 40;
  private static final long EXCUSE_EVERY_MILLIS = 500;
  private static final long EXCUSE_FOR_MILLIS = 2_500;

  /** Strain comes and goes, and the backlog that it leaves takes a while to clear. */
  private static final long STRAIN_LASTS_MILLIS = 1_000;

  /** Long enough to pull what was dropped meanwhile. */
  private static final long LOAD_LASTS_MILLIS = 3_000;

  /** Other hubs usually save a unit's records beyond this hub's gap well within this time. */
  private static final long GAP_PATIENCE_MILLIS = 1_000;

  private final Ledger ledger;
  private final Intake intake;
  private final Bundler bundler;
  private final Peers peers;
  private final Weather weather;
  private final Turn turn;
  private final Shedding shedding;
  private final FlushBudget flushes;
  private final SaveWindow window;
  private final Gathering gathering;

  /** For each unit that has had nothing saved since it met a gap here, when that was. */
  private final Map<Long, Long> gapAtMillis = new HashMap<>();

  private long strainedUntilMillis = Long.MIN_VALUE;
  private long loadedUntilMillis = Long.MIN_VALUE;
  private boolean canSave;

  public Admission(
      Ledger ledger, Intake intake, Bundler bundler, Peers peers, Weather weather, Turn turn) {
    this.ledger = ledger;
    this.intake = intake;
    this.bundler = bundler;
    this.peers = peers;
    this.weather = weather;
    this.turn = turn;
    this.shedding = new Shedding(weather, turn);
    this.window = new SaveWindow(turn);
    this.gathering = new Gathering(weather, turn);
    this.flushes = new FlushBudget(peers, weather, turn);
  }

  /** Whether a unit that has a working hub should stay there. */
  boolean isCrowded() {
    return shedding.isCrowded();
  }

  /** Whether the unit's next message should wait. */
  boolean pauses(Session session) {
    return intake.pressure() > PAUSE_AT_PRESSURE
        || hasHadItsShare(session)
        || (bundler.isBackedUp() && !isUnsavable(session));
  }

  /** Whether the run just taken should go to the other hubs now. If not, they pull it later. */
  boolean pushes(Session session, boolean wantsReceipts) {
    boolean useless =
        wantsReceipts && isBehindGap(session) && session.unsavedBytes() > window.shareBytes();
    return !isUnsavable(session) || !(useless || bundler.isBackedUp());
  }

  void metGap(Session session) {
    gapAtMillis.putIfAbsent(session.unit, turn.millis());
  }

  void pace(Session session) {
    session.send(
        new HubMessage.Pace(
            isUnsavable(session)
                ? FlushBudget.UNLIMITED_BYTES_PER_SECOND
                : flushes.paceFor(session)));
  }

  /** Counts a run that now waits to be saved. */
  void took(Session session, Run run) {
    int bytes = run.byteSize();
    window.took(session, run.end(), bytes);
    shedding.took(run.records().size());
    flushes.took(session, bytes);
    gathering.advise(session, window.shareBytes());
  }

  void tick(Collection<Session> sessions) {
    for (Session session : sessions) {
      gapAtMillis.computeIfPresent(
          session.unit, (_, at) -> session.savedAtMillis() >= at ? null : at);
    }
    long reachable = peers.all().stream().filter(Peer::reachable).count();
    if (weather.strain().isWidespread()
        || weather.uplinkCongested()
        || weather.downlinkCongested()) {
      loadedUntilMillis = turn.millis() + LOAD_LASTS_MILLIS;
    }
    int hubs = peers.all().size() + 1;
    canSave = reachable + 1 >= ledger.roster().quorum().receipts();
    long waitMillis = canSave ? Session.usualWaitMillis(sessions, isLoaded()) : 0;
    // Hubs that are short of CPU hold bundles back on purpose.
    long dueMillis = 2 * weather.distanceMillis() + bundler.lingerMillis();
    weather.strain().savesWaited(waitMillis - dueMillis);
    gathering.tick(intake.addedRecords(), sessions.stream().anyMatch(Session::isHolding));
    // Large batches need a large window, but a distant hub drops what has queued for long.
    long leewayMillis = weather.isNear() ? gathering.millis() : weather.distanceMillis();
    long lateMillis = dueMillis + LATE_SAVE_MILLIS + leewayMillis;
    boolean late = waitMillis > lateMillis;
    window.tick(sessions, late, lateMillis, hubs);
    boolean strained =
        weather.strain().isWidespread()
            || weather.strain().usualSaveWaitMillis() >= STRAINED_WAIT_MILLIS;
    if (canSave && (strained || gathering.millis() >= STRAINED_WAIT_MILLIS)) {
      strainedUntilMillis = turn.millis() + STRAIN_LASTS_MILLIS;
    }
    flushes.tick(sessions, canSave);
    shedding.measure(intake.addedRecords() / hubs);
    shedding.tick(sessions, late && !strained, gathering.millis() >= STRAINED_WAIT_MILLIS);
  }

  /** Tells a waiting unit that the hub is slow, and whether leaving would help. */
  void explain(Session session) {
    boolean excused = turn.millis() < strainedUntilMillis || hasHadItsShare(session);
    if ((excused || weather.strain().lagMillis() >= SLOW_LAG_MILLIS)
        && session.isBusy()
        && turn.millis() - session.excusedAtMillis > EXCUSE_EVERY_MILLIS) {
      session.excusedAtMillis = turn.millis();
      // A hub that is slow on its own asks for no patience, since another would do better.
      session.send(new HubMessage.Slow(excused ? EXCUSE_FOR_MILLIS : 0));
    }
  }

  /** Whether CPU or links have lately run short, which would explain even a stuck unit. */
  private boolean isLoaded() {
    return turn.millis() < loadedUntilMillis;
  }

  private boolean hasHadItsShare(Session session) {
    return !isUnsavable(session) && window.isFullFor(session, isLoaded());
  }

  /** Promise 5: what a partition or a gap keeps from being saved, only the disk may hold back. */
  private boolean isUnsavable(Session session) {
    return !canSave || isBehindGap(session);
  }

  /** It stays so when this hub's gap closes, as the other hubs may have one too. */
  private boolean isBehindGap(Session session) {
    Long sinceMillis = gapAtMillis.get(session.unit);
    return sinceMillis != null && turn.millis() - sinceMillis > GAP_PATIENCE_MILLIS;
  }
}
