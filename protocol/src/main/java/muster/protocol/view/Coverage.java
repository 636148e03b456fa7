package muster.protocol.view;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import muster.proof.log.Entry;
import org.jspecify.annotations.Nullable;

/**
 * For each log, how many hubs have an inventory whose entries we hold. This is the one test behind
 * claim 2, recovery from a lost disk and a roster's hand-over; they differ in which inventories
 * they admit and how many they need.
 */
public final class Coverage {
  private static final BitSet NO_GAPS = new BitSet();

  /** A hub this far behind is a sound witness, but can triple the size of a proof. */
  private static final long STRAGGLER_RECORDS = 20_000;

  /** All that it lists is held already, so without a handicap it would be among the first. */
  private static final long STRAGGLER_WAIT_MILLIS = 400;

  /** A proof is dated by its oldest witness, so one whose clock is this far behind spoils it. */
  private static final long MISDATED_MILLIS = 30_000;

  /** Long enough for an idle hub with a right clock to be heard in its place. */
  private static final long MISDATED_WAIT_MILLIS = 2_000;

  /** How much of a revoked unit's log must be held. */
  public enum Extent {
    /** Enough for an answer under the present roster. */
    TO_CUT_OFFS,
    WHOLE_LOGS
  }

  private final Holdings held;
  private final int needed;
  private final List<ReceivedInventory> whole = new ArrayList<>();
  private final List<ReceivedInventory> partial = new ArrayList<>();
  private final List<BitSet> partialGaps = new ArrayList<>();
  private final boolean needsStragglers;

  /** Takes from each hub its oldest admitted inventory, which lists the least. Checks no hashes. */
  public Coverage(
      Holdings held, List<WitnessLog> logs, Predicate<ReceivedInventory> admitted, int needed) {
    this.held = held;
    this.needed = needed;
    long leastRecords = held.records() - STRAGGLER_RECORDS;
    List<ReceivedInventory> heard =
        logs.stream().map(WitnessLog::newest).filter(Objects::nonNull).toList();
    long latestMillis = heard.stream().mapToLong(one -> one.arrivedAt().millis()).max().orElse(0);
    boolean enoughOnTime =
        heard.stream()
                .filter(one ->
                    !isMisdated(one)
                        && one.arrivedAt().millis() > latestMillis - MISDATED_WAIT_MILLIS)
                .count()
            >= needed;
    List<WitnessLog> stragglers = new ArrayList<>();
    List<WitnessLog> misdated = new ArrayList<>();
    for (WitnessLog log : logs) {
      ReceivedInventory newest = log.newest();
      if (newest != null) {
        if (enoughOnTime && isMisdated(newest)) {
          misdated.add(log);
        } else if (newest.records() < leastRecords || log.isBulky(held)) {
          stragglers.add(log);
        } else {
          takeOldest(log, admitted);
        }
      }
    }
    int prompt = whole.size();
    stragglers.sort(
        Comparator.comparingLong(log -> -Objects.requireNonNull(log.newest()).records()));
    takeIfNeeded(stragglers, admitted, latestMillis - STRAGGLER_WAIT_MILLIS);
    needsStragglers = whole.size() > prompt;
    takeIfNeeded(misdated, admitted, latestMillis - MISDATED_WAIT_MILLIS);
  }

  private static boolean isMisdated(ReceivedInventory received) {
    return received.inventory().timeMillis() < received.arrivedAt().wallMillis() - MISDATED_MILLIS;
  }

  private void takeIfNeeded(
      List<WitnessLog> logs, Predicate<ReceivedInventory> admitted, long byMillis) {
    for (WitnessLog log : logs) {
      if (whole.size() < needed) {
        takeOldest(log, admitted.and(received -> received.arrivedAt().millis() <= byMillis));
      }
    }
  }

  /**
   * Inventories that cover every log between them, in order of hub; null if there are too few.
   *
   * @param logs by hub id
   */
  public static @Nullable List<ReceivedInventory> confirmed(
      Holdings held,
      List<WitnessLog> logs,
      Predicate<ReceivedInventory> admitted,
      int needed,
      Extent extent) {
    while (true) {
      Coverage coverage = new Coverage(held, logs, admitted, needed);
      if (!coverage.coversAll(extent)) {
        return null;
      }
      List<ReceivedInventory> witnesses = coverage.witnesses(logs, admitted);
      // A failed check is remembered, so each round has fewer inventories to choose from.
      if (new InventoryVerifier(held).confirms(witnesses)) {
        return witnesses;
      }
    }
  }

  public boolean coversAll(Extent extent) {
    return whole.size() >= needed
        || (whole.size() + partial.size() >= needed && uncovered(extent).isEmpty());
  }

  /** Whether it counts a hub that is far behind. */
  public boolean needsStragglers() {
    return needsStragglers;
  }

  /** The inventories that a proof must carry. */
  private List<ReceivedInventory> witnesses(
      List<WitnessLog> logs, Predicate<ReceivedInventory> admitted) {
    List<ReceivedInventory> witnesses = new ArrayList<>(whole);
    long[] records = whole.stream().mapToLong(ReceivedInventory::records).sorted().toArray();
    // Most can only move forward, so the place to gather is near the front.
    witnesses.replaceAll(oldest ->
        nearest(oldest, records[(records.length - 1) * 4 / 5], logs.get(oldest.hub()), admitted));
    if (whole.size() < needed) {
      witnesses.addAll(partial);
    } else {
      // One that lags costs a few hashes for every log, so those are the ones to spare.
      witnesses.sort(Comparator.comparingLong(ReceivedInventory::records).reversed());
      witnesses.subList(needed, witnesses.size()).clear();
    }
    witnesses.sort(Comparator.comparingInt(ReceivedInventory::hub));
    return witnesses;
  }

  /**
   * A proof grows with how far its witnesses lie apart, so a hub that lags gives a later inventory
   * if that comes nearer to listing so many records.
   */
  private ReceivedInventory nearest(
      ReceivedInventory oldest,
      long records,
      WitnessLog log,
      Predicate<ReceivedInventory> admitted) {
    List<ReceivedInventory> all = log.inventories();
    ReceivedInventory best = oldest;
    for (ReceivedInventory later : all.subList(all.indexOf(oldest) + 1, all.size())) {
      if (Math.abs(later.records() - records) >= Math.abs(best.records() - records)
          || !admitted.test(later)
          || !NO_GAPS.equals(later.gaps(held))) {
        break;
      }
      best = later;
    }
    return best;
  }

  /** The logs for which too few hubs vouch. */
  private List<Long> uncovered(Extent extent) {
    int[] gapCounts = new int[held.count()];
    partialGaps.forEach(gaps -> gaps.stream().forEach(ordinal -> gapCounts[ordinal]++));
    int spare = whole.size() + partial.size() - needed;
    List<Long> uncovered = new ArrayList<>();
    for (int ordinal = 0; ordinal < gapCounts.length; ordinal++) {
      if (gapCounts[ordinal] > spare && (extent == Extent.WHOLE_LOGS || !holdsCutOff(ordinal))) {
        uncovered.add(held.unitAt(ordinal));
      }
    }
    return uncovered;
  }

  private boolean holdsCutOff(int ordinal) {
    Entry cutOff = ordinal == 0 ? null : held.roster().units().get(ordinal - 1).cutOff();
    return cutOff != null && held.holds(cutOff);
  }

  /** One that names damage gives way to a later one that names less, and has no other gap. */
  private void takeOldest(WitnessLog log, Predicate<ReceivedInventory> admitted) {
    ReceivedInventory best = null;
    BitSet bestGaps = NO_GAPS;
    for (ReceivedInventory received : log.inventories()) {
      boolean mayBeBetter =
          best == null || received.standing().damaged().size() < best.standing().damaged().size();
      BitSet gaps = mayBeBetter && admitted.test(received) ? received.gaps(held) : null;
      if (gaps != null && gaps.isEmpty()) {
        whole.add(received);
        return;
      }
      if (gaps != null && (best == null || gaps.stream().allMatch(bestGaps::get))) {
        best = received;
        bestGaps = gaps;
      }
    }
    if (best != null) {
      partial.add(best);
      partialGaps.add(bestGaps);
    }
  }
}
