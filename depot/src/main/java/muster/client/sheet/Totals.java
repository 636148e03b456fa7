package muster.client.sheet;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import muster.client.table.Table.Row;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that may be totals of others, so that none is added by mistake. A row is left out
 * only if the user says to skip totals, it is labelled as one, and the amounts prove it.
 */
final class Totals {
  private static final String WAY_OUT =
      "name the true totals with --totals-at, or give --totals keep if there are none";

  private static final int MAX_STARTS = 100_000;
  private static final int MAX_LISTED = 1000;

  /** How many totals one row may be a part of. */
  private static final int MAX_LEVELS = 4;

  /** What a row's cells say of it. */
  enum Label {
    NONE,
    /** It says "total" in its key or time, or "subtotal" anywhere. */
    TOTAL,
    /** It says "total" in another cell, as a row of total damage does too. */
    ASIDE
  }

  /** The rows with one label. */
  private static final class Tally {
    final List<Long> numbers = new ArrayList<>();
    BigInteger sum = BigInteger.ZERO;
    long rows;
    long lastNumber;
    String first = "";

    void add(long number, String key, BigInteger amount) {
      sum = sum.add(amount);
      first = rows++ == 0 ? at(number, key) : first;
      lastNumber = number;
      if (numbers.size() < MAX_LISTED) {
        numbers.add(number);
      }
    }
  }

  private final Tally plain = new Tally();
  private final Tally totals = new Tally();
  private final Tally asides = new Tally();
  private final UnlabelledTotals unlabelled = new UnlabelledTotals();

  /** The running sums at which a total's rows may start: at the top, a total or a new group. */
  private final Map<BigInteger, Long> rowsAtStarts = new HashMap<>(Map.of(BigInteger.ZERO, 0L));

  private @Nullable Row above;
  private String group = "";
  private @Nullable String firstFalseTotal;
  private @Nullable String firstLikelyAside;

  static Label labelOf(Row row, List<String> keyAndTime) {
    if (TotalLabel.cellIn(row).isEmpty()) {
      return Label.NONE;
    }
    boolean isTotal =
        keyAndTime.stream().anyMatch(TotalLabel::isIn)
            || TotalLabel.isOutrightIn(row)
            || (keyAndTime.contains("") && TotalLabel.namesOnly(row, null));
    return isTotal ? Label.TOTAL : Label.ASIDE;
  }

  /** How a message names a row. */
  static String at(long number, String key) {
    return number + ": \"" + key + "\"";
  }

  /** Takes each row in the file's order. */
  void add(Row row, Label label, List<String> keyParts, BigInteger amount) {
    String key = keyParts.contains("") ? TotalLabel.cellIn(row) : String.join("/", keyParts);
    BigInteger sum = plain.sum.add(asides.sum);
    long rows = plain.rows + asides.rows;
    if (label != Label.NONE) {
      Long start = rowsAtStarts.get(sum.subtract(amount));
      long rowsAdded = start == null ? 0 : rows - start;
      boolean bare = TotalLabel.namesOnly(row, above);
      // One row is equal to the next by chance too often, so its total needs a plain label.
      boolean addsUp = rowsAdded >= (bare ? 1 : 2);
      if (label == Label.TOTAL && !addsUp && firstFalseTotal == null) {
        firstFalseTotal = at(row.number(), key);
      }
      if (label == Label.ASIDE && (bare || addsUp) && firstLikelyAside == null) {
        firstLikelyAside = at(row.number(), key);
      }
    }
    boolean startsGroup = keyParts.size() > 1 && !keyParts.getFirst().equals(group);
    if ((label == Label.TOTAL || startsGroup) && rowsAtStarts.size() < MAX_STARTS) {
      rowsAtStarts.putIfAbsent(sum, rows);
    }
    (label == Label.NONE ? plain : label == Label.TOTAL ? totals : asides)
        .add(row.number(), key, amount);
    if (label != Label.TOTAL) {
      unlabelled.add(row, key, amount);
      above = row;
      group = keyParts.getFirst();
    }
  }

  /**
   * Once all rows are added: whether to leave out the asides, as well as the totals.
   *
   * @param skip whether the user has said to skip totals
   * @param total what the user says that the rows add up to, which shows that none is a total
   * @throws MalformedException starting with the number of a row that may be a total, or not
   */
  boolean skipsAsides(boolean skip, @Nullable BigInteger total) {
    BigInteger rowSum = plain.sum.add(asides.sum);
    if (totals.rows > 0 && !skip) {
      throw looksLikeTotal(totals.first);
    }
    if (rowSum.equals(total)) {
      return false;
    }
    boolean totalsAddUp = firstFalseTotal == null || isOnceOrTwice(totals.sum, rowSum);
    // A sheet's own total may have added its subtotals by mistake.
    boolean provedRows =
        totalsAddUp && totals.lastNumber > asides.lastNumber && !asides.sum.equals(plain.sum);
    boolean allAreTotals =
        (asides.rows > 1 || firstLikelyAside != null)
            && (isOnceOrTwice(totals.sum.add(asides.sum), plain.sum)
                || (skip && plain.sum.equals(total)));
    if (allAreTotals && !provedRows) {
      if (!skip) {
        throw looksLikeTotal(asides.first);
      }
      return true;
    }
    if (!totalsAddUp) {
      throw unsure(
          firstFalseTotal,
          "is labelled as a total, but is not the sum of other rows; correct it, or");
    }
    // A word that nearly all rows have labels none of them.
    boolean fewAsides = asides.rows <= MAX_LEVELS * plain.rows;
    if (firstLikelyAside != null && fewAsides && !provedRows) {
      throw unsure(
          firstLikelyAside, "says \"total\", and the amounts do not show whether it is one;");
    }
    // A sheet has one word for all its totals, and one that adds up vouches for its rows.
    String unlabelledTotal = totals.rows > 0 ? null : unlabelled.find();
    if (unlabelledTotal != null && (asides.rows == 0 || fewAsides)) {
      throw unsure(unlabelledTotal, "is the sum of other rows;");
    }
    return false;
  }

  /** The numbers of the first rows that are left out. */
  List<Long> numbers(boolean withAsides) {
    return Stream.concat(totals.numbers.stream(), asides.numbers.stream().filter(_ -> withAsides))
        .sorted()
        .toList();
  }

  /** Subtotals make the sum of all rows once, and a grand total once more. */
  private static boolean isOnceOrTwice(BigInteger ofTotals, BigInteger ofRows) {
    return ofRows.signum() != 0
        && (ofTotals.equals(ofRows) || ofTotals.equals(ofRows.shiftLeft(1)));
  }

  private static MalformedException looksLikeTotal(String row) {
    return new MalformedException(
        row
            + " looks like a total of other rows; give --totals skip, or --totals keep if it is not");
  }

  private static MalformedException unsure(@Nullable String row, String trouble) {
    return new MalformedException(row + " " + trouble + " " + WAY_OUT);
  }
}
