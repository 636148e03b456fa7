package muster.hub.index;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import muster.proof.log.FieldRecord;
import muster.proof.merge.CountChoice;
import muster.proof.merge.Mention;
import muster.proof.merge.Part;
import muster.proof.merge.Result;

/** One sum: the count that it starts from, if it has one, and what comes on top of that. */
final class SumReader {
  private final OpenSeries sum;
  private final QuerySource source;
  private final CountChoice.Chosen<Spot> chosen;

  SumReader(OpenSeries sum) {
    this.sum = sum;
    this.source = sum.source();
    this.chosen =
        sum.hasAny(Trait.COUNT)
            ? new Counts().choose()
            : new CountChoice.Chosen<>(List.of(), false);
  }

  OpenSeries series() {
    return sum;
  }

  /** The candidates among its counts, the winner first. */
  List<Spot> counts() {
    return chosen.counts();
  }

  List<Spot> countsInDoubt() {
    return chosen.inDoubt(this::totalFrom);
  }

  OnTop onTop() {
    return new OnTop(counts().isEmpty() ? null : counts().getFirst());
  }

  /** It has no parts if no record stands. */
  Result.Sum value() {
    boolean mayDeny = mayHaveDenied();
    boolean plain = !mayDeny && !sum.hasAny(Trait.COUNT) && !sum.hasBatches() && !sum.hasMarks();
    Map<Integer, BigInteger> amounts = plain ? null : amounts(onTop());
    List<Part> ofStrands = new ArrayList<>(sum.fold().tallies().size());
    Map<Integer, Subtotal> standing =
        mayDeny || mayHaveRivals() ? sum.selector().totals(ByStatus.STANDING) : null;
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
  private BigInteger totalFrom(Spot count) {
    return amounts(new OnTop(count)).values().stream().reduce(BigInteger.ZERO, BigInteger::add);
  }

  private static void add(Part part, List<Part> parts) {
    boolean sameUnit = !parts.isEmpty() && parts.getLast().unit() == part.unit();
    parts.add(sameUnit ? parts.removeLast().plus(part) : part);
  }

  /** A tally has the traits of all its records, and its adds need another right than its counts. */
  private boolean mayHaveDenied() {
    Scope scope = source.scope();
    for (Fold.Tally tally : sum.fold().tallies()) {
      if (scope.grantsOn(tally.strand()) != null
          && (tally.group().has(Trait.COUNT)
              || tally.position() >= scope.allowedEnd(sum.key(), tally.group()))) {
        return true;
      }
    }
    return false;
  }

  private boolean mayHaveRivals() {
    return source.scope().hasForks()
        && sum.fold().tallies().stream().anyMatch(tally -> source.scope().forked(tally.strand()))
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

  private final class Counts implements CountChoice<Spot> {
    @Override
    public List<Spot> lastsBeyond(List<Spot> taken) {
      return sum.selector().lastOnEachBranch(new CountsBeyond(taken));
    }

    @Override
    public Mention mentionOf(Spot count) {
      return new Mention(source.idAt(count), source.read(count).timeMillis());
    }

    @Override
    public FieldRecord recordOf(Spot count) {
      return source.read(count);
    }

    @Override
    public Predicate<Spot> coveredBy(Spot count) {
      ListedLogs covers = new ListedLogs(count, false);
      return other ->
          covers.surelyHas(other, source.read(other).details().origin(), source.verdicts());
    }
  }
}
