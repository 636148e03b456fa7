package muster.client.table;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipException;
import muster.client.input.TypedText;
import muster.io.json.CanonicalJson;
import muster.proof.codec.MalformedException;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.compress.utils.SeekableInMemoryByteChannel;
import org.dhatim.fastexcel.reader.Cell;
import org.dhatim.fastexcel.reader.CellType;
import org.dhatim.fastexcel.reader.ReadableWorkbook;
import org.dhatim.fastexcel.reader.ReadingOptions;
import org.dhatim.fastexcel.reader.Row;
import org.dhatim.fastexcel.reader.Sheet;
import org.dhatim.fastexcel.reader.SheetVisibility;
import org.jspecify.annotations.Nullable;

/**
 * One tab of an .xlsx file, with each cell as the type that it has there.
 *
 * @param tab its name, or null if only one is shown
 */
public record Workbook(TableBytes file, @Nullable String tab) implements Lines.Source {
  /** The file and its shared texts are kept in memory, and its rows are not. */
  private static final int MAX_BYTES = 64 << 20;

  private static final long MAX_TAB_BYTES = 2L << 30;

  /** A spreadsheet shows no more, and the rest is the noise of binary fractions. */
  private static final MathContext SHOWN_DIGITS = new MathContext(15);

  private static final int MAX_SCALE = 50;
  private static final Pattern LITERALS = Pattern.compile("\"[^\"]*\"|[\\\\_*].|\\[[^]]*]");
  private static final Pattern OF_TIME = Pattern.compile("(?i)[ymdhs]");

  /** A program that writes formulas leaves them blank or 0, and asks for this. */
  private static final Pattern UNCALCULATED = Pattern.compile("fullCalcOnLoad=.(?:1|true)");

  @Override
  public List<Character> delimiters() {
    return List.of('\t');
  }

  @Override
  public Lines open(char delimiter, boolean multiline) throws IOException {
    byte[] bytes;
    try (InputStream in = file.open()) {
      bytes = in.readNBytes(MAX_BYTES + 1);
    }
    try {
      boolean hasResults = !UNCALCULATED.matcher(soundSettings(bytes)).find();
      ReadableWorkbook book =
          new ReadableWorkbook(new ByteArrayInputStream(bytes), new ReadingOptions(true, false));
      Iterator<Lines.Line> lines =
          chosenIn(book)
              .openStream()
              .map(row -> lineOf(row, hasResults))
              .filter(line -> !line.cells().isEmpty())
              .iterator();
      return new Lines() {
        @Override
        public @Nullable Line next() {
          try {
            return lines.hasNext() ? lines.next() : null;
          } catch (RuntimeException e) {
            throw unreadable(e);
          }
        }

        @Override
        public void close() throws IOException {
          book.close();
        }
      };
    } catch (IOException | RuntimeException e) {
      throw unreadable(e);
    }
  }

  /** Its main part. The library checks no checksum, and would unpack any amount. */
  private static String soundSettings(byte[] bytes) throws IOException {
    String tooLarge = "it is too large for a workbook; save the tab as CSV";
    MalformedException.require(bytes.length > 0, "it is empty");
    MalformedException.require(bytes.length <= MAX_BYTES, tooLarge);
    try (ZipFile zip =
        ZipFile.builder().setSeekableByteChannel(new SeekableInMemoryByteChannel(bytes)).get()) {
      long left = MAX_TAB_BYTES;
      for (ZipArchiveEntry part : Collections.list(zip.getEntries())) {
        long limit =
            part.getName().contains("/worksheets/") ? left : Math.min(left, 2L * MAX_BYTES);
        try (var in = new CheckedInputStream(zip.getInputStream(part), new CRC32())) {
          long size = in.skip(limit + 1);
          MalformedException.require(size <= limit, tooLarge);
          if (in.getChecksum().getValue() != part.getCrc()) {
            throw new ZipException("it is damaged");
          }
          left -= size;
        }
      }
      ZipArchiveEntry main = zip.getEntry("xl/workbook.xml");
      return main == null
          ? ""
          : new String(zip.getInputStream(main).readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private Sheet chosenIn(ReadableWorkbook book) {
    List<Sheet> shown =
        book.getSheets().filter(one -> one.getVisibility() == SheetVisibility.VISIBLE).toList();
    List<Sheet> found =
        tab == null
            ? shown
            : book.getSheets()
                .filter(one -> TypedText.tidy(one.getName()).equalsIgnoreCase(tab))
                .toList();
    MalformedException.require(
        found.size() == 1,
        "name one of its tabs with --tab: " + shown.stream().map(Sheet::getName).toList());
    return found.getFirst();
  }

  private static Lines.Line lineOf(Row row, boolean hasResults) {
    List<String> cells = new ArrayList<>();
    List<String> typed = new ArrayList<>();
    for (Cell cell : row) {
      Object value = cell == null ? "" : valueOf(cell, hasResults);
      String text =
          value instanceof BigDecimal number
              ? number.toPlainString()
              : TypedText.tidy(value.toString());
      cells.add(text);
      typed.add(value instanceof String ? CanonicalJson.string(text) : text);
    }
    while (!cells.isEmpty() && cells.getLast().isEmpty()) {
      cells.removeLast();
    }
    return new Lines.Line(row.getRowNum(), cells, typed);
  }

  /** A number, a truth value or a text. A time is its text in ISO 8601. */
  private static Object valueOf(Cell cell, boolean hasResults) {
    if (cell.getType() == CellType.FORMULA && (!hasResults || cell.getRawValue() == null)) {
      throw new MalformedException(
          "the formula in %s has no result; open the file in a spreadsheet, and save it"
              .formatted(cell.getAddress()));
    }
    if (!(cell.getValue() instanceof BigDecimal exact)) {
      return Objects.requireNonNullElse(cell.getValue(), "");
    }
    BigDecimal number = exact.round(SHOWN_DIGITS).stripTrailingZeros();
    if (Math.abs(number.scale()) > MAX_SCALE) {
      return number.toString();
    }
    String format = Objects.requireNonNullElse(cell.getDataFormatString(), "");
    if (isTime(Objects.requireNonNullElse(cell.getDataFormatId(), 0), format)) {
      LocalDateTime time = cell.asDate();
      return (number.compareTo(BigDecimal.ONE) < 0
              ? time.toLocalTime()
              : time.toLocalTime().equals(LocalTime.MIDNIGHT) ? time.toLocalDate() : time)
          .toString();
    }
    // A code such as 007 is often a number that is shown with zeros.
    String digits = number.toPlainString();
    return format.matches("0+") && digits.matches("[0-9]+") && digits.length() < format.length()
        ? format.substring(digits.length()) + digits
        : number;
  }

  /** The ranges are the formats that ECMA-376 builds in. A span such as [h]:mm stays a number. */
  private static boolean isTime(int id, String format) {
    if (format.matches("(?i).*\\[[hms]+].*")) {
      return false;
    }
    return (id >= 14 && id <= 22)
        || (id >= 27 && id <= 36)
        || (id >= 50 && id <= 58)
        || OF_TIME.matcher(LITERALS.matcher(format).replaceAll("")).find();
  }

  private static MalformedException unreadable(Exception cause) {
    return cause instanceof MalformedException known
        ? known
        : new MalformedException(
            "it cannot be read as a workbook (%s); save it again with no password, or as CSV"
                .formatted(cause.getMessage()));
  }
}
