package muster.proof.merge;

import java.math.BigInteger;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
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
    counts = candidates(sum);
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

  private static List<PlacedRecord> candidates(SeriesRecords sum) {
    FrontierRecords records = sum.frontier();
    List<PlacedRecord> lasts =
        records.lastOnEachBranch(
            sum.all()
                .filter(one -> one.record().op() == Op.COUNT)
                .filter(
                    one -> sum.statusOf(one) == Report.Status.COUNTED && !sum.isSuperseded(one)));
    TreeMap<Mention, PlacedRecord> ranked = new TreeMap<>(Mention.RANK.reversed());
    lasts.forEach(one -> ranked.put(one.mention(), one));
    for (PlacedRecord count : lasts) {
      ListedEntries covers = new ListedEntries(records, CountCoverage.countOf(count).covers());
      ranked.values().removeIf(covers::surelyHas);
    }
    return List.copyOf(ranked.values());
  }
}
