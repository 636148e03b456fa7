package muster.client.table;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import muster.client.table.TabCell.Flaw;
import muster.proof.codec.MalformedException;

/**
 * Cells of a tab that share a flaw. Rows count from 1 and columns from 0, and the ends are in it.
 */
record Area(long firstRow, long lastRow, int firstColumn, int lastColumn, Flaw flaw) {
  static final int MAX_COLUMNS = 16_384;
  private static final int LETTERS = 26;
  private static final Pattern RANGE =
      Pattern.compile("([A-Z]{1,3})([0-9]{0,9})(?::([A-Z]{1,3})([0-9]{0,9}))?");

  /** From a range such as B2:C7, B:C or B2. */
  static Area of(String range, Flaw flaw) {
    Matcher ends = RANGE.matcher(range.replace("$", ""));
    MalformedException.require(ends.matches(), "it has the range " + range + ", which is none");
    int last = ends.group(3) == null ? 1 : 3;
    return new Area(
        Long.parseLong("0" + ends.group(2)),
        ends.group(last + 1).isEmpty() ? Long.MAX_VALUE : Long.parseLong(ends.group(last + 1)),
        columnOf(ends.group(1)),
        columnOf(ends.group(last)),
        flaw);
  }

  /** The column of an address such as B2. */
  static int columnOf(String address) {
    int column = 0;
    for (int i = 0; i < Math.min(address.length(), 4) && address.charAt(i) >= 'A'; i++) {
      column = column * LETTERS + address.charAt(i) - 'A' + 1;
    }
    return column - 1;
  }

  static String lettersOf(int column) {
    return (column < LETTERS ? "" : lettersOf(column / LETTERS - 1))
        + (char) ('A' + column % LETTERS);
  }

  boolean hasColumn(int column) {
    return firstColumn <= column && column <= lastColumn;
  }
}
