package muster.cli.table;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds subtotals by their amounts alone: the whole file falls into groups of rows, each of which
 * ends in the sum of its others. Zeros are passed over.
 */
final class Subtotals {
  private static final int MAX_GROUPS = 100_000;

  /**
   * The rows from the top to the end of a group.
   *
   * @param groups those of them that sum several rows, since one row often equals the next
   */
  private record Stretch(long rows, long groups) {}

  private final Map<BigInteger, Stretch> bySum =
      new HashMap<>(Map.of(BigInteger.ZERO, new Stretch(0, 0)));
  private BigInteger sum = BigInteger.ZERO;
  private long rows;

  void add(BigInteger amount) {
    if (amount.signum() == 0) {
      return;
    }
    Stretch above = bySum.get(sum.subtract(amount));
    sum = sum.add(amount);
    rows++;
    if (above != null && bySum.size() < MAX_GROUPS) {
      bySum.put(sum, new Stretch(rows, above.groups() + (rows - above.rows() > 2 ? 1 : 0)));
    }
  }

  /** One such group comes about by chance too often. */
  boolean coverAllRows() {
    Stretch all = bySum.get(sum);
    return all != null && all.rows() == rows && all.groups() > 1;
  }
}
