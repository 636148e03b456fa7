package muster.protocol.sample;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import muster.proof.log.Entry;
import muster.protocol.replica.Branch;
import muster.protocol.stripe.Stripe;
import muster.protocol.view.Holdings;
import muster.protocol.view.ReceivedInventory;
import org.jspecify.annotations.Nullable;

/**
 * The records {@code [from, to)} of one branch, from which a survey draws stripes. Those of the
 * longest branch may go on past what this hub holds.
 *
 * @param coded null if the hub holds nothing of the log
 */
record SurveyRange(long unit, @Nullable CodedBranch coded, long from, long to) {
  /**
   * One for each branch of a log. Records that most hubs do not list yet are left out: they are
   * still spreading, and would look at risk.
   *
   * @param listed the neighbours' newest inventories
   * @param named whether the log was asked for, so that even those are better than nothing
   */
  static List<SurveyRange> of(
      CodedLog log, List<ReceivedInventory> listed, boolean named, Holdings held) {
    int ordinal = held.ordinalOf(log.unit);
    long spread =
        Math.max(log.certifiedTo(), median(listed, each -> each.sizeAt(ordinal), log.size()));
    long extent = spread == 0 && named ? log.size() : spread;
    List<SurveyRange> ranges = new ArrayList<>();
    for (CodedBranch coded : log.branches()) {
      Branch branch = coded.branch();
      long to =
          branch.size() == log.size()
              ? extent
              : Math.max(
                  coded.codedTo(),
                  median(listed, each -> listedSize(each, branch, held), branch.size()));
      ranges.add(new SurveyRange(log.unit, coded, coded.ownFrom(), Math.max(coded.ownFrom(), to)));
    }
    return ranges.isEmpty() ? List.of(new SurveyRange(log.unit, null, 0, extent)) : ranges;
  }

  /** Those that are not yet coded are estimated. */
  long stripes() {
    return coded != null
        ? coded.stripes(to)
        : (long) Math.ceil(to * CodedBranch.USUAL_RECORD_BYTES / Stripe.FULL_BYTES);
  }

  /**
   * A record of the stripe that has that place among its {@link #stripes}, or null if there is none
   * left. Where stripes are not yet cut, going in order gives the ones that the rule would.
   */
  @Nullable Target draw(long place, List<StripeFinding> findings, Holdings held) {
    if (coded != null && place < coded.codedStripes()) {
      Stripe stripe = coded.codedStripe((int) place);
      // A tail that the log has outgrown gives its place to the stripe that will replace it.
      if (stripe.isFull() || stripe.to() >= Math.min(to, coded.branch().size())) {
        return new Target(unit, stripe.from(), to, false, true, stripe.entry());
      }
    }
    long position = Math.max(from, coded == null ? 0 : coded.codedTo());
    for (StripeFinding finding : own(findings, held)) {
      position = finding.from() <= position ? Math.max(position, finding.to()) : position;
    }
    if (position >= to) {
      return null;
    }
    Entry prefix = prefixWith(position);
    return new Target(unit, position, to, prefix == null, true, prefix);
  }

  /** How many of its records no finding is about. */
  long unsampled(List<StripeFinding> findings, Holdings held) {
    long rest = 0;
    long position = from;
    for (StripeFinding finding : own(findings, held)) {
      rest += Math.max(0, Math.min(finding.from(), to) - position);
      position = Math.max(position, finding.to());
    }
    return rest + Math.max(0, to - position);
  }

  private List<StripeFinding> own(List<StripeFinding> findings, Holdings held) {
    Entry whole = coded == null ? null : coded.branch().entry();
    return findings.stream()
        .filter(finding ->
            finding.unit() == unit
                && BranchRelation.of(finding.branch(), whole, held) != BranchRelation.FORKED)
        .sorted(Comparator.comparingLong(StripeFinding::from))
        .toList();
  }

  private @Nullable Entry prefixWith(long position) {
    return coded == null || position >= coded.branch().size() ? null : coded.prefixWith(position);
  }

  /** How much of a shorter branch a hub may have, going by its inventory. */
  private static long listedSize(ReceivedInventory listed, Branch branch, Holdings held) {
    return listed.spelled().getOrDefault(held.ordinalOf(branch.unit()), List.of()).stream()
        .filter(entry -> BranchRelation.of(entry, branch.entry(), held) != BranchRelation.FORKED)
        .mapToLong(entry -> Math.min(entry.size(), branch.size()))
        .max()
        .orElse(0);
  }

  private static long median(
      List<ReceivedInventory> listed, ToLongFunction<ReceivedInventory> size, long own) {
    long[] sizes = new long[listed.size() + 1];
    for (int i = 0; i < listed.size(); i++) {
      sizes[i] = size.applyAsLong(listed.get(i));
    }
    sizes[listed.size()] = own;
    Arrays.sort(sizes);
    return sizes[sizes.length / 2];
  }
}
