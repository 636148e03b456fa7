package muster.client.sheet;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import muster.client.table.Table.Row;
import org.jspecify.annotations.Nullable;

/**
 * Finds, by the amounts alone, a row that may be a total under an unknown word. Zeros are passed
 * over.
 */
final class UnlabelledTotals {
  /** In a shorter file, a row in the middle equals the rest by chance too often. */
  private static final int FEW_ROWS = 10;

  private static final int MAX_GROUPS = 100_000;

  /** A smaller or rounder sum of a few rows comes about by chance too often. */
  private static final BigInteger LEAST_TELLING = BigInteger.valueOf(20);

  private static final BigInteger ROUND = BigInteger.valueOf(5);

  private static final Pattern DIGITS = Pattern.compile("[0-9]+");

  private record Amount(Row row, String key, BigInteger amount) {
    /**
     * Whether they differ only as {@code B,ward 1} and {@code C,ward 2} do, so neither has a word
     * for a total.
     */
    boolean isLike(@Nullable Amount other) {
      return other != null && words().equals(other.words());
    }

    private List<String> words() {
      return row.texts().stream()
          .filter(cell -> !cell.isEmpty())
          .map(cell -> cell.matches("[A-Za-z]") ? "A" : DIGITS.matcher(cell).replaceAll("0"))
          .toList();
    }
  }

  /**
   * Rows from the top that fall into groups, each of which ends in the sum of its others.
   *
   * @param groups those that sum several rows, since one row often equals the next
   */
  private record Stretch(long rows, long groups) {}

  private final Map<BigInteger, Stretch> bySum =
      new HashMap<>(Map.of(BigInteger.ZERO, new Stretch(0, 0)));
  private BigInteger sum = BigInteger.ZERO;
  private long rows;
  private @Nullable Amount first;
  private @Nullable Amount second;
  private @Nullable Amount beforeLast;
  private @Nullable Amount last;
  private @Nullable Amount largest;
  private @Nullable Amount tellingSubtotal;

  void add(Row cells, String key, BigInteger amount) {
    if (amount.signum() == 0) {
      return;
    }
    Amount row = new Amount(cells, key, amount);
    Stretch above = bySum.get(sum.subtract(amount));
    sum = sum.add(amount);
    rows++;
    if (above != null && bySum.size() < MAX_GROUPS) {
      long added = rows - above.rows() - 1;
      bySum.put(sum, new Stretch(rows, above.groups() + (added > 1 ? 1 : 0)));
      if (added > 1 && tellingSubtotal == null && isTelling(amount, added) && !row.isLike(last)) {
        tellingSubtotal = row;
      }
    }
    first = first == null ? row : first;
    second = rows == 2 ? row : second;
    beforeLast = last;
    last = row;
    largest = largest == null || amount.abs().compareTo(largest.amount.abs()) > 0 ? row : largest;
  }

  /** Once all rows are added: such a row as a message names it, or null. */
  @Nullable String find() {
    Stretch all = bySum.get(sum);
    Amount found = tellingSubtotal;
    if (largest != null && rows > 2) {
      boolean atAnEnd =
          (largest.equals(first) && !largest.isLike(second))
              || (largest.equals(last) && !largest.isLike(beforeLast));
      if ((isShare(largest, 2) && (atAnEnd || rows > FEW_ROWS))
          // Beside subtotals, a grand total is a third of all.
          || (isShare(largest, 3) && largest.equals(last) && rows > FEW_ROWS)) {
        found = largest;
      } else if (all != null && all.rows() == rows && all.groups() > 1) {
        found = last;
      }
    }
    return found == null ? null : Totals.at(found.row.number(), found.key);
  }

  private boolean isShare(Amount row, int shares) {
    return sum.equals(row.amount.multiply(BigInteger.valueOf(shares)));
  }

  /** Equal loads, such as two of 12 and then one of 24, tell nothing either. */
  private boolean isTelling(BigInteger amount, long added) {
    return amount.abs().compareTo(LEAST_TELLING) > 0
        && amount.mod(ROUND).signum() != 0
        && (last == null || !amount.equals(last.amount.multiply(BigInteger.valueOf(added))));
  }
}
