package muster.proof.merge;

import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.proof.log.Entry;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/** One sum: the count that it starts from, if it has one, and what is added to that. */
final class MergedSum {
  private final SeriesRecords sum;

  /** The highest first. */
  private final List<PlacedRecord> counts;

  private final @Nullable CountCoverage coverage;

  MergedSum(SeriesRecords sum) {
    this.sum = sum;
    counts = new Counts(sum).candidates();
    coverage = counts.isEmpty() ? null : new CountCoverage(sum, counts.getFirst());
  }

  SeriesRecords records() {
    return sum;
  }

  /** Null if the sum has no count. */
  @Nullable CountCoverage coverage() {
    return coverage;
  }

  /** The candidates among its counts, but for the winner. */
  List<PlacedRecord> rivalCounts() {
    return counts.stream().skip(1).toList();
  }

  /** The counted adds that no count takes in. */
  Stream<PlacedRecord> added() {
    return coverage == null
        ? sum.counted().filter(one -> one.record().op() == Op.ADD)
        : coverage.added();
  }

  /** It has no parts if no record stands. */
  Result.Sum value() {
    TreeMap<Long, Part> parts = new TreeMap<>();
    sum.standing()
        .forEach(one ->
            parts.merge(
                one.unit(),
                new Part(
                    one.unit(), BigInteger.ZERO, 1, one.id().position(), one.record().timeMillis()),
                Part::plus));
    Stream.concat(counts.stream().limit(1), added())
        .forEach(one -> parts.computeIfPresent(one.unit(), (_, part) -> part.plus(one.amount())));
    return new Result.Sum(sum.series(), List.copyOf(parts.values()));
  }

  private record Counts(SeriesRecords sum) implements CountChoice<PlacedRecord> {
    @Override
    public List<PlacedRecord> lastsBut(Set<PlacedRecord> taken) {
      return sum.frontier()
          .lastOnEachBranch(
              sum.counts()
                  .filter(one -> !taken.contains(one))
                  .filter(
                      one -> sum.statusOf(one) == Report.Status.COUNTED && !sum.isSuperseded(one)));
    }

    @Override
    public Mention mentionOf(PlacedRecord count) {
      return count.mention();
    }

    @Override
    public List<Entry> coversOf(PlacedRecord count) {
      return CountCoverage.countOf(count).covers();
    }

    @Override
    public Predicate<PlacedRecord> coveredBy(PlacedRecord count) {
      return new ListedEntries(sum.frontier(), coversOf(count))::surelyHas;
    }
  }
}
