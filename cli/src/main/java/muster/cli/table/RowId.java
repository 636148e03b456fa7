package muster.cli.table;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import muster.proof.log.FieldRecord;
import org.jspecify.annotations.Nullable;

/**
 * The request id of an import's row, or of a record that takes rows back. It makes a repeat count
 * once, and lets the log say what was imported.
 */
record RowId(String importId, boolean undoes, int index) {
  private static final Pattern FORM =
      Pattern.compile("import:([0-9a-f]{16,24}):(undo:)?([0-9]{1,8})");

  static @Nullable RowId of(FieldRecord record) {
    Matcher form = FORM.matcher(record.requestId());
    return form.matches()
        ? new RowId(form.group(1), form.group(2) != null, Integer.parseInt(form.group(3)))
        : null;
  }

  /** The id of the import that a record is a row of, or "". */
  static String importOf(FieldRecord record) {
    RowId id = of(record);
    return id == null || id.undoes ? "" : id.importId;
  }

  String text() {
    return "import:" + importId + (undoes ? ":undo:" : ":") + index;
  }
}
