package muster.client.sheet;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.client.table.Table.Row;

/**
 * Finds a row that may state its key's balance under unknown words. A load may equal the sum of the
 * rows above it by chance, so it must also lack a number that they all have, such as a waybill.
 */
final class RunningSums {
  private static final int MAX_KEYS = 20_000;

  private static final class Sum {
    BigInteger amount = BigInteger.ZERO;
    long rows;

    /** A bit for each column that has a digit in all those rows. */
    long numbered = -1;
  }

  private final Map<String, Sum> sums = new HashMap<>();

  /** Takes each row in the file's order, and says whether it is such a one. */
  boolean isRestatedBy(Row row, String key, String value) {
    Sum sum = sums.size() < MAX_KEYS ? sums.computeIfAbsent(key, _ -> new Sum()) : sums.get(key);
    if (sum == null || value.equals("0")) {
      return false;
    }
    BigInteger amount = new BigInteger(value);
    long numbered = numberedColumns(row.texts());
    if (sum.rows > 1 && amount.equals(sum.amount) && (sum.numbered & ~numbered) != 0) {
      return true;
    }
    sum.amount = sum.amount.add(amount);
    sum.rows++;
    sum.numbered &= numbered;
    return false;
  }

  private static long numberedColumns(List<String> cells) {
    long columns = 0;
    for (int i = 0; i < Math.min(cells.size(), Long.SIZE); i++) {
      columns |= hasDigit(cells.get(i)) ? 1L << i : 0;
    }
    return columns;
  }

  private static boolean hasDigit(String cell) {
    for (int i = 0; i < cell.length(); i++) {
      if (Character.isDigit(cell.charAt(i))) {
        return true;
      }
    }
    return false;
  }
}
