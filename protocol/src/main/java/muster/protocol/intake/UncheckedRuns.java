package muster.protocol.intake;

import java.util.Objects;
import java.util.function.Consumer;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.protocol.intake.LogsOnDisk.Write;
import muster.protocol.node.Turn;

/**
 * Stores runs from peers before their heads are checked, so that one check of a log's newest head
 * can do for many. Only another such run may follow one: all else must {@link #settle} the log
 * first. journal/lazy-checks.md has the argument, and {@code LazyCheckModel} checks it.
 */
final class UncheckedRuns {
  /** If all were bad, finding that out would take the protocol's thread a second. */
  static final int MAX_RUNS = 24_576;

  /**
   * Past that bound, that thread checks a log itself once it has this many. The other threads are
   * then short of CPU, so a check for every run or two would make it fall behind as well.
   */
  private static final int RUNS_FOR_AN_OWN_CHECK = 16;

  /** A log's last valid head is then never further back on the disk for a start to find. */
  private static final long RECENT_MILLIS = 60_000;

  /** After a bad head, so long with none unchecked. A liar can then disturb proofs only seldom. */
  static final long WARY_MILLIS = 600_000;

  private final LogsOnDisk onDisk;
  private final Turn turn;
  private final Consumer<Head> heard;
  private long waryUntilMillis = Long.MIN_VALUE;
  private boolean cutBack;

  UncheckedRuns(LogsOnDisk onDisk, Turn turn, Consumer<Head> heard) {
    this.onDisk = onDisk;
    this.turn = turn;
    this.heard = heard;
  }

  int runs() {
    return onDisk.uncheckedRuns();
  }

  boolean isWary() {
    return turn.millis() < waryUntilMillis;
  }

  /** Says whether a log has been cut back since the last call. */
  boolean pollCutBack() {
    boolean was = cutBack;
    cutBack = false;
    return was;
  }

  /** A log has grown under a head that was checked. */
  void grewChecked(long unit) {
    LogState log = onDisk.stateOf(unit);
    log.key = Objects.requireNonNull(onDisk.roster().keyOf(unit));
    log.checkedAtMillis = turn.millis();
  }

  /** Stores a run unchecked if that is allowed, and says whether it has. */
  boolean add(Run run, boolean isNews) {
    LogState log = onDisk.find(run.unit());
    if (isWary()
        || log == null
        || turn.millis() - log.checkedAtMillis > RECENT_MILLIS
        || !hasKeyInForce(log)
        || !onDisk.appendUnchecked(log, run)) {
      return false;
    }
    log.news |= isNews;
    if (runs() > MAX_RUNS && log.tail.count() >= RUNS_FOR_AN_OWN_CHECK) {
      settle(log.unit);
    }
    return true;
  }

  private boolean hasKeyInForce(LogState log) {
    if (log.keySeenAt != onDisk.rosterChanges()
        && log.key != null
        && log.key.equals(onDisk.roster().keyOf(log.unit))) {
      log.keySeenAt = onDisk.rosterChanges();
    }
    return log.keySeenAt == onDisk.rosterChanges();
  }

  /** Checks the head of one write, unless its log has been settled since. */
  void check(Write write) {
    if (!write.isUnchecked()) {
      return;
    }
    if (passes(write.log, write.head())) {
      onDisk.confirm(write);
    } else {
      settle(write.log.unit);
    }
  }

  /** Keeps a log as far as its newest valid head, and says whether it had any to check. */
  boolean settle(long unit) {
    LogState log = onDisk.find(unit);
    if (log == null || log.tail.isEmpty()) {
      return false;
    }
    Write newest = new Write(log);
    if (passes(log, newest.head())) {
      onDisk.confirm(newest);
    } else {
      cutBack(log);
    }
    return true;
  }

  void settleAll() {
    onDisk.newestUnchecked().forEach(write -> settle(write.log.unit));
  }

  private boolean passes(LogState log, Head head) {
    if (!head.verifies(onDisk.roster().cluster(), Objects.requireNonNull(log.key))) {
      return false;
    }
    log.checkedAtMillis = turn.millis();
    if (log.news) {
      log.news = false;
      heard.accept(head);
    }
    return true;
  }

  /** For a log whose newest head is bad. */
  private void cutBack(LogState log) {
    int keptRuns = log.tail.count() - 1;
    while (keptRuns > 0 && !passes(log, log.tail.headAt(keptRuns - 1, log.unit))) {
      keptRuns--;
    }
    if (!isWary()) {
      turn.warn(
          ("a hub has passed on a head that the unit of log %d did not sign; its records are"
                  + " dropped, and every head will be checked on arrival for ten minutes")
              .formatted(log.unit));
    }
    onDisk.cutBack(log, keptRuns);
    log.news = false;
    waryUntilMillis = turn.millis() + WARY_MILLIS;
    cutBack = true;
  }
}
