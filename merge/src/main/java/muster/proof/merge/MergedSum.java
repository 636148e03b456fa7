package muster.proof.merge;

import java.math.BigInteger;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/** One sum: the count that it starts from, if it has one, and what is added to that. */
final class MergedSum {
  private final SeriesRecords sum;
  private final CountChoice.Chosen<PlacedRecord> chosen;
  private final @Nullable CountCoverage coverage;

  MergedSum(SeriesRecords sum) {
    this.sum = sum;
    chosen = new Counts(sum).choose();
    coverage =
        chosen.counts().isEmpty() ? null : new CountCoverage(sum, chosen.counts().getFirst());
  }

  SeriesRecords records() {
    return sum;
  }

  /** Null if the sum has no count. */
  @Nullable CountCoverage coverage() {
    return coverage;
  }

  CountChoice.Chosen<PlacedRecord> chosen() {
    return chosen;
  }

  /** The rows of a {@link Query.Counts}. */
  Stream<PlacedRecord> openCounts() {
    return liveCounts(sum)
        .filter(one ->
            chosen.counts().contains(one)
                || Query.Counts.mayAwait(CountCoverage.countOf(one), sum.frontier()::lacks));
  }

  static Stream<PlacedRecord> liveCounts(SeriesRecords sum) {
    return sum.counts()
        .filter(one -> sum.statusOf(one) == Report.Status.COUNTED && !sum.isSuperseded(one));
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
    sum.summed()
        .parts()
        .forEach(all -> parts.merge(all.unit(), all.plus(all.sum().negate()), Part::plus));
    (coverage == null ? sum.summed() : coverage.summedOnTop())
        .parts()
        .forEach(
            added -> parts.computeIfPresent(added.unit(), (_, part) -> part.plus(added.sum())));
    Stream.concat(chosen.counts().stream().limit(1), added())
        .forEach(one -> parts.computeIfPresent(one.unit(), (_, part) -> part.plus(one.amount())));
    return new Result.Sum(sum.series(), List.copyOf(parts.values()));
  }

  private record Counts(SeriesRecords sum) implements CountChoice<PlacedRecord> {
    @Override
    public List<PlacedRecord> lastsBeyond(List<PlacedRecord> taken) {
      List<Predicate<PlacedRecord>> covers = taken.stream().map(this::coveredBy).toList();
      return sum.frontier()
          .lastOnEachBranch(
              liveCounts(sum)
                  .filter(one ->
                      !taken.contains(one)
                          && covers.stream().noneMatch(covered -> covered.test(one))));
    }

    @Override
    public Mention mentionOf(PlacedRecord count) {
      return count.mention();
    }

    @Override
    public FieldRecord recordOf(PlacedRecord count) {
      return count.record();
    }

    @Override
    public Predicate<PlacedRecord> coveredBy(PlacedRecord count) {
      return new ListedEntries(sum.frontier(), CountCoverage.countOf(count).covers())::surelyHas;
    }
  }
}
