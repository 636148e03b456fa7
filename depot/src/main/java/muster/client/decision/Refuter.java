package muster.client.decision;

import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import muster.proof.log.Op;
import muster.proof.merge.Answer;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import org.jspecify.annotations.Nullable;

/**
 * Finds the requirements and takes that some report speaks against. An override waives only the
 * others, of which nothing is known.
 */
record Refuter(Terms terms, Occasion now) {
  /** By the values, even if they are in doubt, by the reports in doubt, and by pending records. */
  List<Decision.Unmet> in(Grounds grounds) {
    Stream<Decision.Unmet> required =
        terms.requirements().stream()
            .flatMap(one -> first(one.text(), one.item(), grounds, read -> against(one, read)));
    Stream<Decision.Unmet> taken =
        terms.takes().stream()
            .flatMap(one -> first(one.text(), one.item(), grounds, read -> against(one, read)));
    return Stream.concat(required, taken).toList();
  }

  /** The requirements on which some report is hidden from the dispatcher, and may be a closure. */
  List<Decision.Unmet> unreadIn(Grounds grounds) {
    return terms.requirements().stream()
        .filter(one ->
            Sighting.rowsIn(grounds, one.item(), now)
                .flatMap(List::stream)
                .flatMap(Sighting.Said::in)
                .anyMatch(said -> one.cannotRead(one.opened(said.alone(), grounds.opened()))))
        .map(Refuter::unread)
        .toList();
  }

  static Decision.Unmet unread(Requirement one) {
    return Decision.Unmet.unjudged(one.text(), "this unit cannot open a report on the key");
  }

  private static Stream<Decision.Unmet> first(
      String term, Item item, Grounds grounds, Function<Grounds, @Nullable String> test) {
    String why = test.apply(grounds);
    if (why == null && grounds.hasPending(item)) {
      String pending = test.apply(grounds.withPending());
      why = pending == null ? null : "if the records that a grant denies counted, " + pending;
    }
    return Stream.ofNullable(why).map(found -> new Decision.Unmet(term, found));
  }

  private @Nullable String against(Take take, Grounds grounds) {
    List<Result> rows = grounds.standingValues(take.item(), now).results();
    Stream<String> bySums =
        Stream.concat(
                rows.stream().filter(Result.Sum.class::isInstance),
                sumOfAllSpellings(take.item(), grounds))
            .map(sum -> take.objection(new Answer(List.of(sum), null)));
    Stream<String> byReports =
        Stream.concat(rows.stream(), reportsInDoubt(take.item(), grounds))
            .filter(_ -> !now.isBeforeSeventhVersion())
            .flatMap(Sighting.Said::in)
            .filter(said -> take.exceeds(said.report()))
            .map(
                said -> "a report says that there are only " + said.report().content().valueText());
    return Stream.concat(bySums, byReports).filter(Objects::nonNull).findFirst().orElse(null);
  }

  /** Nothing unless another spelling of the key has a sum. */
  private Stream<Result> sumOfAllSpellings(Item item, Grounds grounds) {
    if (now.isBeforeSeventhVersion()) {
      return Stream.empty();
    }
    List<Result.Sum> sums =
        Sighting.sumsIn(grounds.doubts(item, now).results())
            .filter(sum -> !sum.series().equals(item.sum()))
            .distinct()
            .toList();
    BigInteger total =
        Stream.concat(Sighting.sumsIn(grounds.values(item).results()), sums.stream())
            .map(Result.Sum::total)
            .reduce(BigInteger.ZERO, BigInteger::add);
    return sums.isEmpty() ? Stream.empty() : Stream.of(item.sumOf(total));
  }

  private @Nullable String against(Requirement one, Grounds grounds) {
    Stream<Result> rows =
        one.limitsAge()
            ? grounds.datedValues(one.item(), now).results().stream()
            : Stream.of(
                    grounds.standingValues(one.item(), now).results().stream(),
                    reportsInDoubt(one.item(), grounds),
                    sumOfAllSpellings(one.item(), grounds))
                .flatMap(some -> some);
    return rows.map(row -> one.refutation(one.opened(row, grounds.opened()), now))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Such as a closure under another spelling of the key, or one that an older report hides. */
  private Stream<Result> reportsInDoubt(Item item, Grounds grounds) {
    return grounds.doubts(item, now).results().stream()
        .map(row -> row instanceof Result.Doubt doubt ? doubt.subject() : row)
        .filter(row -> row.series().op() == Op.SET)
        .flatMap(row ->
            row instanceof Report
                ? Sighting.Said.in(row).map(Sighting.Said::alone)
                : Stream.of(row));
  }
}
