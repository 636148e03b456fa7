package muster.client.sheet;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import muster.proof.log.FieldRecord;
import org.jspecify.annotations.Nullable;

/**
 * The request id of an old import's row, or of a record that takes rows back.
 *
 * @param index the row's place in its import
 */
record OldRowId(String importId, boolean undoes, int index) {
  private static final Pattern FORM =
      Pattern.compile("import:([0-9a-f]{16,24}):(undo:)?([0-9]{1,8})");

  static @Nullable OldRowId of(FieldRecord record) {
    if (!record.hasSpelledId()) {
      return null;
    }
    Matcher form = FORM.matcher(record.requestId());
    return form.matches()
        ? new OldRowId(form.group(1), form.group(2) != null, Integer.parseInt(form.group(3)))
        : null;
  }
}
