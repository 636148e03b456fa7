package muster.client.table;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.util.Iterator;
import java.util.List;
import muster.client.input.TypedText;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;
import org.apache.commons.io.input.SequenceReader;
import org.jspecify.annotations.Nullable;

/** The rows of a CSV file that are not blank, each with its line number. */
public final class CsvLines implements Lines {
  private static final int MAX_COLUMNS = 4096;

  /** Read after the file. The parser lets an open quote swallow all the rest, and so this too. */
  private static final String END = "\uFFFF";

  private final Reader text;
  private final Iterator<CsvRecord> records;
  private final char delimiter;
  private final boolean multiline;
  private int widest;
  private long lineNumber;

  /** With {@code multiline}, the user has said that no quote is a stray one. */
  public CsvLines(TableBytes file, Charset encoding, char delimiter, boolean multiline)
      throws IOException {
    text = new SequenceReader(file.text(encoding), Reader.of("\n" + END));
    this.delimiter = delimiter;
    this.multiline = multiline;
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

  @Override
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
        if (!multiline) {
          checkQuotes(record.getFields());
        }
        List<String> cells = record.getFields().stream().map(TypedText::tidy).toList();
        if (!cells.stream().allMatch(String::isEmpty)) {
          return new Line(lineNumber, cells, null);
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

  /** Rows between two stray quotes, such as ditto marks, have the bytes of one valid cell. */
  private void checkQuotes(List<String> cells) {
    // Quotes in different columns make a row wider than the table.
    int width = widest > 1 ? Math.min(widest, cells.size()) : cells.size();
    widest = Math.max(widest, cells.size());
    for (int column = 0; column < cells.size(); column++) {
      String cell = cells.get(column);
      if (cell.indexOf('\n') < 0 && cell.indexOf('\r') < 0) {
        continue;
      }
      String mark = String.valueOf(delimiter);
      String unquoted = mark.repeat(column) + cell + mark.repeat(cells.size() - column - 1) + '"';
      if (unquoted.lines().filter(line -> cellCount(line) >= width).count() > 1) {
        throw new MalformedException(
            ("line %d: a stray quote may make one cell of the rows below it; remove the quote, or"
                    + " give --multiline if that is one cell")
                .formatted(lineNumber));
      }
    }
  }

  private long cellCount(String line) {
    return 1 + line.chars().filter(c -> c == delimiter).count();
  }
}
