package muster.hub.index;

import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import muster.proof.merge.FormLine;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Report.Status;
import org.jspecify.annotations.Nullable;

/** Pairs the {@link FormLine}s of a sum that gateways of two releases named differently. */
final class FormReader {
  private enum Search {
    NEW_READING,
    COVERED_OLD_READING,
    LATER_NAMESAKE,
    OTHER_SORT
  }

  /** {@code terms} has whatever else the search depends on. */
  private record Asked(Search search, FactLabel label, Object terms) {}

  private FormReader() {}

  /** Whether it is an old reading, and a new one of its line stands. */
  static boolean isReadAgain(Posting add, Verdicts verdicts) {
    FormLine line = flaggedLineOf(add, verdicts);
    return line != null
        && line.isOldReading()
        && anyStanding(
            add,
            new Asked(Search.NEW_READING, FactLabel.ofLine(add.series(), line), ""),
            verdicts,
            (other, own) ->
                Stream.ofNullable(flaggedLineOf(other, own)).anyMatch(its -> its.isNewReading()));
  }

  /** Whether it is a new reading, and an old one of its line is covered. */
  static boolean hasCoveredReading(Posting add, ListedLogs covers, Verdicts verdicts) {
    FormLine line = flaggedLineOf(add, verdicts);
    return line != null
        && line.isNewReading()
        && anyStanding(
            add,
            new Asked(Search.COVERED_OLD_READING, FactLabel.ofLine(add.series(), line), covers),
            verdicts,
            (other, own) ->
                isReadAgain(other, own) && !own.isSpareCopy(other) && covers.has(other, own));
  }

  /** Whether another unit's reading of the other sort is live beside it. */
  static boolean isReadTwice(Posting add, Verdicts verdicts) {
    record Reader(boolean old, long unit) {}
    FormLine line = unpairedLineOf(add, verdicts);
    if (line == null) {
      return false;
    }
    Reader reader = new Reader(line.old(), verdicts.identityOf(add).unit());
    return anyStanding(
        add,
        new Asked(Search.OTHER_SORT, FactLabel.ofForm(add.series(), line), reader),
        verdicts,
        (other, own) ->
            Stream.ofNullable(unpairedLineOf(other, own))
                .anyMatch(its ->
                    its.old() != reader.old()
                        && own.identityOf(other).unit() != reader.unit()
                        && own.statusByItself(other) == Status.COUNTED));
  }

  /** Null unless it is a new reading, or an old one under a name that no later gateway gave. */
  private static @Nullable FormLine unpairedLineOf(Posting add, Verdicts verdicts) {
    FormLine line = flaggedLineOf(add, verdicts);
    if (line == null || !line.isOldReading()) {
      return line != null && line.isNewReading() ? line : null;
    }
    FactLabel name = FactLabel.ofName(add.series(), verdicts.nameOf(add));
    boolean paired =
        anyStanding(
            add,
            new Asked(Search.LATER_NAMESAKE, name, line.form()),
            verdicts,
            (other, own) ->
                Stream.ofNullable(flaggedLineOf(other, own))
                    .anyMatch(its -> !its.old() && its.form().equals(line.form())));
    return paired ? null : line;
  }

  /** One that is not flagged has nothing to be paired with. */
  private static @Nullable FormLine flaggedLineOf(Posting add, Verdicts verdicts) {
    return verdicts.source().version() != QueryVersion.V1
            && add.has(Trait.NAMED)
            && add.has(Trait.HAS_ID)
            && verdicts.isFlagged(add)
        ? FormLine.of(verdicts.source().read(add.address()))
        : null;
  }

  private static boolean anyStanding(
      Posting add, Asked asked, Verdicts verdicts, BiPredicate<Posting, Verdicts> test) {
    return verdicts
        .tracer()
        .remembering(
            asked,
            own ->
                Optional.of(add.address())
                    .filter(_ ->
                        own.tracer()
                            .anyWith(
                                add.series(),
                                asked.label,
                                false,
                                other -> own.stands(other) && test.test(other, own))))
        .isPresent();
  }
}
