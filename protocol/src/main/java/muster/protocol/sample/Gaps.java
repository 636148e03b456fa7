package muster.protocol.sample;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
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
  static List<Target> find(SampleContext sampleContext, Host host, List<CodedLog> logs) {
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
    long[] held = sampleContext.held().sizes().toArray();
    int[] listers = new int[held.length];
    long[] least = new long[held.length];
    for (int hub : sampleContext.neighbours()) {
      ReceivedInventory old = sampleContext.inventory(hub, GRACE_MILLIS);
      if (old != null) {
        for (int ordinal : old.sizes().above(sampleContext.held().sizes()).stream().toArray()) {
          boolean first = listers[ordinal]++ == 0;
          least[ordinal] =
              first ? old.sizeAt(ordinal) : Math.min(least[ordinal], old.sizeAt(ordinal));
        }
      }
    }
    int signers = sampleContext.layout().signers();
    for (int ordinal = 0; ordinal < held.length; ordinal++) {
      CodedLog log = logs.get(ordinal);
      boolean coded = log.certifiedTo() > held[ordinal];
      if (coded || listers[ordinal] > 0 || hasColumnPastItsEnd(log)) {
        boolean certain = coded || listers[ordinal] >= signers;
        gaps.add(new Target(log.unit, held[ordinal], least[ordinal], true, certain, null));
      }
      gaps.addAll(unheldStripes(log, sampleContext.held()));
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
