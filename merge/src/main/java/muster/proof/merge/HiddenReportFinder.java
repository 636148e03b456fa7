package muster.proof.merge;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds the reports on a {@code set} value that a wrong clock or a withdrawal keeps from view. */
final class HiddenReportFinder {
  private static final Comparator<PlacedRecord> RANK =
      Comparator.comparing(PlacedRecord::mention, Mention.RANK);

  private HiddenReportFinder() {}

  static Stream<PlacedRecord> in(SeriesRecords set) {
    Predicate<PlacedRecord> settled = set.settled();
    List<PlacedRecord> candidates = set.candidates();
    Stream<PlacedRecord> hidden =
        set.ownLasts().stream()
            .flatMap(last -> {
              List<PlacedRecord> hiding = set.isSuperseded(last) ? candidates : List.of(last);
              long lastSettled =
                  upTo(last, set)
                      .filter(settled)
                      .mapToLong(one -> one.id().position())
                      .max()
                      .orElse(-1);
              return upTo(last, set)
                  .filter(one -> one.id().position() > lastSettled && !set.isSuperseded(one))
                  .max(RANK)
                  .filter(newest ->
                      hiding.stream()
                          .anyMatch(other ->
                              !Content.isSame(other.record(), newest.record(), set.version())))
                  .stream();
            });
    return Stream.concat(
        hidden,
        candidates.stream().max(RANK).filter(winner -> isRevived(winner, set, settled)).stream());
  }

  /** Whether it only says again what was settled, as an undo of Muster 0.2 could. */
  private static boolean isRevived(
      PlacedRecord winner, SeriesRecords set, Predicate<PlacedRecord> settled) {
    return winner.record().requestId().isEmpty()
        && winner.record().supersedes().isEmpty()
        && set
            .frontier()
            .lastOnEachBranch(
                set.countedOwn().filter(one -> one.unit() == winner.unit()).filter(settled))
            .stream()
            .anyMatch(one ->
                one.record().timeMillis() == winner.record().timeMillis()
                    && Content.mayBeSame(one.record(), winner.record(), set.version()));
  }

  /** The unit's own counted records on the branch that ends with {@code last}. */
  private static Stream<PlacedRecord> upTo(PlacedRecord last, SeriesRecords set) {
    return set.countedOwn()
        .filter(one -> one.unit() == last.unit() && one.id().position() <= last.id().position())
        .filter(one -> one.id().position() < one.log().sharedWith(last.log()));
  }
}
