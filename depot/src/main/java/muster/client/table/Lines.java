package muster.client.table;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rows of a file that are not blank. */
public interface Lines extends Closeable {
  /**
   * A row, with its line or row number.
   *
   * @param typed null if the file gives cells no types
   */
  record Line(long number, List<String> cells, @Nullable TabRow typed) {
    /** A workbook stores no blank cells at the end of a row, whereas a short CSV line is amiss. */
    Line widenedTo(int width) {
      return typed == null || cells.size() >= width
          ? this
          : new Line(
              number,
              IntStream.range(0, width).mapToObj(i -> CsvHeader.cellAt(cells, i)).toList(),
              typed);
    }
  }

  /** A file that can be read more than once. */
  interface Source {
    Lines open(char delimiter, boolean multiline) throws IOException;

    /** Those that are worth a try. */
    default List<Character> delimiters() {
      return List.of(',', ';', '\t', '|');
    }
  }

  /** Null at the end. */
  @Nullable Line next() throws IOException;
}
