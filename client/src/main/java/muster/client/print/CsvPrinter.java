package muster.client.print;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.QuoteStrategies;
import java.io.IOException;
import java.io.Writer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import muster.client.read.ApiJson;
import muster.client.read.Words;

/**
 * An answer as CSV, with a column for each field of its values. The header is known only after the
 * last page, so rows wait in a {@link RowBuffer}.
 */
public final class CsvPrinter implements TablePrinter {
  /** With the other columns, under the 1,024 that older spreadsheets hold. */
  public static final int MAX_FIELD_COLUMNS = 1000;

  /** Without it Excel reads UTF-8 as a local code page. */
  private static final char BYTE_ORDER_MARK = '\uFEFF';

  private static final String SIGN = "[=+\\-@\uFF1D\uFF0B\uFF0D\uFF20]";

  /** A cell's start, and where a program that expects semicolons or tabs would start another. */
  private static final Pattern FORMULA =
      Pattern.compile("^(?=[\\s\\h\"]*+" + SIGN + ")|(?<=[;\\t\\r\\n])(?=\"*+" + SIGN + ")");

  private static final Pattern NUMBER = Pattern.compile("-?[0-9]+(\\.[0-9]+)?");
  private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}&&[^\\t\\r\\n]]");

  private final SortedSet<String> fields = new TreeSet<>();
  private final AnswerLabel label;
  private final AnswerRows rows;
  private final Writer out;
  private final RowBuffer spool;
  private final SequenceWriter spooled;

  /** {@code asked} is a moment before the hub measured the answer's age. */
  public CsvPrinter(AnswerLabel label, Instant asked, RowBuffer spool, Writer out)
      throws IOException {
    this.label = label;
    this.rows = new AnswerRows(label, asked);
    this.spool = spool;
    this.out = out;

    spooled =
        ApiJson.MAPPER
            .writer()
            .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
            .writeValues(spool);
  }

  @Override
  public void print(JsonNode result) throws IOException {
    for (ObjectNode row : rows.of(result)) {
      spooled.write(withFieldsSpread(row));
    }
  }

  /** Fields that come after the columns have run out stay together in {@code value}. */
  private ObjectNode withFieldsSpread(ObjectNode row) {
    if (row.get(AnswerRows.VALUE) instanceof ObjectNode value && !value.isEmpty()) {
      ObjectNode rest = row.objectNode();
      for (Map.Entry<String, JsonNode> field : value.properties()) {
        String column = rows.columnOf(field.getKey());
        if (fields.size() < MAX_FIELD_COLUMNS || fields.contains(column)) {
          fields.add(column);
          row.set(column, field.getValue());
        } else {
          rest.set(field.getKey(), field.getValue());
        }
      }
      row.set(AnswerRows.VALUE, rest.isEmpty() ? null : rest);
    }
    return row;
  }

  @Override
  public void finish() throws IOException {
    spooled.flush();
    if (spool.size() == 0 && !AnswerLabel.warnings(label.reading()).isEmpty()) {
      // An empty table would read as "there are none".
      spooled.write(rows.label()).flush();
    }
    List<String> columns = new ArrayList<>(rows.leadingColumns());
    columns.addAll(fields);
    columns.addAll(rows.trailingColumns());

    out.write(BYTE_ORDER_MARK);
    CsvWriter csv = CsvWriter.builder().quoteStrategy(QuoteStrategies.NON_EMPTY).build(out);
    csv.writeRecord(columns.stream().map(CsvPrinter::asText).toList());
    try (MappingIterator<JsonNode> all =
        ApiJson.MAPPER.readerFor(JsonNode.class).readValues(spool.fromStart())) {
      while (all.hasNextValue()) {
        JsonNode row = all.nextValue();
        csv.writeRecord(columns.stream().map(column -> cell(row.path(column))).toList());
      }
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

  private static String cell(JsonNode value) {
    if (value.isMissingNode() || value.isNull()) {
      return "";
    }
    return value.isNumber()
        ? value.asText()
        : asText(value.isTextual() ? value.asText() : value.toString());
  }

  /** Puts an apostrophe before whatever a spreadsheet would run. An imported -40 is a number. */
  static String asText(String text) {
    String printable =
        CONTROL
            .matcher(text)
            .replaceAll(found -> Matcher.quoteReplacement(Words.plain(found.group())));
    return NUMBER.matcher(text).matches() ? text : FORMULA.matcher(printable).replaceAll("'");
  }
}
