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
import java.util.regex.Pattern;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;
import org.jspecify.annotations.Nullable;

/** The rows of a CSV file that are not blank, each with its line number. */
public final class CsvLines implements Closeable {
  private static final int MAX_COLUMNS = 4096;

  /** Read after the file. The parser lets an open quote swallow all the rest, and so this too. */
  private static final String END = "\uFFFF";

  /** Marks that more likely belong to a sentence or a number than stand between cells. */
  private static final Pattern PROSE =
      Pattern.compile("[,;|] |(?<=\\d),(?=\\d{3}(?:,\\d{3})*+(?:[ )]|\\.(?!\\d)))");

  private final Reader text;
  private final Iterator<CsvRecord> records;
  private final char delimiter;
  private long lineNumber;

  /** Whether the last row had a space after each delimiter. */
  private boolean spaced;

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
        spaced =
            record.getFieldCount() > 1
                && record.getFields().stream().skip(1).allMatch(cell -> cell.startsWith(" "));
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

  /** A stray quote, such as an inch mark or a ditto, opens a cell that runs to the next one. */
  private void requireNoRowsIn(String cell, int column, int width) {
    boolean hasLines = cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0;
    if (width > 1 && hasLines && fallsIntoRows(cell, column, width)) {
      throw new MalformedException(
          ("line %d: a stray quote makes one cell of the rows below it; remove the quote, or if that"
                  + " is one cell, its line breaks")
              .formatted(lineNumber));
    }
  }

  /** Whether two of a cell's lines, taken as plain text between its neighbours, read as rows. */
  private boolean fallsIntoRows(String cell, int column, int width) {
    String mark = String.valueOf(delimiter);
    boolean ditto = cell.lines().findFirst().orElse("").isBlank() || cell.startsWith(mark);
    String text = mark.repeat(column) + cell + mark.repeat(width - column - 1);
    long rows =
        text.lines()
            .map(line -> spaced ? line : PROSE.matcher(line).replaceAll(""))
            .filter(line -> line.chars().filter(c -> c == delimiter).count() >= width - 1)
            .count();
    // With two columns, any one mark would make a row.
    return rows > 1 && (width > 2 || ditto);
  }
}
