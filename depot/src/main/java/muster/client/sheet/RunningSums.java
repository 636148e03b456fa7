package muster.client.sheet;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import muster.client.table.Table.Row;

/**
 * Finds a row that may state its key's balance under unknown words. A load may equal the sum of the
 * rows above it by chance, so it must also lack a number that they all have, such as a waybill, or
 * stand next to another key's such row.
 */
final class RunningSums {
  private static final int MAX_KEYS = 20_000;

  private static final class Sum {
    BigInteger amount = BigInteger.ZERO;
    long rows;
    BigInteger lastLoad = BigInteger.ZERO;
    boolean isMixed;

    /** A bit for each column that has a digit in all those rows. */
    long numbered = -1;
  }

  private final Map<String, Sum> sums = new HashMap<>();

  /** The line of the row above, if that equals a sum of unequal loads. */
  private long lineAbove;

  private String keyAbove = "";

  /** Takes each row in the file's order, and gives the lines of such ones. */
  void add(Row row, String key, String value, boolean saysTotal, LongConsumer found) {
    Sum sum = sums.size() < MAX_KEYS ? sums.computeIfAbsent(key, _ -> new Sum()) : sums.get(key);
    if (sum == null || value.equals("0")) {
      return;
    }
    BigInteger amount = new BigInteger(value);
    long numbered = numberedColumns(row.texts());
    boolean isSum = sum.rows > 1 && amount.equals(sum.amount);
    long above = isSum && sum.isMixed && !key.equals(keyAbove) ? lineAbove : 0;
    lineAbove = isSum && sum.isMixed ? row.number() : 0;
    keyAbove = key;
    if (above != 0) {
      found.accept(above);
    }
    if (above != 0 || (isSum && (saysTotal || (sum.numbered & ~numbered) != 0))) {
      found.accept(row.number());
      return;
    }
    sum.isMixed |= sum.rows++ > 0 && !amount.equals(sum.lastLoad);
    sum.lastLoad = amount;
    sum.amount = sum.amount.add(amount);
    sum.numbered &= numbered;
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
