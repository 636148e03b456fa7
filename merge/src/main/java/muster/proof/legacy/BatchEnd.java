package muster.proof.legacy;

import java.math.BigInteger;

/**
 * The last counted record of an import or an undo in a sum. Hubs may have only a part of a long
 * append, and a cut-off may fall inside one.
 *
 * @param row the number at the end of its request id, which an opposite shares with its row
 */
public record BatchEnd(long position, long row) {
  private static final BigInteger MAX_ROW = BigInteger.valueOf(Long.MAX_VALUE);

  /** Of a record whose request id puts it in an import or an undo. */
  public static BatchEnd at(long position, String requestId) {
    BigInteger row = new BigInteger(requestId.substring(requestId.lastIndexOf(':') + 1));
    return new BatchEnd(position, row.min(MAX_ROW).longValue());
  }

  /** The later of the two. */
  public BatchEnd max(BatchEnd other) {
    return position > other.position || (position == other.position && row >= other.row)
        ? this
        : other;
  }
}
