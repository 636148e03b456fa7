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
    /** A cell's lines have enough delimiters to be rows, but are not written as rows are. */
    PROBABLY_CELLS,
    UNCLEAR
  }

  private final String delimiter;

  /** A quote that would be a cell by itself. */
  private final Pattern ditto;

  /** A delimiter outside a number with no space after it, and one with or without. */
  private final Pattern bare;

  private final Pattern spaced;

  private int widest;
  private List<String> above = List.of();

  StrayQuotes(char delimiter) {
    this.delimiter = String.valueOf(delimiter);
    String mark = Pattern.quote(this.delimiter);
    ditto = Pattern.compile("\\A *+(?:\\R|%1$s)|%1$s *+\\z".formatted(mark));
    spaced = Pattern.compile("(?!(?<=\\d),-?\\d)%s(?![\\r\\n])".formatted(mark));
    bare = Pattern.compile(spaced.pattern() + "(?! )");
  }

  /** It must be given each row in turn, with its cells as they are written. */
  Reading read(List<String> cells) {
    // Quotes in different columns make a row wider than the table.
    int width = widest > 1 ? Math.min(widest, cells.size()) : cells.size();
    widest = Math.max(widest, cells.size());
    Reading reading = Reading.CELLS;
    for (int column = 0; column < cells.size() && reading != Reading.UNCLEAR; column++) {
      String cell = cells.get(column);
      if (cell.indexOf('\n') < 0 && cell.indexOf('\r') < 0) {
        continue;
      }
      List<List<String>> lines = asPlainText(cell, column, cells.size() - column - 1);
      if (lines.stream().filter(line -> line.size() >= width).count() > 1) {
        boolean unclear = ditto.matcher(cell).find() || delimiterAsAbove().matcher(cell).find();
        reading = unclear ? Reading.UNCLEAR : Reading.PROBABLY_CELLS;
      }
    }
    above = reading == Reading.CELLS ? cells : above;
    return reading;
  }

  /** The cells of each of a cell's lines, if its quotes mean nothing. */
  private List<List<String>> asPlainText(String cell, int before, int after) {
    return (delimiter.repeat(before) + '"' + cell + '"' + delimiter.repeat(after))
        .lines()
        .map(line -> List.of(line.split(Pattern.quote(delimiter), -1)))
        .toList();
  }

  /** A space after a delimiter shows a sentence, unless the rows have it too. */
  private Pattern delimiterAsAbove() {
    List<String> later = above.stream().skip(1).filter(cell -> !cell.isBlank()).toList();
    return !later.isEmpty() && later.stream().allMatch(cell -> cell.startsWith(" "))
        ? spaced
        : bare;
  }
}
