package muster.cli.table;

import java.util.List;
import java.util.regex.Pattern;

/**
 * Tells a cell of several lines from rows that lie between two stray quotes, such as ditto marks.
 * Both are valid CSV, and can be the same to the byte.
 */
final class StrayQuotes {
  /** How a row's cells read, from the surest to the least. */
  enum Reading {
    CELLS,
    /** A cell's lines have enough delimiters to be rows, but all stand as they would in text. */
    PROBABLY_CELLS,
    UNCLEAR
  }

  private final char delimiter;

  /** A quote that would be a cell by itself. */
  private final Pattern ditto;

  /** A delimiter that neither has a space after it, as in a sentence, nor lies inside a number. */
  private final Pattern bareDelimiter;

  private int widest;

  StrayQuotes(char delimiter) {
    this.delimiter = delimiter;
    String mark = Pattern.quote(String.valueOf(delimiter));
    ditto = Pattern.compile("\\A *+(?:\\R|%1$s)|%1$s *+\\z".formatted(mark));
    bareDelimiter = Pattern.compile("(?!(?<=\\d),-?\\d)%s(?![ \\r\\n])".formatted(mark));
  }

  /** It must be given each row in turn, with its cells as they are written. */
  Reading read(List<String> cells) {
    // Quotes in different columns make a row wider than the table.
    int width = widest > 1 ? Math.min(widest, cells.size()) : cells.size();
    widest = Math.max(widest, cells.size());
    Reading reading = Reading.CELLS;
    for (int column = 0; column < cells.size(); column++) {
      String cell = cells.get(column);
      if (fallsIntoRows(cell, column, cells.size() - column - 1, width)) {
        // With two columns, one comma with no space after it would make any note a row.
        if (ditto.matcher(cell).find() || (width > 2 && bareDelimiter.matcher(cell).find())) {
          return Reading.UNCLEAR;
        }
        reading = Reading.PROBABLY_CELLS;
      }
    }
    return reading;
  }

  /** Whether two of a cell's lines, taken as plain text between its neighbours, are rows. */
  private boolean fallsIntoRows(String cell, int before, int after, int width) {
    if (cell.indexOf('\n') < 0 && cell.indexOf('\r') < 0) {
      return false;
    }
    String mark = String.valueOf(delimiter);
    return (mark.repeat(before) + '"' + cell + '"' + mark.repeat(after))
            .lines()
            .filter(line -> line.chars().filter(c -> c == delimiter).count() >= width - 1)
            .count()
        > 1;
  }
}
