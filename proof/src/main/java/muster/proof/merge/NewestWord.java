package muster.proof.merge;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import muster.proof.log.RecordId;

/**
 * Finds the record that dates a {@code set} value. A unit's last word may be a late report, which
 * only agrees with a newer one before it.
 */
public final class NewestWord {
  private NewestWord() {}

  /** Each branch has its counted records on the value in order, and at least one. */
  public static <T> Optional<T> among(
      Collection<List<T>> branches,
      long untilMillis,
      Function<T, Mention> mentionOf,
      Function<T, Content> contentOf,
      Predicate<RecordId> superseded) {
    Comparator<T> oldestFirst =
        Comparator.comparing(
            mentionOf, Comparator.comparingLong(Mention::timeMillis).thenComparing(Mention::id));
    Predicate<T> inTime = word -> mentionOf.apply(word).timeMillis() <= untilMillis;
    return branches.stream()
        .filter(branch -> inTime.test(branch.getLast()))
        .flatMap(branch ->
            branch.reversed().stream()
                .takeWhile(word -> !superseded.test(mentionOf.apply(word).id()))
                .filter(inTime)
                .max(oldestFirst)
                .filter(word -> contentOf.apply(word).equals(contentOf.apply(branch.getLast())))
                .stream())
        .max(oldestFirst);
  }
}
