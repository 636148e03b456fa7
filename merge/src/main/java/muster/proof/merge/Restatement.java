package muster.proof.merge;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import org.jspecify.annotations.Nullable;

/**
 * A {@code set} record with which an undo says an earlier report again. Its request id names that
 * original, so whatever supersedes the one supersedes the other, though the unit never saw it.
 */
public final class Restatement {
  private static final String PREFIX = "restate1:";
  private static final Pattern FORM =
      Pattern.compile(PREFIX + "[0-9a-f]{16,24}:([0-9a-f]{1,16}-[0-9]{1,18}-[0-9a-f]{64})");

  private Restatement() {}

  public static String requestId(String undoneImport, RecordId original) {
    return PREFIX + undoneImport + ":" + original.text();
  }

  /** Those of Muster 0.2 have no request id. */
  public static boolean mayHaveId(String requestId) {
    return requestId.isEmpty() || isId(requestId);
  }

  public static boolean isId(String requestId) {
    return FORM.matcher(requestId).matches();
  }

  /** What a record names, or null if it is none. After a carry that may be another unit's. */
  public static @Nullable RecordId originalOf(FieldRecord record) {
    if (record.op() != Op.SET || !record.hasSpelledId() || !record.requestId().startsWith(PREFIX)) {
      return null;
    }
    Matcher form = FORM.matcher(record.requestId());
    return form.matches() ? RecordId.parse(form.group(1)) : null;
  }
}
