package muster.cli.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import muster.client.read.ApiJson;
import muster.client.read.Reading;
import muster.client.read.Words;

/**
 * An answer as flat rows, for a spreadsheet or a map. Each row has the label, since those programs
 * keep nothing but rows.
 */
final class AnswerRows {
  static final String VALUE = "value";
  static final List<String> SERIES = List.of("kind", "key", "op");
  static final List<String> REPORT =
      List.of(
          "contested",
          "superseded",
          "state",
          "omitted",
          "unit",
          "seq",
          "time",
          "record_id",
          "name",
          "sheet",
          "blob_bytes",
          "blob");
  static final List<String> LABEL = List.of("status", "as_of", "hub", "root", "warning");

  private final ObjectNode common = ApiJson.MAPPER.createObjectNode();
  private final AnswerLabel label;
  private long leftOut;

  /** {@code asked} is a moment before the hub measured the answer's age. */
  AnswerRows(AnswerLabel label, Instant asked) {
    this.label = label;
    Reading first = label.reading();
    common.put("status", first.status()).put("hub", first.hub()).put("root", first.root());
    if (first.complete() && first.ageMillis() != null) {
      common.put(
          "as_of", asked.minusMillis(first.ageMillis()).truncatedTo(ChronoUnit.SECONDS).toString());
    }
  }

  /** A row with the label and nothing else. */
  ObjectNode label() {
    return labelWith(ReadingText.warnings(label.reading()));
  }

  private ObjectNode labelWith(List<String> warnings) {
    ObjectNode row = common.deepCopy();
    return warnings.isEmpty() ? row : row.put("warning", String.join(" ", warnings));
  }

  /**
   * One row for a sum or a settled value, and one for each record or contesting candidate. A log's
   * superseded entries are left out, and a record of a history that does not count says so.
   */
  List<ObjectNode> of(JsonNode result) {
    List<ObjectNode> rows = new ArrayList<>();
    List<String> warnings = label.warningsOn(result.path("key").asText());
    String uncounted = ResultText.whyUncounted(result);
    if (uncounted != null) {
      warnings.addFirst("This record does not count: " + uncounted + ".");
    }
    ObjectNode own = labelWith(warnings);
    for (JsonNode report : reportsIn(result)) {
      if (ResultText.isLog(result) && report.path("superseded").asBoolean()) {
        leftOut++;
        continue;
      }
      ObjectNode row = ApiJson.MAPPER.createObjectNode();
      copy(SERIES, result, row);
      copy(List.of(VALUE), report, row);
      copy(List.of("contested"), result, row);
      copy(REPORT, report, row);
      rows.add(row.setAll(own));
    }
    return rows;
  }

  /** What to tell the user once all rows are out. */
  List<String> closingLines() {
    List<String> lines = new ArrayList<>(ReadingText.lines(label.reading()));
    if (leftOut > 0) {
      lines.addFirst(
          "Left out %s. --history lists every record."
              .formatted(Words.count(leftOut, "superseded row")));
    }
    return lines;
  }

  /** The column of one field of a value. The prefix keeps it from posing as the label. */
  static String columnOf(String field) {
    return VALUE + "." + field;
  }

  private static Iterable<JsonNode> reportsIn(JsonNode result) {
    if (result.path("contested").asBoolean()) {
      return result.path("candidates");
    }
    return ResultText.isLog(result) ? result.path(VALUE) : List.of(result);
  }

  private static void copy(List<String> names, JsonNode from, ObjectNode to) {
    names.stream().filter(from::has).forEach(name -> to.set(name, from.get(name)));
  }
}
