package muster.client.sheet;

import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;

/**
 * A report that {@code --older skip} left out of a version. No record has it, so the version's
 * description does, for the next one to be compared with.
 *
 * @param key a hash of its key
 * @param cells {@link TableRow#fingerprint}
 * @param sinceMillis since when the file has had it
 */
record SkippedRow(long key, long cells, long sinceMillis) {
  static final int MOST_LISTED = 500;

  /**
   * For the cells of a protected row, whose hash would confirm a guess. They are those of the key's
   * row that was written at {@code sinceMillis}.
   */
  static final long AS_WRITTEN = 0;

  static long keyOf(TableRow row) {
    return Hash.of(new Encoder().text(row.key())).w0();
  }
}
