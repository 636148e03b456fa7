package muster.protocol.intake;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.log.Head;

/**
 * The heads that one log has stored since its last checked one, oldest first, with the marks of
 * their writes. They are kept as bytes: all but the newest are needed only if that one is bad, and
 * as objects they would live just long enough for collections to copy them.
 */
final class UncheckedHeads {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private static final int SIZE_AT = Long.BYTES;
  private static final int TIME_AT = SIZE_AT + Long.BYTES;
  private static final int ROOT_AT = TIME_AT + Long.BYTES;
  private static final int SIGNATURE_AT = ROOT_AT + Hash.BYTES;
  private static final int ROW_BYTES = SIGNATURE_AT + Signature.BYTES;

  /** The most that a log keeps while it has none. */
  private static final int MAX_IDLE_BYTES = 16 * ROW_BYTES;

  private byte[] rows = {};
  private int count;

  int count() {
    return count;
  }

  boolean isEmpty() {
    return count == 0;
  }

  /** Sizes and marks must grow. */
  void add(Head head, long mark) {
    int at = count++ * ROW_BYTES;
    if (at == rows.length) {
      rows = Arrays.copyOf(rows, Math.max(ROW_BYTES, 2 * at));
    }
    LONGS.set(rows, at, mark);
    LONGS.set(rows, at + SIZE_AT, head.size());
    LONGS.set(rows, at + TIME_AT, head.timeMillis());
    head.root().copyTo(rows, at + ROOT_AT);
    head.signature().copyTo(rows, at + SIGNATURE_AT);
  }

  long markAt(int index) {
    return field(index, 0);
  }

  Head headAt(int index, long unit) {
    return new Head(
        unit,
        field(index, SIZE_AT),
        Hash.fromBytes(rows, index * ROW_BYTES + ROOT_AT),
        field(index, TIME_AT),
        Signature.fromBytes(rows, index * ROW_BYTES + SIGNATURE_AT));
  }

  /** Whether this very head was written by that mark. */
  boolean has(Head head, long byMark) {
    int index = count - 1;
    while (index >= 0 && field(index, SIZE_AT) > head.size()) {
      index--;
    }
    return index >= 0
        && markAt(index) <= byMark
        && field(index, SIZE_AT) == head.size()
        && field(index, TIME_AT) == head.timeMillis()
        && head.root().isAt(rows, index * ROW_BYTES + ROOT_AT)
        && head.signature().isAt(rows, index * ROW_BYTES + SIGNATURE_AT);
  }

  /** Drops those that were written by that mark, and returns how many. */
  int dropUpTo(long mark) {
    int dropped = count;
    while (dropped > 0 && markAt(dropped - 1) > mark) {
      dropped--;
    }
    count -= dropped;
    System.arraycopy(rows, dropped * ROW_BYTES, rows, 0, count * ROW_BYTES);
    if (rows.length > Math.max(MAX_IDLE_BYTES, 4 * count * ROW_BYTES)) {
      rows = Arrays.copyOf(rows, Math.max(MAX_IDLE_BYTES, count * ROW_BYTES));
    }
    return dropped;
  }

  private long field(int index, int offset) {
    return (long) LONGS.get(rows, index * ROW_BYTES + offset);
  }
}
