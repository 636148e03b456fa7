package muster.proof.merge;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Function;
import java.util.function.Predicate;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import org.jspecify.annotations.Nullable;

/**
 * Finds the answer to a {@link Query.Newest} among a sum's counted records, which may come in any
 * order. A take or an undo changes a sum, and reports nothing of how it stands.
 */
public final class NewestReport<T> {
  /** The kind in which decisions are recorded. */
  public static final String DECISION_KIND = "decision";

  /** Only this many of the newest records are looked at. */
  public static final int MAX_RECORDS = 10_000;

  private final Comparator<T> oldestFirst;
  private final PriorityQueue<T> newest;

  /** Where each unit's undo of each name starts. */
  private final Map<Map.Entry<Long, String>, Long> undoneAt = new HashMap<>();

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

  /**
   * Takes each record of a batch that is not excluded, whatever its time, or at least the first.
   */
  public void noteBatch(long unit, long position, BatchName batch) {
    if (batch.role() == BatchName.Role.UNDO) {
      undoneAt.merge(Map.entry(unit, batch.name()), position, Math::min);
    }
  }

  /** The newest record that is not superseded, and that is a report if the query needs one. */
  public @Nullable T answer(
      Query.Newest query,
      Function<T, RecordId> idOf,
      Function<T, String> requestIdOf,
      Predicate<RecordId> superseded,
      Predicate<T> oldTake) {
    return newest.stream()
        .sorted(oldestFirst.reversed())
        .filter(record -> {
          RecordId id = idOf.apply(record);
          return !superseded.test(id)
              && (query.anyChange()
                  || (isReport(id, requestIdOf.apply(record)) && !oldTake.test(record)));
        })
        .findFirst()
        .orElse(null);
  }

  /** An undo of Muster 0.1 supersedes nothing, so its rows are known by their name. */
  private boolean isReport(RecordId id, String requestId) {
    BatchName batch = BatchName.of(Op.ADD, requestId);
    return batch == null
        || switch (batch.role()) {
          case CORRECTION -> true;
          case IMPORT ->
              undoneAt.getOrDefault(Map.entry(id.unit(), batch.name()), -1L) < id.position();
          case TAKE, UNDO -> false;
        };
  }
}
