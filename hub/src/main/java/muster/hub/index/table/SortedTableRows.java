package muster.hub.index.table;

import java.util.Arrays;
import muster.hub.index.format.RecordAddress;
import muster.proof.log.Op;

/**
 * Adds rows to a table in the order of their logs, though they come in that of their keys. Their
 * records are then read in runs, and rows of about one time lie together.
 */
final class SortedTableRows {
  private static final int ROW_BITS = 20;
  private static final int POSITION_BITS = 26;

  private final KindTable table;

  /** For each: its series, origin and whether it is a {@code set}, and then its position. */
  private long[] rows = {};

  /** For each: enough of its segment and position to sort by, and its place among them. */
  private long[] order = {};

  private int count;

  SortedTableRows(KindTable table) {
    this.table = table;
  }

  void add(int series, Op op, int origin, RecordAddress address) {
    if (count == order.length) {
      order = Arrays.copyOf(order, Math.max(2 * count, 1024));
      rows = Arrays.copyOf(rows, 2 * order.length);
    }
    rows[2 * count] = (long) series << Integer.SIZE | (long) origin << 1 | (op == Op.SET ? 1 : 0);
    rows[2 * count + 1] = address.position();
    order[count] =
        ((long) address.segment() << POSITION_BITS ^ address.position()) << ROW_BITS | count;
    if (++count == 1 << ROW_BITS) {
      flush();
    }
  }

  void flush() {
    Arrays.sort(order, 0, count);
    for (int i = 0; i < count; i++) {
      int at = 2 * (int) (order[i] & ((1 << ROW_BITS) - 1));
      table.add(
          (int) (rows[at] >> Integer.SIZE),
          rows[at] % 2 == 1 ? Op.SET : Op.LOG,
          (int) rows[at] >>> 1,
          rows[at + 1]);
    }
    count = 0;
    order = new long[0];
    rows = new long[0];
  }
}
