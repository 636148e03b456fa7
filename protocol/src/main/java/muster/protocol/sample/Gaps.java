package muster.protocol.sample;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import muster.proof.log.Entry;
import muster.protocol.replica.Damage;
import muster.protocol.stripe.Stripe;
import muster.protocol.view.Holdings;
import muster.protocol.view.ReceivedInventory;
import org.jspecify.annotations.Nullable;

/** Finds the records that this hub should be able to read, and cannot. */
final class Gaps {
  /** Records that peers have listed for less than this are probably on their way. */
  private static final long GRACE_MILLIS = 1_500;

  private Gaps() {}

  /** Damaged ranges, then the first missing records of each log. */
  static List<Target> find(SampleContext sampleContext, Host host, CodedLogs logs) {
    List<Target> gaps = new ArrayList<>();
    for (Damage range : host.damage()) {
      gaps.add(
          new Target(
              range.unit(),
              range.from(),
              range.to(),
              true,
              true,
              prefixWith(range, sampleContext.held())));
    }
    Holdings held = sampleContext.held();
    BitSet lacking = new BitSet();
    Map<Integer, LongSummaryStatistics> longer = new HashMap<>();
    for (int hub : sampleContext.neighbours()) {
      ReceivedInventory old = sampleContext.inventory(hub, GRACE_MILLIS);
      if (old != null) {
        for (int ordinal : old.sizes().above(held.sizes()).stream().toArray()) {
          longer
              .computeIfAbsent(ordinal, _ -> new LongSummaryStatistics())
              .accept(old.sizeAt(ordinal));
          lacking.set(ordinal);
        }
      }
    }
    logs.markLackingCoded(lacking);
    List<CodedLog> all = logs.all();
    int signers = sampleContext.layout().signers();
    for (int ordinal : lacking.stream().toArray()) {
      CodedLog log = all.get(ordinal);
      LongSummaryStatistics listed = longer.get(ordinal);
      boolean coded = log.certifiedTo() > log.size();
      if (coded || listed != null || hasColumnPastItsEnd(log)) {
        boolean certain = coded || (listed != null && listed.getCount() >= signers);
        long least = listed == null ? 0 : listed.getMin();
        gaps.add(new Target(log.unit, log.size(), least, true, certain, null));
      }
      gaps.addAll(unheldStripes(log, held));
    }
    return gaps;
  }

  /**
   * The last record of each shorter branch that an honest peer lists and this hub lacks. Where it
   * forks is unknown, so it can be sampled but not drained.
   */
  static List<Target> ofShorterBranches(SampleContext sampleContext) {
    Holdings held = sampleContext.held();
    Map<Entry, Integer> listers = new LinkedHashMap<>();
    for (int hub : sampleContext.neighbours()) {
      ReceivedInventory old = sampleContext.inventory(hub, GRACE_MILLIS);
      if (old != null) {
        old.spelled().values().stream()
            .flatMap(List::stream)
            .distinct()
            .forEach(entry -> listers.merge(entry, 1, Integer::sum));
      }
    }
    listers.values().removeIf(count -> count < sampleContext.layout().signers());
    return listers.keySet().stream()
        .filter(entry ->
            entry.size() <= held.sizeAt(held.ordinalOf(entry.unit())) && held.awaits(entry))
        .map(entry -> new Target(entry.unit(), entry.size() - 1, entry.size(), true, true, entry))
        .toList();
  }

  private static boolean hasColumnPastItsEnd(CodedLog log) {
    return log.unheld().stream().anyMatch(each -> each.stripe().to() > log.size());
  }

  /** Sizes do not show that a shorter branch is missing. Its stripes come back in order. */
  private static List<Target> unheldStripes(CodedLog log, Holdings held) {
    if (log.unheld().isEmpty()) {
      return List.of();
    }
    Set<Long> ends = new HashSet<>();
    log.unheld().stream()
        .map(CodedLog.Unheld::stripe)
        .filter(Stripe::isFull)
        .forEach(stripe -> ends.add(stripe.to()));
    List<Target> gaps = new ArrayList<>();
    for (CodedLog.Unheld each : log.unheld()) {
      Stripe stripe = each.stripe();
      Entry end = stripe.entry();
      if (!ends.contains(stripe.from()) && stripe.to() <= log.size() && held.awaits(end)) {
        gaps.add(new Target(log.unit, stripe.from(), stripe.to(), true, each.owed(), end));
      }
    }
    return gaps;
  }

  private static @Nullable Entry prefixWith(Damage range, Holdings held) {
    long size = range.from() + 1;
    return held.branches(range.unit()).stream()
        .filter(branch -> branch.id() == range.branch() && branch.size() >= size)
        .findAny()
        .map(branch -> new Entry(range.unit(), size, branch.rootAt(size)))
        .orElse(null);
  }
}
