package muster.hub.index;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import muster.proof.merge.Mention;
import muster.proof.merge.Part;
import muster.proof.merge.Result;

/** One sum: the count that it starts from, if it has one, and what comes on top of that. */
final class SumReader {
  private final OpenSeries sum;
  private final QuerySource source;
  private final List<Spot> counts;

  SumReader(OpenSeries sum) {
    this.sum = sum;
    this.source = sum.source();
    this.counts = sum.hasAny(Trait.COUNT) ? candidates() : List.of();
  }

  OpenSeries series() {
    return sum;
  }

  /** The candidates among its counts, the winner first. */
  List<Spot> counts() {
    return counts;
  }

  OnTop onTop() {
    return new OnTop(counts.isEmpty() ? null : counts.getFirst());
  }

  /** It has no parts if no record stands. */
  Result.Sum value() {
    boolean plain = !sum.hasAny(Trait.COUNT) && !sum.hasBatches() && !sum.hasMarks();
    Map<Integer, BigInteger> amounts = plain ? null : amounts(onTop());
    List<Part> ofStrands = new ArrayList<>(sum.fold().tallies().size());
    Map<Integer, Subtotal> standing =
        mayHaveRivals() ? sum.selector().totals(ByStatus.STANDING) : null;
    for (Fold.Tally tally : sum.fold().inUnitOrder(source.scope())) {
      int strand = tally.strand();
      long unit = source.scope().unitOf(strand);
      Postings.Added all = tally.added();
      BigInteger amount =
          amounts == null ? all.sum() : amounts.getOrDefault(strand, BigInteger.ZERO);
      Subtotal some = standing == null ? null : standing.get(strand);
      if (standing == null) {
        add(new Part(unit, amount, all.count(), tally.position(), all.timeMillis()), ofStrands);
      } else if (some != null) {
        add(new Part(unit, amount, some.count(), some.last(), some.lastMillis()), ofStrands);
      }
    }
    return new Result.Sum(sum.series(), ofStrands);
  }

  /** What the sum would be if this count won. */
  BigInteger totalFrom(Spot count) {
    return amounts(new OnTop(count)).values().stream().reduce(BigInteger.ZERO, BigInteger::add);
  }

  private static void add(Part part, List<Part> parts) {
    boolean sameUnit = !parts.isEmpty() && parts.getLast().unit() == part.unit();
    parts.add(sameUnit ? parts.removeLast().plus(part) : part);
  }

  private boolean mayHaveRivals() {
    return sum.fold().tallies().stream().anyMatch(tally -> source.scope().forked(tally.strand()))
        && sum.hasMarks();
  }

  /** By strand. */
  private Map<Integer, BigInteger> amounts(OnTop onTop) {
    Map<Integer, BigInteger> amounts = new HashMap<>();
    sum.selector().totals(onTop).forEach((strand, added) -> amounts.put(strand, added.sum()));
    Spot count = onTop.count();
    if (count != null) {
      amounts.merge(
          count.strand(), new BigInteger(source.read(count).valueText()), BigInteger::add);
    }
    return amounts;
  }

  private List<Spot> candidates() {
    List<Spot> lasts =
        sum.selector().lastOnEachBranch(ByStatus.COUNTED_AND_NOT_SUPERSEDED.with(Trait.COUNT));
    TreeMap<Mention, Spot> ranked = new TreeMap<>(Mention.RANK.reversed());
    lasts.forEach(
        one -> ranked.put(new Mention(source.idAt(one), source.read(one).timeMillis()), one));
    for (Spot count : lasts) {
      ListedLogs covers = new ListedLogs(count, false);
      ranked
          .values()
          .removeIf(one -> !one.equals(count) && covers.surelyHas(one, source.verdicts()));
    }
    return List.copyOf(ranked.values());
  }
}
