package muster.hub.index.judge;

import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import muster.hub.index.format.FactLabel;
import muster.hub.index.format.Posting;
import muster.hub.index.format.Trait;
import muster.proof.merge.FormLine;
import org.jspecify.annotations.Nullable;

/** Pairs the {@link FormLine}s of a sum that gateways of two releases named differently. */
public final class FormReader {
  private enum Search {
    NEW_READING,
    COVERED_OLD_READING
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

  /** The standing readings of its version, if it is one and they are of both sorts. */
  public static List<Posting> readTwiceWith(Posting add, Verdicts verdicts) {
    FormLine line = flaggedLineOf(add, verdicts);
    if (line == null || !line.isReading()) {
      return List.of();
    }
    FactLabel version = FactLabel.ofForm(add.series(), line);
    return verdicts
        .tracer()
        .keeping(
            version,
            own -> {
              List<Posting> all = own.tracer().standingWith(add.series(), version).toList();
              long sorts =
                  all.stream()
                      .flatMap(one -> Stream.ofNullable(flaggedLineOf(one, own)))
                      .map(FormLine::old)
                      .distinct()
                      .count();
              return sorts > 1 ? all : List.of();
            });
  }

  /** One that is not flagged has nothing to be paired with. */
  private static @Nullable FormLine flaggedLineOf(Posting add, Verdicts verdicts) {
    return add.has(Trait.NAMED) && add.has(Trait.HAS_ID) && verdicts.isFlagged(add)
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
