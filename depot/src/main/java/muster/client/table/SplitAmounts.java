package muster.client.table;

import static muster.client.table.CsvHeader.cellAt;

import java.util.regex.Pattern;
import muster.client.table.Lines.Line;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * Finds an amount such as 1,200 that was typed with no quotes, in a row that still has as many
 * cells as the header. It shows only if the next column is not one of numbers.
 */
final class SplitAmounts {
  static final Pattern SPLIT = Pattern.compile("[-+]?[1-9][0-9]{0,2},[0-9]{3}(?:\\.00?)?");

  private static final Pattern NUMBER = Pattern.compile("[-+]?[0-9][0-9.,]*");
  private static final Pattern HEADS_WORDS =
      Pattern.compile("(?i)(?:remark|note|comment|description|unit)s?");

  private final int column;
  private final String nextHeading;
  private @Nullable Line first;
  private long split;
  private long withWords;
  private boolean hasOtherNumbers;

  SplitAmounts(CsvHeader header, int column) {
    this.column = column;
    nextHeading = cellAt(header.headings(), column + 1);
  }

  void add(Line line) {
    String next = cellAt(line.cells(), column + 1);
    if (hasOtherNumbers) {
      return;
    }
    if (!NUMBER.matcher(next).matches()) {
      withWords += next.isEmpty() ? 0 : 1;
    } else if (SPLIT.matcher(joined(line)).matches()) {
      first = split++ == 0 ? line : first;
    } else {
      hasOtherNumbers = true;
    }
  }

  /** Once all lines are added. */
  void requireNone() {
    if (first != null
        && !hasOtherNumbers
        && (withWords >= split || HEADS_WORDS.matcher(nextHeading).matches())) {
      throw new MalformedException(
          "line %d: %s may be one number in two cells; take out the comma, or give --thousands . if they are two"
              .formatted(first.number(), joined(first)));
    }
  }

  private String joined(Line line) {
    return cellAt(line.cells(), column) + "," + cellAt(line.cells(), column + 1);
  }
}
