package muster.hub.index.feed;

import java.util.function.LongPredicate;
import java.util.function.Predicate;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/**
 * Which records a follower wants.
 *
 * @param keys null for every key
 */
public record Interest(
    Predicate<String> kinds, @Nullable Predicate<String> keys, LongPredicate units) {
  /** Whether the record has a wanted kind and key, whoever wrote it. */
  boolean matches(FieldRecord record) {
    return matches(record.kind(), record.key());
  }

  public boolean matches(String kind, String key) {
    return kinds.test(kind) && (keys == null || keys.test(key));
  }

  /** The same, but a sheet bears on every key of its kind. */
  boolean isTouchedBy(FieldRecord record) {
    return record.op() == Op.SHEET ? kinds.test(record.kind()) : matches(record);
  }
}
