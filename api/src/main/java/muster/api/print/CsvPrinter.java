package muster.api.print;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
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
import org.jspecify.annotations.Nullable;

/**
 * An answer as CSV, with a column for each field of its values. The header is known only after the
 * last page, so rows wait in a {@link RowBuffer}.
 */
public final class CsvPrinter implements TablePrinter {
  /** With the other columns, under the 1,024 that older spreadsheets hold. */
  public static final int MAX_FIELD_COLUMNS = 1000;

  private static final int BLOCK_BYTES = 64 << 10;

  /**
   * In the spool, a cell follows twice one more than the number of its column. With one added, that
   * stands for the column's last cell in the block.
   */
  private static final int END_OF_ROW = 0;

  /** Without it Excel reads UTF-8 as a local code page. */
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private static final String SIGN = "[=+\\-@\uFF1D\uFF0B\uFF0D\uFF20]";

  /** A cell's start, and where a program that expects semicolons or tabs would start another. */
  private static final Pattern FORMULA =
      Pattern.compile("^(?=[\\s\\h\"]*+" + SIGN + ")|(?<=[;\\t\\r\\n])(?=\"*+" + SIGN + ")");

  private static final Pattern NUMBER = Pattern.compile("-?[0-9]+(\\.[0-9]+)?");
  private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}&&[^\\t\\r\\n]]");

  /** A column, with its last cell. Those of the label are the same in row after row. */
  private static final class Column {
    /** In the order in which they were first seen. */
    final int number;

    @Nullable JsonNode value;
    long block;

    Column(int number) {
      this.number = number;
    }
  }

  /** Takes whole lines. */
  public interface Sink {
    void write(byte[] utf8) throws IOException;
  }

  private final Map<String, Column> fixed = new HashMap<>();
  private final Map<String, Column> fields = new HashMap<>();
  private final Encoder cells = new Encoder();
  private final Encoder lines = new Encoder();
  private final AnswerLabel label;
  private final AnswerRows rows;
  private final RowBuffer spool;
  private final Sink out;
  private long rowCount;
  private long blocks;

  /** {@code asked} is a moment before the hub measured the answer's age. */
  public CsvPrinter(AnswerLabel label, Instant asked, RowBuffer spool, Sink out) {
    this.label = label;
    this.rows = new AnswerRows(label, asked);
    this.spool = spool;
    this.out = out;
    rows.leadingColumns().forEach(name -> fixed.put(name, new Column(fixed.size())));
    rows.trailingColumns().forEach(name -> fixed.put(name, new Column(fixed.size())));
  }

  @Override
  public void print(JsonNode result) throws IOException {
    for (ObjectNode row : rows.of(result)) {
      keep(row);
    }
  }

  private void keep(ObjectNode row) throws IOException {
    for (Map.Entry<String, JsonNode> cell : row.properties()) {
      JsonNode value = cell.getValue();
      boolean spreads =
          cell.getKey().equals(AnswerRows.VALUE) && value.isObject() && !value.isEmpty();
      JsonNode left = spreads ? spread(value) : value;
      if (!left.isNull()) {
        keep(Objects.requireNonNull(fixed.get(cell.getKey())), left);
      }
    }
    cells.varint(END_OF_ROW);
    rowCount++;
    if (cells.size() >= BLOCK_BYTES) {
      spoolCells();
    }
  }

  private void keep(Column column, JsonNode value) {
    if (value.isNull()) {
      return;
    }
    if (column.block == blocks && isSame(value, column.value)) {
      cells.varint(2 * (column.number + 1L) + 1);
      return;
    }
    String text = value.isContainerNode() ? value.toString() : value.asText();
    cells.varint(2 * (column.number + 1L)).bytes(escaped(value.isNumber() ? text : asText(text)));
    column.value = value.isTextual() && text.length() < BLOCK_BYTES ? value : null;
    column.block = blocks;
  }

  private static boolean isSame(JsonNode value, @Nullable JsonNode text) {
    return text != null && value.isTextual() && value.textValue().equals(text.textValue());
  }

  /** What goes between a cell's quotes. */
  private static byte[] escaped(String text) {
    return text.replace("\"", "\"\"").getBytes(UTF_8);
  }

  private void spoolCells() throws IOException {
    new DataOutputStream(spool).writeInt(cells.size());
    spool.write(cells.take());
    blocks++;
  }

  /** Returns the fields that come after the columns have run out, which stay in {@code value}. */
  private JsonNode spread(JsonNode value) {
    ObjectNode rest = ApiJson.MAPPER.createObjectNode();
    for (Map.Entry<String, JsonNode> field : value.properties()) {
      Column column = fields.get(field.getKey());
      if (column == null && fields.size() < MAX_FIELD_COLUMNS) {
        column = new Column(fixed.size() + fields.size());
        fields.put(field.getKey(), column);
      }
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
    Map<String, Column> columns = new LinkedHashMap<>();
    rows.leadingColumns().forEach(name -> columns.put(name, fixed.get(name)));
    new TreeMap<>(fields).forEach((name, column) -> columns.put(rows.columnOf(name), column));
    rows.trailingColumns().forEach(name -> columns.put(name, fixed.get(name)));
    int[] order = columns.values().stream().mapToInt(column -> column.number).toArray();

    Encoder header = new Encoder();
    columns.forEach(
        (name, column) -> header.varint(2 * (column.number + 1L)).bytes(escaped(asText(name))));
    lines.raw(BYTE_ORDER_MARK.getBytes(UTF_8));
    writeRows(header.varint(END_OF_ROW).take(), order);
    var kept = new DataInputStream(spool.fromStart());
    for (long left = spool.size(); left > 0; ) {
      byte[] block = new byte[kept.readInt()];
      kept.readFully(block);
      writeRows(block, order);
      left -= Integer.BYTES + block.length;
    }
    writeRows(cells.take(), order);
  }

  /** As RFC 4180 has it, with quotes around every cell that is not empty. */
  private void writeRows(byte[] block, int[] order) throws IOException {
    int[] starts = new int[order.length];
    int[] lengths = new int[order.length];
    boolean[] filled = new boolean[order.length];
    for (Decoder in = new Decoder(block); in.remaining() > 0; ) {
      for (int next; (next = in.count(2 * order.length + 1)) != END_OF_ROW; ) {
        int column = next / 2 - 1;
        if (next % 2 == 0) {
          lengths[column] = in.count(in.remaining());
          starts[column] = in.skip(lengths[column]);
        }
        filled[column] = lengths[column] > 0;
      }
      for (int place = 0; place < order.length; place++) {
        int column = order[place];
        if (filled[column]) {
          lines.u8('"').raw(block, starts[column], lengths[column]).u8('"');
          filled[column] = false;
        }
        lines.u8(place + 1 < order.length ? ',' : '\r');
      }
      lines.u8('\n');
      if (lines.size() >= BLOCK_BYTES || in.remaining() == 0) {
        out.write(lines.take());
      }
    }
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
      char next = text.charAt(i);
      if (next < ' ' || next == ';' || (next >= 0x7f && next <= 0x9f)) {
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
