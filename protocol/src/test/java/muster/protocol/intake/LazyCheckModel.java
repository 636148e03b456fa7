package muster.protocol.intake;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Visits every state of one honest hub and one log, breadth first. Everybody else may lie: any run
 * may come at any time, with true or forged records, under a valid or a spoiled head. Writes become
 * durable one at a time, and the power may go between any two steps.
 *
 * <p>Hubs rely on each other only through receipts and inventories, so the promises follow from
 * three things that must hold in every state. The hub lists all that the unit may have counted a
 * receipt for. Its disk has that under a valid head. Its readers see only valid heads.
 */
final class LazyCheckModel {
  /** Each takes one rule away. */
  enum Flaw {
    RECEIPTS_LEAVE_OUT_SIGNATURES,
    SIGNS_FOR_ANY_HEAD_OF_STORED_RECORDS,
    ANSWERS_ASKS_FROM_UNCHECKED_RECORDS,
    JOINS_UNCHECKED_RUNS,
    CUTS_BACK_TO_THE_LAST_CHECK,
    CUTS_BACK_IN_TWO_WRITES,
    LISTS_ONLY_CHECKED_RECORDS,
    DROPS_A_TAIL_BEFORE_ITS_CHECKED_HEAD_IS_SYNCED,
    BELIEVES_SEALS_AT_A_START,
    SEARCHES_ONLY_SINCE_THE_CHECKPOINT,
    BUILDS_ON_A_SEAL_THAT_NO_APPEND_HOLDS,
    SHOWS_READERS_THE_TAIL,
    TAKES_A_LATE_VERDICT_FOR_THE_NEWEST_HEAD,
    SHOWS_A_LOG_AS_SOON_AS_IT_IS_CUT_BACK,
    SIGNS_FOR_A_KEPT_HEAD_BEFORE_ITS_SYNC
  }

  /** {@code violation} is null if there is none, and else ends the steps that lead to it. */
  record Outcome(int states, @Nullable String violation) {}

  private enum Kind {
    VALID,
    /** True records under a bad signature. */
    SPOILED,
    /** False records, here or before, which no valid head can cover. */
    FORGED,
    /** What giving up damaged records leaves: a valid seal that is in no append. */
    DERIVED;

    boolean verifies() {
      return this == VALID || this == DERIVED;
    }
  }

  private record Run(int end, Kind kind) {}

  /** Who is told of a write once it is synced. */
  private enum Audience {
    NOBODY,
    PEERS,
    PEERS_AND_READERS
  }

  /** A write, as the log that it leaves. */
  private record Write(List<Run> log, Audience audience) {}

  private record Step(@Nullable List<Object> from, String name) {}

  private static final class Hub {
    List<Run> disk = List.of();
    List<Write> unsynced = List.of();
    List<Run> stored = List.of();
    List<Run> checked = List.of();
    List<Run> shown = List.of();
    List<Run> listed = List.of();
    int checkpointedRuns;
    int counted;
    boolean mayDefer;

    Hub copy() {
      Hub copy = new Hub();
      copy.disk = disk;
      copy.unsynced = unsynced;
      copy.stored = stored;
      copy.checked = checked;
      copy.shown = shown;
      copy.listed = listed;
      copy.checkpointedRuns = checkpointedRuns;
      copy.counted = counted;
      copy.mayDefer = mayDefer;
      return copy;
    }

    List<Object> key() {
      return List.of(
          disk, unsynced, stored, checked, shown, listed, checkpointedRuns, counted, mayDefer);
    }

    void write(List<Run> log, Audience audience) {
      stored = log;
      unsynced = plus(unsynced, new Write(log, audience));
    }

    boolean isSynced(List<Run> log) {
      return unsynced.stream().noneMatch(write -> write.log().equals(log));
    }
  }

  private final int records;
  private final int maxUnsynced;
  private final Set<Flaw> flaws;

  LazyCheckModel(int records, int maxUnsynced, Set<Flaw> flaws) {
    this.records = records;
    this.maxUnsynced = maxUnsynced;
    this.flaws = flaws;
  }

  Outcome explore() {
    Map<List<Object>, Step> seen = new HashMap<>(Map.of(new Hub().key(), new Step(null, "")));
    Deque<Hub> open = new ArrayDeque<>(List.of(new Hub()));
    while (!open.isEmpty()) {
      Hub hub = open.removeFirst();
      List<Object> key = hub.key();
      String violation = violation(hub);
      if (violation != null) {
        for (Step step = seen.get(key); step != null && step.from() != null; ) {
          violation = step.name() + "; " + violation;
          step = seen.get(step.from());
        }
        return new Outcome(seen.size(), violation);
      }
      steps(
          hub,
          (name, change) -> {
            Hub next = hub.copy();
            change.accept(next);
            if (seen.putIfAbsent(next.key(), new Step(key, name)) == null) {
              open.add(next);
            }
          });
    }
    return new Outcome(seen.size(), null);
  }

  private @Nullable String violation(Hub hub) {
    List<Run> listed = flaws.contains(Flaw.LISTS_ONLY_CHECKED_RECORDS) ? hub.shown : hub.listed;
    List<Run> shown = flaws.contains(Flaw.SHOWS_READERS_THE_TAIL) ? hub.listed : hub.shown;
    if (!verifies(shown) || !verifies(hub.checked)) {
      return "readers see a bad head";
    } else if (size(shown) > size(hub.disk)) {
      return "readers see what is not synced";
    } else if (size(newestValid(hub.disk, 0)) < hub.counted) {
      return "a saved record has no valid head on the disk";
    } else if (trueSize(listed) < hub.counted) {
      return "an inventory lacks a saved record";
    }
    return null;
  }

  private void steps(Hub hub, BiConsumer<String, Consumer<Hub>> step) {
    boolean room = hub.unsynced.size() < maxUnsynced;
    for (int end = 1; end <= records; end++) {
      int size = end;
      for (Kind kind : List.of(Kind.VALID, Kind.SPOILED, Kind.FORGED)) {
        Run run = new Run(end, kind);
        if (room && mayDefer(hub, run)) {
          step.accept("store " + run, it -> it.write(plus(it.stored, run), Audience.PEERS));
        }
        if (maySignFor(hub, run)) {
          step.accept("sign for " + run, it -> it.counted = Math.max(it.counted, size));
        }
      }
      if (room) {
        step.accept("check and store " + end, it -> checkAndStore(it, size));
      }
      boolean loose = flaws.contains(Flaw.ANSWERS_ASKS_FROM_UNCHECKED_RECORDS);
      if (end <= trueSize(loose ? hub.listed : hub.shown)) {
        step.accept("answer an ask for " + end, it -> it.counted = Math.max(it.counted, size));
      }
      if (hub.unsynced.isEmpty() && hub.stored.equals(hub.checked) && end < size(hub.stored)) {
        step.accept("give up damage after " + end, it -> giveUp(it, size));
      }
    }
    for (int runs = hub.checked.size() + 1; runs <= hub.stored.size(); runs++) {
      // A check takes time, so its head may no longer be the newest.
      List<Run> log = hub.stored.subList(0, runs);
      List<Run> passed =
          flaws.contains(Flaw.TAKES_A_LATE_VERDICT_FOR_THE_NEWEST_HEAD) ? hub.stored : log;
      step.accept("check " + log.getLast(), verifies(log) ? it -> pass(it, passed) : this::settle);
    }
    if (!hub.unsynced.isEmpty()) {
      step.accept("sync", LazyCheckModel::sync);
    }
    step.accept("checkpoint", it -> it.checkpointedRuns = it.disk.size());
    step.accept("restart", this::restart);
  }

  private static boolean mayDefer(Hub hub, Run run) {
    boolean onTrueRecords = trueSize(hub.stored) == size(hub.stored);
    return hub.mayDefer
        && run.end() > size(hub.stored)
        && (onTrueRecords || run.kind() == Kind.FORGED);
  }

  /** Whether the hub signs for this head, and the unit then counts that receipt. */
  private boolean maySignFor(Hub hub, Run run) {
    boolean counts =
        run.kind() == Kind.VALID
            || (run.kind() == Kind.SPOILED && flaws.contains(Flaw.RECEIPTS_LEAVE_OUT_SIGNATURES));
    boolean stored = run.end() <= trueSize(hub.listed);
    // Joining stores a run's records under the next head, and drops its own.
    boolean joined = stored && run.end() > size(hub.checked) && run.end() < size(hub.listed);
    return counts
        && (run.end() <= size(hub.shown)
            || (hub.listed.contains(run) && run.end() > size(hub.checked))
            || (stored && flaws.contains(Flaw.SIGNS_FOR_ANY_HEAD_OF_STORED_RECORDS))
            || (hub.stored.contains(run)
                && flaws.contains(Flaw.SIGNS_FOR_A_KEPT_HEAD_BEFORE_ITS_SYNC))
            || (joined && flaws.contains(Flaw.JOINS_UNCHECKED_RUNS)));
  }

  /** A run from a unit, a pull or a file, or one that does not simply extend the log. */
  private void checkAndStore(Hub hub, int end) {
    settle(hub);
    if (end > size(hub.stored)) {
      hub.write(plus(hub.stored, new Run(end, Kind.VALID)), Audience.PEERS_AND_READERS);
      hub.checked = hub.stored;
      hub.mayDefer = true;
    }
  }

  private void pass(Hub hub, List<Run> log) {
    hub.checked = log;
    if (hub.isSynced(log)) {
      hub.shown = log;
    } else if (flaws.contains(Flaw.DROPS_A_TAIL_BEFORE_ITS_CHECKED_HEAD_IS_SYNCED)) {
      hub.listed = hub.shown;
    }
    hub.unsynced =
        hub.unsynced.stream()
            .map(write ->
                write.log().equals(log) ? new Write(log, Audience.PEERS_AND_READERS) : write)
            .toList();
  }

  /** Checks the tail from its newest head back, and cuts off what no valid head covers. */
  private void settle(Hub hub) {
    List<Run> good = newestValid(hub.stored, 0);
    if (!good.equals(hub.stored) && flaws.contains(Flaw.CUTS_BACK_TO_THE_LAST_CHECK)) {
      good = hub.checked;
    }
    if (good.size() > hub.checked.size()) {
      pass(hub, good);
    }
    if (!good.equals(hub.stored)) {
      cutBack(hub, good);
    }
  }

  private void cutBack(Hub hub, List<Run> good) {
    // The bad writes still reach the disk, but are never listed.
    hub.unsynced =
        hub.unsynced.stream()
            .map(write ->
                size(write.log()) > size(good) ? new Write(write.log(), Audience.NOBODY) : write)
            .toList();
    if (flaws.contains(Flaw.CUTS_BACK_IN_TWO_WRITES) && !good.isEmpty()) {
      hub.write(good.subList(0, good.size() - 1), Audience.NOBODY);
    }
    hub.write(good, Audience.NOBODY);
    hub.listed = size(hub.listed) > size(good) ? good : hub.listed;
    hub.shown = flaws.contains(Flaw.SHOWS_A_LOG_AS_SOON_AS_IT_IS_CUT_BACK) ? good : hub.shown;
    hub.mayDefer = false;
  }

  private static void sync(Hub hub) {
    Write write = hub.unsynced.getFirst();
    hub.unsynced = hub.unsynced.subList(1, hub.unsynced.size());
    hub.disk = write.log();
    hub.listed = write.audience() == Audience.NOBODY ? hub.listed : hub.disk;
    hub.shown = write.audience() == Audience.PEERS_AND_READERS ? hub.disk : hub.shown;
    hub.checkpointedRuns = Math.min(hub.checkpointedRuns, hub.disk.size());
  }

  /** The hub is then lost, so its earlier receipts do not count. */
  private void giveUp(Hub hub, int size) {
    List<Run> kept = hub.stored.stream().filter(run -> run.end() < size).toList();
    hub.disk = plus(kept, new Run(size, Kind.DERIVED));
    hub.stored = hub.checked = hub.shown = hub.listed = hub.disk;
    hub.checkpointedRuns = Math.min(hub.checkpointedRuns, hub.disk.size());
    hub.counted = 0;
    hub.mayDefer &= flaws.contains(Flaw.BUILDS_ON_A_SEAL_THAT_NO_APPEND_HOLDS);
  }

  private void restart(Hub hub) {
    List<Run> good = hub.disk;
    if (!verifies(good) && !flaws.contains(Flaw.BELIEVES_SEALS_AT_A_START)) {
      boolean blind = flaws.contains(Flaw.SEARCHES_ONLY_SINCE_THE_CHECKPOINT);
      good = newestValid(good, blind ? hub.checkpointedRuns : 0);
      while (!good.isEmpty() && good.getLast().kind() == Kind.DERIVED) {
        good = newestValid(good.subList(0, good.size() - 1), 0);
      }
    }
    hub.unsynced = List.of();
    hub.stored = hub.checked = hub.shown = hub.listed = good;
    hub.mayDefer = false;
    if (!good.equals(hub.disk)) {
      cutBack(hub, good);
    }
  }

  /** The longest prefix of at least so many runs that ends at a valid head, or else nothing. */
  private static List<Run> newestValid(List<Run> log, int leastRuns) {
    for (int runs = log.size(); runs >= leastRuns; runs--) {
      if (verifies(log.subList(0, runs))) {
        return log.subList(0, runs);
      }
    }
    return List.of();
  }

  private static boolean verifies(List<Run> log) {
    return log.isEmpty() || log.getLast().kind().verifies();
  }

  private static int size(List<Run> log) {
    return log.isEmpty() ? 0 : log.getLast().end();
  }

  private static int trueSize(List<Run> log) {
    return size(log.stream().takeWhile(run -> run.kind() != Kind.FORGED).toList());
  }

  private static <T> List<T> plus(List<T> list, T last) {
    List<T> longer = new ArrayList<>(list);
    longer.add(last);
    return List.copyOf(longer);
  }
}
