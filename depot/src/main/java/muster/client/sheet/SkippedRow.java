package muster.client.sheet;

import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.merge.Spelling;

/**
 * A report that {@code --older skip} left out of a version. No record has it, so the version's
 * description does, for the next one to be compared with.
 *
 * @param key a hash of its key
 * @param cells {@link CheckedRows#fingerprintOf}
 * @param words {@link #wordsOf}
 * @param sinceMillis since when the file has had it
 */
record SkippedRow(long key, long cells, int words, long sinceMillis) {
  static final int MOST_LISTED = 500;

  /**
   * For the cells of a protected row, whose hash would confirm a guess. They are those of the key's
   * row that was written at {@code sinceMillis}.
   */
  static final long AS_WRITTEN = 0;

  static SkippedRow of(TableRow row, long sinceMillis) {
    return new SkippedRow(keyOf(row), CheckedRows.fingerprintOf(row), wordsOf(row), sinceMillis);
  }

  SkippedRow withoutHash() {
    return new SkippedRow(key, AS_WRITTEN, 0, sinceMillis);
  }

  /**
   * A hash of a value of one cell, however it is spelt. It is 0 for one that cannot be read, and
   * for a whole row, where nothing says which cell is the report.
   */
  static int wordsOf(TableRow row) {
    return row.value().isEmpty() || row.value().startsWith("{")
        ? 0
        : (int) Hash.of(new Encoder().text(Spelling.fold(row.value()))).w0();
  }

  static long keyOf(TableRow row) {
    return Hash.of(new Encoder().text(row.key())).w0();
  }
}
