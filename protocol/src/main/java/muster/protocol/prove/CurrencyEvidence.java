package muster.protocol.prove;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import muster.proof.roster.Roster;
import muster.protocol.Moment;
import muster.protocol.view.Coverage;
import muster.protocol.view.HubView;
import muster.protocol.view.OwnInventory;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.WitnessLog;
import org.jspecify.annotations.Nullable;

/**
 * The evidence for claim 2: inventories from a quorum, all made after {@code asOf}, that this hub's
 * frontier covers.
 */
record CurrencyEvidence(Moment asOf, List<ReceivedInventory> witnesses) {
  /** Evidence may be older than the freshest by this part of the roster's maximum age. */
  private static final int MAX_AGE_FOR_EACH_STEP_BACK = 10;

  /** The inventories that count now and were made at or after that monotonic time. */
  static Predicate<ReceivedInventory> madeSince(Roster roster, long monotonicNanos) {
    int epoch = roster.quorum().epoch();
    return received ->
        isAfter(received, monotonicNanos)
            && received.standing().countsFor(received.hub(), roster, epoch);
  }

  /** Those of them that a checker can see to follow one of this hub's own. */
  static Predicate<ReceivedInventory> following(Roster roster, OwnInventory own) {
    Predicate<ReceivedInventory> follows = received -> received.provablyFollows(own.inventory());
    return follows.and(madeSince(roster, own.madeAt().monotonicNanos()));
  }

  static @Nullable CurrencyEvidence since(HubView view, long monotonicNanos) {
    return among(view, madeSince(view.roster(), monotonicNanos));
  }

  static @Nullable CurrencyEvidence among(HubView view, Predicate<ReceivedInventory> admitted) {
    Roster roster = view.roster();
    List<ReceivedInventory> witnesses =
        Coverage.confirmed(
            view.holdings(),
            view.witnesses(),
            admitted,
            roster.quorum().witnesses(),
            Coverage.Extent.TO_CUT_OFFS);
    if (witnesses == null) {
      return null;
    }
    // The oldest by each clock, since the wall clock may have been set in between.
    long earliestNanos = Long.MAX_VALUE;
    long earliestWallMillis = Long.MAX_VALUE;
    for (ReceivedInventory witness : witnesses) {
      Moment after = Objects.requireNonNull(witness.after());
      earliestNanos = Math.min(earliestNanos, after.monotonicNanos());
      earliestWallMillis = Math.min(earliestWallMillis, after.wallMillis());
    }
    return new CurrencyEvidence(new Moment(earliestNanos, earliestWallMillis), witnesses);
  }

  /**
   * The freshest evidence that is no older than {@code maxAgeMillis}, or some a little older if
   * that spares it the hubs that are far behind.
   *
   * @param asked it is as of the latest of these that the freshest would be
   */
  static @Nullable CurrencyEvidence freshest(
      HubView view, Moment now, long maxAgeMillis, List<Moment> asked) {
    long[] times = echoedTimes(view, now, maxAgeMillis, latestCoverable(view));
    int last = lastCovered(view, times, times.length, _ -> true);
    if (last >= 0 && coverage(view, times[last]).needsStragglers()) {
      long freshestNanos = times[last];
      long leastNanos =
          asked.stream()
              .mapToLong(Moment::monotonicNanos)
              .filter(nanos -> nanos <= freshestNanos)
              .reduce(
                  freshestNanos
                      - view.roster().maxAgeMillis() * 1_000_000 / MAX_AGE_FOR_EACH_STEP_BACK,
                  Math::max);
      int close = lastCovered(view, times, last, coverage -> !coverage.needsStragglers());
      last = close >= 0 && times[close] >= leastNanos ? close : last;
    }
    for (int i = last; i >= 0; i--) {
      CurrencyEvidence currency = since(view, times[i]);
      if (currency != null) {
        return now.millisSince(currency.asOf()) <= maxAgeMillis ? currency : null;
      }
    }
    return null;
  }

  /** Of the times before that index, the last with such a coverage of all logs, or -1. */
  private static int lastCovered(HubView view, long[] times, int end, Predicate<Coverage> such) {
    // Older inventories list less, so coverage only gets easier further back.
    int low = 0;
    int high = end;
    for (int stride = 1; low < high; stride *= 2) {
      // The answer is nearly always the last.
      int middle = Math.max((low + high) >>> 1, high - stride);
      Coverage coverage = coverage(view, times[middle]);
      if (coverage.coversAll(Coverage.Extent.TO_CUT_OFFS) && such.test(coverage)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }

  /** After this monotonic time, too few hubs have an inventory that this one can work out. */
  private static long latestCoverable(HubView view) {
    long[] latest =
        view.witnesses().stream().mapToLong(log -> latestCoverable(view, log)).sorted().toArray();
    return latest[Math.max(0, latest.length - view.roster().quorum().witnesses())];
  }

  private static long latestCoverable(HubView view, WitnessLog log) {
    for (ReceivedInventory received : log.inventories().reversed()) {
      Moment after = received.after();
      if (after != null && received.gaps(view.holdings()) != null) {
        return after.monotonicNanos();
      }
    }
    return Long.MIN_VALUE;
  }

  /** The distinct moments that inventories are known to follow, oldest first. */
  private static long[] echoedTimes(HubView view, Moment now, long maxAgeMillis, long untilNanos) {
    return view.witnesses().stream()
        .flatMap(log -> log.inventories().stream())
        .map(ReceivedInventory::after)
        .filter(after -> after != null && now.millisSince(after) <= maxAgeMillis)
        .mapToLong(Moment::monotonicNanos)
        .filter(nanos -> nanos <= untilNanos)
        .distinct()
        .sorted()
        .toArray();
  }

  /** Does ahead of time what it can for the witnesses that {@link #since} is likely to choose. */
  static void prepare(HubView view, long monotonicNanos) {
    for (WitnessLog log : view.witnesses()) {
      List<ReceivedInventory> all = log.inventories();
      int first = all.size();
      while (first > 0 && isAfter(all.get(first - 1), monotonicNanos)) {
        first--;
      }
      if (first < all.size()) {
        all.get(first).prepare(view.roster());
      }
    }
  }

  /** A quick first test for a waiting reader: how many hubs' newest inventories may do. */
  static int heardSince(HubView view, long monotonicNanos) {
    int heard = 0;
    for (WitnessLog log : view.witnesses()) {
      ReceivedInventory newest = log.newest();
      // One that echoes nothing says nothing about those before it.
      if (newest != null && (newest.after() == null || isAfter(newest, monotonicNanos))) {
        heard++;
      }
    }
    return heard;
  }

  private static boolean isAfter(ReceivedInventory received, long monotonicNanos) {
    Moment after = received.after();
    return after != null && after.monotonicNanos() - monotonicNanos >= 0;
  }

  /** Judges by sizes, which is cheap. If this is false, so is the real test. */
  static boolean seemsCovered(HubView view, long monotonicNanos) {
    return seemsCovered(view, madeSince(view.roster(), monotonicNanos));
  }

  static boolean seemsCovered(HubView view, Predicate<ReceivedInventory> admitted) {
    return coverage(view, admitted).coversAll(Coverage.Extent.TO_CUT_OFFS);
  }

  private static Coverage coverage(HubView view, long monotonicNanos) {
    return coverage(view, madeSince(view.roster(), monotonicNanos));
  }

  private static Coverage coverage(HubView view, Predicate<ReceivedInventory> admitted) {
    int needed = view.roster().quorum().witnesses();
    return new Coverage(view.holdings(), view.witnesses(), admitted, needed);
  }
}
