package muster.cli.table;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;

/**
 * Knows a {@code set} row again when {@link RestoredReports} has said it a second time: it is the
 * same record, time included, with no request id.
 */
final class Restatements {
  private final Set<Long> rows = new HashSet<>();

  static FieldRecord of(FieldRecord said) {
    return FieldRecord.of(
        said.kind(),
        said.key(),
        Op.SET,
        said.timeMillis(),
        "",
        List.of(),
        said.value(),
        said.blob());
  }

  /**
   * Takes the log's records in order, and says of each if it is one of the rows, or restates one.
   */
  boolean isOrRestates(FieldRecord record, boolean isRow) {
    if (record.op() != Op.SET) {
      return isRow;
    }
    if (isRow) {
      rows.add(of(record).leafHash().w0());
    }
    return isRow || rows.contains(record.leafHash().w0());
  }
}
