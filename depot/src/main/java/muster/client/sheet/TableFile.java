package muster.client.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongConsumer;
import muster.client.input.InputTooLargeException;
import muster.client.input.ScratchFiles;
import muster.client.table.CsvLines;
import muster.client.table.CsvTable;
import muster.client.table.GeoJsonTable;
import muster.client.table.Table;
import muster.client.table.TableBytes;
import muster.client.table.Workbook;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BoundedInputStream;

/**
 * A file to import.
 *
 * @param content where to read it
 * @param path what the user calls it, which differs from {@code content} for an upload. The file is
 *     GeoJSON if this ends in {@code .geojson} or {@code .json}, a workbook if in {@code .xlsx},
 *     and otherwise CSV.
 * @param savedMillis when it was last saved, which is the time of rows that have none
 * @param scratch whether {@code content} is one of {@link ScratchFiles}
 * @param undated whether {@code savedMillis} is only when it came, since its sender gave no time
 */
public record TableFile(
    Path content, String path, long savedMillis, boolean scratch, boolean undated) {
  public TableFile(Path content, String path, long savedMillis) {
    this(content, path, savedMillis, false, false);
  }

  public static TableFile of(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new ImportRefusedException(file + " is not a file.", "Check the path.");
    }
    return new TableFile(
        file, file.toRealPath().toString(), Files.getLastModifiedTime(file).toMillis());
  }

  /** A file keeps its name when its folder is moved or copied. */
  static String nameOf(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  /** A workbook also gives the time at which it says that it was saved. */
  Table open(ImportRequest request, LongConsumer saved) throws IOException {
    InputTooLargeException.check(Files.size(content), 0);
    if (hasEnding("xlsb?|ods")) {
      throw new ImportRefusedException(
          path + " is a workbook of another sort.", "Save it as .xlsx, or as CSV in UTF-8.");
    }
    boolean geoJson = isGeoJson();
    boolean workbook = isWorkbook();
    ImportRequest.requireUse("--multiline", request.multiline, "a CSV file", !geoJson && !workbook);
    ImportRequest.requireUse("--header", request.header != 0, "a CSV file", !geoJson);
    ImportRequest.requireUse(
        "--encoding", !request.encoding.equals(UTF_8), "a text file", !workbook);
    ImportRequest.requireUse("--tab", request.tab != null, "an .xlsx file", workbook);
    TableBytes bytes = () -> scratch ? ScratchFiles.read(content) : Files.newInputStream(content);
    if (!request.encoding.equals(UTF_8) && isUtf8BeyondAscii(bytes)) {
      throw new ImportRefusedException(
          "%s is UTF-8 text, which --encoding %s would garble.".formatted(path, request.encoding),
          "Leave out --encoding. If its letters are then wrong, save it as UTF-8.");
    }
    Workbook book = workbook ? new Workbook(bytes, request.tab) : null;
    if (book != null) {
      saved.accept(book.savedMillis());
    }
    return geoJson
        ? new GeoJsonTable(bytes, request.encoding)
        : new CsvTable(
            book != null
                ? book
                : (delimiter, multiline) ->
                    new CsvLines(bytes, request.encoding, delimiter, multiline),
            request.columns(),
            request.header,
            request.multiline,
            request.thousands == null || request.thousands == ',' ? request.value : null);
  }

  boolean isWorkbook() {
    return hasEnding("xls[xm]");
  }

  boolean isGeoJson() {
    return hasEnding("(geo)?json");
  }

  private boolean hasEnding(String pattern) {
    return path.matches("(?si).*\\.(?:" + pattern + ")");
  }

  /** An encoding of single bytes reads any file, whereas hardly any other text is valid UTF-8. */
  private static boolean isUtf8BeyondAscii(TableBytes bytes) throws IOException {
    try (var in = BoundedInputStream.builder().setInputStream(bytes.open()).get()) {
      // Only a letter beyond ASCII has several bytes.
      return IOUtils.consume(new InputStreamReader(in, UTF_8.newDecoder())) < in.getCount();
    } catch (CharacterCodingException _) {
      return false;
    }
  }
}
