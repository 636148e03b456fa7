package muster.hub.index.column;

import muster.proof.merge.RowReport;

/** A table's records, by their row numbers. */
public interface ColumnRows {
  FieldColumns fields();

  long timeMillis(int row);

  String key(int row);

  /** From the record itself, for what the columns lack. */
  RowReport read(int row);
}
