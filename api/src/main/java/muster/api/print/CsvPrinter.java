package muster.api.print;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.QuoteStrategies;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.Writer;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import muster.api.ApiJson;
import muster.api.Words;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;

/**
 * An answer as CSV, with a column for each field of its values. The header is known only after the
 * last page, so rows wait in a {@link RowBuffer}.
 */
public final class CsvPrinter implements TablePrinter {
  /** With the other columns, under the 1,024 that older spreadsheets hold. */
  public static final int MAX_FIELD_COLUMNS = 1000;

  private static final int READ_BYTES = 64 << 10;

  /** Without it Excel reads UTF-8 as a local code page. */
  private static final char BYTE_ORDER_MARK = '\uFEFF';

  private static final String SIGN = "[=+\\-@\uFF1D\uFF0B\uFF0D\uFF20]";

  /** A cell's start, and where a program that expects semicolons or tabs would start another. */
  private static final Pattern FORMULA =
      Pattern.compile("^(?=[\\s\\h\"]*+" + SIGN + ")|(?<=[;\\t\\r\\n])(?=\"*+" + SIGN + ")");

  private static final Pattern NUMBER = Pattern.compile("-?[0-9]+(\\.[0-9]+)?");
  private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}&&[^\\t\\r\\n]]");

  /** Every column has a number, in the order in which it was first seen. */
  private final Map<String, Integer> fixed = new HashMap<>();

  private final Map<String, Integer> fields = new HashMap<>();
  private final Encoder cells = new Encoder();
  private final AnswerLabel label;
  private final AnswerRows rows;
  private final RowBuffer spool;
  private final DataOutputStream spooled;
  private final Writer out;
  private long rowCount;

  /** {@code asked} is a moment before the hub measured the answer's age. */
  public CsvPrinter(AnswerLabel label, Instant asked, RowBuffer spool, Writer out) {
    this.label = label;
    this.rows = new AnswerRows(label, asked);
    this.spool = spool;
    this.spooled = new DataOutputStream(spool);
    this.out = out;
    rows.leadingColumns().forEach(name -> fixed.put(name, fixed.size()));
    rows.trailingColumns().forEach(name -> fixed.put(name, fixed.size()));
  }

  @Override
  public void print(JsonNode result) throws IOException {
    for (ObjectNode row : rows.of(result)) {
      keep(row);
    }
  }

  private void keep(ObjectNode row) throws IOException {
    cells.clear();
    for (Map.Entry<String, JsonNode> cell : row.properties()) {
      JsonNode value = cell.getValue();
      boolean spreads =
          cell.getKey().equals(AnswerRows.VALUE) && value.isObject() && !value.isEmpty();
      JsonNode left = spreads ? spread(value) : value;
      if (!left.isNull()) {
        keep(Objects.requireNonNull(fixed.get(cell.getKey())), left);
      }
    }
    spooled.writeInt(cells.size());
    spooled.write(cells.toByteArray());
    rowCount++;
  }

  private void keep(int column, JsonNode value) {
    if (!value.isNull()) {
      String text = value.isContainerNode() ? value.toString() : value.asText();
      cells.varint(column).bytes((value.isNumber() ? text : asText(text)).getBytes(UTF_8));
    }
  }

  /** Returns the fields that come after the columns have run out, which stay in {@code value}. */
  private JsonNode spread(JsonNode value) {
    ObjectNode rest = ApiJson.MAPPER.createObjectNode();
    for (Map.Entry<String, JsonNode> field : value.properties()) {
      if (fields.size() < MAX_FIELD_COLUMNS) {
        fields.putIfAbsent(field.getKey(), fixed.size() + fields.size());
      }
      Integer column = fields.get(field.getKey());
      if (column == null) {
        rest.set(field.getKey(), field.getValue());
      } else {
        keep(column, field.getValue());
      }
    }
    return rest.isEmpty() ? rest.nullNode() : rest;
  }

  @Override
  public void finish() throws IOException {
    if (rowCount == 0 && !AnswerLabel.warnings(label.reading()).isEmpty()) {
      // An empty table would read as "there are none".
      keep(rows.label());
    }
    Map<String, Integer> columns = new LinkedHashMap<>();
    rows.leadingColumns().forEach(name -> columns.put(name, fixed.get(name)));
    new TreeMap<>(fields).forEach((name, column) -> columns.put(rows.columnOf(name), column));
    rows.trailingColumns().forEach(name -> columns.put(name, fixed.get(name)));
    int[] places = new int[columns.size()];
    int place = 0;
    for (int column : columns.values()) {
      places[column] = place++;
    }

    out.write(BYTE_ORDER_MARK);
    CsvWriter csv = CsvWriter.builder().quoteStrategy(QuoteStrategies.NON_EMPTY).build(out);
    csv.writeRecord(columns.keySet().stream().map(CsvPrinter::asText).toList());
    var kept = new DataInputStream(new BufferedInputStream(spool.fromStart(), READ_BYTES));
    for (long i = 0; i < rowCount; i++) {
      String[] row = new String[places.length];
      for (Decoder in = new Decoder(kept.readNBytes(kept.readInt())); in.remaining() > 0; ) {
        int column = in.count(places.length);
        int length = in.count(in.remaining());
        row[places[column]] = new String(in.source(), in.skip(length), length, UTF_8);
      }
      csv.writeRecord(row);
    }
    csv.flush();
  }

  @Override
  public List<String> notes() {
    return rows.notes();
  }

  @Override
  public void close() throws IOException {
    spool.close();
  }

  /** Whether neither pattern can match. Nearly every cell is so, and the patterns are slow. */
  private static boolean isPlain(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) == ';' || Character.isISOControl(text.charAt(i))) {
        return false;
      }
    }
    return text.isEmpty() || Character.isLetterOrDigit(text.charAt(0));
  }

  /** Puts an apostrophe before whatever a spreadsheet would run. An imported -40 is a number. */
  static String asText(String text) {
    if (isPlain(text)) {
      return text;
    }
    String printable =
        CONTROL
            .matcher(text)
            .replaceAll(found -> Matcher.quoteReplacement(Words.plain(found.group())));
    return NUMBER.matcher(text).matches() ? text : FORMULA.matcher(printable).replaceAll("'");
  }
}
