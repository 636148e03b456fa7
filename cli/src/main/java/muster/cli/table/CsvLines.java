package muster.cli.table;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import java.io.Closeable;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;
import org.jspecify.annotations.Nullable;

/** The rows of a CSV file that are not blank, each with its line number. */
public final class CsvLines implements Closeable {
  private static final int MAX_COLUMNS = 4096;

  /** Read after the file. The parser lets an open quote swallow all the rest, and so this too. */
  private static final String END = "\uFFFF";

  private final Reader text;
  private final Iterator<CsvRecord> records;
  private final char delimiter;
  private long lineNumber;

  public record Line(long number, List<String> cells) {}

  public CsvLines(Path file, Charset encoding, char delimiter) throws IOException {
    text = new TextFile(file, encoding, "\n" + END);
    this.delimiter = delimiter;
    records =
        CsvReader.builder()
            .fieldSeparator(delimiter)
            .allowExtraFields(true)
            .allowMissingFields(true)
            .trimWhitespacesAroundQuotes(true)
            .maxBufferSize(2 * FieldRecord.MAX_BYTES)
            .build(
                CsvRecordHandler.of(limits ->
                    limits
                        .maxFields(MAX_COLUMNS)
                        .maxFieldSize(FieldRecord.MAX_BYTES)
                        .maxRecordSize(FieldRecord.MAX_BYTES)),
                text)
            .iterator();
  }

  public @Nullable Line next() throws IOException {
    try {
      while (records.hasNext()) {
        CsvRecord record = records.next();
        lineNumber = record.getStartingLineNumber();
        String last = record.getField(record.getFieldCount() - 1);
        if (last.endsWith(END)) {
          MalformedException.require(
              last.equals(END), "line " + lineNumber + ": a quote is opened and never closed");
          return null;
        }
        for (int i = 0; i < record.getFieldCount(); i++) {
          requireNoRowsIn(record.getField(i), i, record.getFieldCount());
        }
        List<String> cells = record.getFields().stream().map(Table::tidy).toList();
        if (!cells.stream().allMatch(String::isEmpty)) {
          return new Line(lineNumber, cells);
        }
      }
      return null;
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (CsvParseException e) {
      throw new MalformedException(
          "the row after line " + lineNumber + " has a misplaced quote, or is larger than 1 MiB");
    }
  }

  @Override
  public void close() throws IOException {
    text.close();
  }

  /**
   * A stray quote, such as an inch mark or a ditto, opens a cell that runs to the next one. Taken
   * as plain text, such a cell falls into whole rows.
   */
  private void requireNoRowsIn(String cell, int column, int width) {
    if (width == 1 || (cell.indexOf('\n') < 0 && cell.indexOf('\r') < 0)) {
      return;
    }
    String marks = String.valueOf(delimiter);
    String text = marks.repeat(column) + cell + marks.repeat(width - column - 1);
    List<String> rows = text.lines().filter(row -> !row.isBlank()).toList();
    // In the first or last column, a comma on one line of an address would be enough.
    boolean ditto = cell.lines().findFirst().orElse("").isBlank() || cell.startsWith(marks);
    boolean suspect =
        ditto || (width > 2 && (rows.size() > 2 || (column > 0 && column < width - 1)));
    MalformedException.require(
        rows.size() < 2
            || !suspect
            || rows.stream()
                .anyMatch(row -> row.chars().filter(c -> c == delimiter).count() != width - 1),
        ("line %d: a stray quote makes one cell of the rows below it; remove the quote, or if that"
                + " is one cell, its line breaks")
            .formatted(lineNumber));
  }
}
