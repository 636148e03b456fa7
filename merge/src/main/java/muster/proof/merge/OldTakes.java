package muster.proof.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongFunction;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/** Tells the takes that Muster 0.2 wrote, which have no request id, by their place on a branch. */
public final class OldTakes {
  /** They come just after their decision. No more than this many are known so. */
  private static final int MAX_TAKES = 1_000;

  private String decisionId = "";
  private long decisionMillis;

  /** How many more takes the last decision may have. */
  private int left;

  /** Starts at the record of a branch that is at that position, and reads back if it must. */
  public static OldTakes from(FieldRecord record, long position, LongFunction<FieldRecord> branch) {
    Deque<FieldRecord> before = new ArrayDeque<>(0);
    for (FieldRecord last = record;
        hasTheForm(last, record.timeMillis()) && before.size() < Math.min(position, MAX_TAKES); ) {
      last = branch.apply(position - 1 - before.size());
      before.addFirst(last);
    }
    OldTakes takes = new OldTakes();
    before.forEach(takes::next);
    return takes;
  }

  /**
   * Takes each record of the branch in turn. If it is such a take, this gives what its request id
   * would start with today.
   */
  public @Nullable String next(FieldRecord record) {
    if (record.op() == Op.LOG && record.kind().equals(NewestReport.DECISION_KIND)) {
      decisionId = decisionIdOf(record);
      decisionMillis = record.timeMillis();
      left = MAX_TAKES;
      return null;
    }
    boolean take = left > 0 && hasTheForm(record, decisionMillis);
    left = take ? left - 1 : 0;
    return take ? decisionId + ":" : null;
  }

  /**
   * The parts of a large proof follow their decision. They have its ref as their key, and no id.
   */
  private static String decisionIdOf(FieldRecord record) {
    return record.requestId().isEmpty() && record.valueText().startsWith("{\"proof_part\":")
        ? "take:" + Hash.of(record.key().getBytes(UTF_8)).hex()
        : record.requestId();
  }

  private static boolean hasTheForm(FieldRecord record, long timeMillis) {
    return record.op() == Op.ADD
        && record.hasSpelledId()
        && record.timeMillis() == timeMillis
        && record.requestId().isEmpty()
        && record.valueText().startsWith("-");
  }
}
