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
import java.util.ArrayList;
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
  private final StrayQuotes strayQuotes;
  private final boolean multiline;
  private final List<Long> joined = new ArrayList<>();
  private long lineNumber;

  public record Line(long number, List<String> cells) {}

  /** With {@code multiline}, the user has said that no quote is a stray one. */
  public CsvLines(Path file, Charset encoding, char delimiter, boolean multiline)
      throws IOException {
    text = new TextFile(file, encoding, "\n" + END);
    this.strayQuotes = new StrayQuotes(delimiter);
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

  /** The lines so far that start a cell which was read as one, though it could be several rows. */
  List<Long> joined() {
    return joined;
  }

  @Override
  public void close() throws IOException {
    text.close();
  }

  private void checkQuotes(List<String> cells) {
    switch (strayQuotes.read(cells)) {
      case CELLS -> {}
      case PROBABLY_CELLS -> joined.add(lineNumber);
      case UNCLEAR ->
          throw new MalformedException(
              ("line %d: a stray quote makes one cell of the rows below it; remove the quote, or if"
                      + " that is one cell, import with --multiline")
                  .formatted(lineNumber));
    }
  }
}
