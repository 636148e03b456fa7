package muster.proof.merge;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/**
 * Finds the answer to a {@link Query.Newest} among a sum's counted records, which may come in any
 * order. A take or an undo changes a sum, and reports nothing of how it stands.
 */
public final class NewestReport<T> {
  /** The kind in which decisions are recorded. */
  public static final String DECISION_KIND = "decision";

  /** Only this many of the newest records are looked at. */
  private static final int MAX_RECORDS = 10_000;

  private final Comparator<T> oldestFirst;
  private final PriorityQueue<T> newest;

  public NewestReport(Comparator<T> oldestFirst) {
    this.oldestFirst = oldestFirst;
    this.newest = new PriorityQueue<>(oldestFirst);
  }

  public void add(T record) {
    if (newest.size() < MAX_RECORDS) {
      newest.add(record);
    } else if (oldestFirst.compare(record, newest.element()) > 0) {
      newest.remove();
      newest.add(record);
    }
  }

  /** The newest record that is not superseded, and that is a report if the query needs one. */
  public @Nullable T answer(
      Query.Newest query,
      ToLongFunction<T> unitOf,
      Function<T, String> requestIdOf,
      Predicate<T> superseded,
      Predicate<T> oldTake) {
    List<T> newestFirst = newest.stream().sorted(oldestFirst.reversed()).toList();
    return query.anyChange()
        ? newestFirst.stream().filter(superseded.negate()).findFirst().orElse(null)
        : firstReport(newestFirst, unitOf, requestIdOf, superseded.or(oldTake).negate());
  }

  /**
   * An undo of Muster 0.1 supersedes nothing, so rows are also passed over once their undo has
   * been.
   *
   * @param mayReport whether the record is neither superseded nor a take of Muster 0.2
   */
  private @Nullable T firstReport(
      List<T> newestFirst,
      ToLongFunction<T> unitOf,
      Function<T, String> requestIdOf,
      Predicate<T> mayReport) {
    Set<Map.Entry<Long, String>> undone = new HashSet<>();
    for (T record : newestFirst) {
      BatchName batch = BatchName.of(Op.ADD, requestIdOf.apply(record));
      boolean reports =
          batch == null
              || switch (batch.role()) {
                case CORRECTION -> true;
                case IMPORT ->
                    !undone.contains(Map.entry(unitOf.applyAsLong(record), batch.name()));
                case TAKE -> false;
                case UNDO -> {
                  undone.add(Map.entry(unitOf.applyAsLong(record), batch.name()));
                  yield false;
                }
              };
      if (reports && mayReport.test(record)) {
        return record;
      }
    }
    return null;
  }
}
