package muster.cli.table;

import java.math.BigInteger;
import java.util.regex.Pattern;
import muster.cli.table.Table.Row;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/** Adds up a file's rows, and finds those that are themselves a total of others. */
final class Totals {
  /** In a shorter file, an unlabelled row may equal the rest by chance. */
  private static final int FEW_ROWS = 10;

  private static final String WORDS =
      "(?:grand |sub[- ]?|sous[- ])?(?:total(?:s|es?|i)?|totaux|totaal)|^sum$|(?:gesamt|zwischen)?summe"
          + "|(?:ins)?gesamt|toplam|jumlah|итого|всего|[ув]сього|разом|(?:ال)?مجموع"
          + "|(?:ال)?[إا]جمالي|जम्मा|कुल|মোট|[合总總小][计計]";

  private static final int FLAGS = Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE;

  /** At the start or end of a cell, or of a part of a key. */
  private static final Pattern LABEL =
      Pattern.compile(
          "(?:^|/)[(*]*(?:%1$s)(?![\\p{L}\\p{M}])|[ (_-](?:%1$s)[):*]*(?:$|/)".formatted(WORDS),
          FLAGS);

  /** What the user has said of rows that look like totals. */
  enum Treatment {
    SKIP,
    KEEP
  }

  private record Largest(BigInteger amount, long number, String key) {}

  private final @Nullable Treatment treatment;
  private BigInteger sum = BigInteger.ZERO;
  private long rows;
  private @Nullable Largest largest;

  /** The sums of the rows since the last total, and of the latest rows that share a key. */
  private final Subtotal sinceTotal = new Subtotal();

  private final Subtotal ofKey = new Subtotal();
  private String lastKey = "";
  private @Nullable Row lastAdded;

  private static final class Subtotal {
    private BigInteger sum = BigInteger.ZERO;
    private long rows;

    void add(BigInteger amount) {
      sum = sum.add(amount);
      rows++;
    }

    void clear() {
      sum = BigInteger.ZERO;
      rows = 0;
    }

    boolean is(BigInteger amount) {
      return rows > 1 && sum.equals(amount);
    }
  }

  Totals(@Nullable Treatment treatment) {
    this.treatment = treatment;
  }

  BigInteger sum() {
    return sum;
  }

  /** Adds a row unless it is a total to skip, and says whether it did. */
  boolean add(Row row, String key, BigInteger amount) {
    if (!key.equals(lastKey)) {
      ofKey.clear();
    }
    lastKey = key;
    if (treatment != Treatment.KEEP
        && (LABEL.matcher(key).find() || isLabelledSubtotal(row, amount))) {
      sinceTotal.clear();
      ofKey.clear();
      MalformedException.require(
          treatment == Treatment.SKIP,
          "\""
              + key
              + "\" looks like a total of other rows; give --totals skip, or --totals keep if it is not");
      return false;
    }
    sum = sum.add(amount);
    rows++;
    lastAdded = row;
    sinceTotal.add(amount);
    ofKey.add(amount);
    if (largest == null || amount.abs().compareTo(largest.amount().abs()) > 0) {
      largest = new Largest(amount, row.number(), key);
    }
    return true;
  }

  /** Once all rows are added: what is wrong if one of them is the sum of all the others. */
  @Nullable String unlabelled(String rowNoun) {
    return treatment != Treatment.KEEP
            && largest != null
            && rows > FEW_ROWS
            && sum.signum() != 0
            && sum.equals(largest.amount().shiftLeft(1))
        ? "%s %d: \"%s\" is the sum of the other rows; remove it, or give --totals keep if it is no total"
            .formatted(rowNoun, largest.number(), largest.key())
        : null;
  }

  /**
   * Other cells say "total" for many reasons, so there the amount must agree, and the row above not
   * say it.
   */
  private boolean isLabelledSubtotal(Row row, BigInteger amount) {
    return (sinceTotal.is(amount) || ofKey.is(amount) || (rows > 1 && sum.equals(amount)))
        && hasLabel(row)
        && !hasLabel(lastAdded);
  }

  private static boolean hasLabel(@Nullable Row row) {
    return row != null && row.texts().stream().anyMatch(LABEL.asPredicate());
  }
}
