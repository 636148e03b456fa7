package muster.proof.merge;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.merge.BatchName.Role;
import org.jspecify.annotations.Nullable;

/**
 * Finds the answer to a {@link Query.Newest} among a sum's counted records, which may come in any
 * order. A take or an undo changes a sum, and reports nothing of how it stands.
 */
public final class NewestReport<T> {
  /** The kind in which decisions are recorded. */
  public static final String DECISION_KIND = "decision";

  /** Muster 0.2 wrote a decision's takes just after it. No more than this many are known so. */
  public static final int MAX_OLD_TAKES = 1_000;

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

  public @Nullable T first(Predicate<T> isReport) {
    Stream<T> newestFirst = newest.stream().sorted(oldestFirst.reversed());
    return newestFirst.filter(isReport).findFirst().orElse(null);
  }

  /** Whether the request id of an {@code add} record is that of a take or an undo. */
  public static boolean namesNoReport(String requestId) {
    BatchName batch = BatchName.of(Op.ADD, requestId);
    return batch != null && (batch.role() == Role.TAKE || batch.role() == Role.UNDO);
  }

  /** Whether the record has the form that Muster 0.2 gave the takes of a decision at that time. */
  public static boolean mayBeOldTake(FieldRecord record, long timeMillis) {
    return record.op() == Op.ADD
        && record.timeMillis() == timeMillis
        && record.requestId().isEmpty()
        && record.valueText().startsWith("-");
  }

  public static boolean isDecision(FieldRecord record) {
    return record.op() == Op.LOG && record.kind().equals(DECISION_KIND);
  }
}
