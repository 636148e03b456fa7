package muster.api.print;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.api.Words;
import muster.api.secret.Opening;
import muster.client.read.Reading;
import org.jspecify.annotations.Nullable;

/**
 * An answer as flat rows, for a spreadsheet or a map. Each row has the label, since those programs
 * keep nothing but rows.
 */
public final class AnswerRows {
  public static final String VALUE = "value";
  private static final List<String> SERIES = List.of("kind", "key", "op");
  private static final List<String> REPORT =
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
  private static final List<String> FIGURES =
      List.of("count", "sum", "unsummed", "contested", "in_doubt", "also_reported");
  private static final List<String> LABEL = List.of("status", "as_of", "hub", "root", "warning");

  private static final int USUAL_CELLS = 20;

  private final ObjectNode common = ApiJson.MAPPER.createObjectNode();
  private final ObjectNode undoubted;
  private final AnswerLabel label;
  private final boolean counted;
  private long leftOut;

  /** {@code asked} is a moment before the hub measured the answer's age. */
  public AnswerRows(AnswerLabel label, Instant asked) {
    this.label = label;
    this.counted = label.isOfACount();
    Reading first = label.reading();
    common.put("status", first.status()).put("hub", first.hub()).put("root", first.root());
    if (first.complete() && first.ageMillis() != null) {
      common.put(
          "as_of", asked.minusMillis(first.ageMillis()).truncatedTo(ChronoUnit.SECONDS).toString());
    } else if (first.completeAsOf() != null) {
      common.put("as_of", first.completeAsOf());
    }
    undoubted = labelWith(AnswerLabel.warnings(first.withDoubts(List.of())));
  }

  /** The columns before those of a value's fields. */
  List<String> leadingColumns() {
    return counted ? List.of() : Stream.concat(SERIES.stream(), Stream.of(VALUE)).toList();
  }

  List<String> trailingColumns() {
    return Stream.concat((counted ? FIGURES : REPORT).stream(), LABEL.stream()).toList();
  }

  /** A row with the label and nothing else. */
  ObjectNode label() {
    return labelWith(AnswerLabel.warnings(label.reading()));
  }

  private ObjectNode labelWith(List<String> warnings) {
    return warnings.isEmpty()
        ? common
        : common.deepCopy().put("warning", String.join(" ", warnings));
  }

  /**
   * One row for a sum or a settled value, and one for each record or contesting candidate. A log's
   * superseded entries are left out, and a record of a history that does not count says so.
   */
  public List<ObjectNode> of(JsonNode result) {
    if (counted) {
      return List.of(ofGroup(result));
    }
    List<ObjectNode> rows = new ArrayList<>(1);
    ObjectNode own = labelOf(result);
    for (JsonNode report : reportsIn(result)) {
      if (isLog(result) && report.path("superseded").asBoolean()) {
        leftOut++;
        continue;
      }
      ObjectNode row =
          new ObjectNode(
              ApiJson.MAPPER.getNodeFactory(), LinkedHashMap.newLinkedHashMap(USUAL_CELLS));
      copy(SERIES, result, row);
      copy(List.of(VALUE), report, row);
      copy(List.of("contested"), result, row);
      copy(REPORT, report, row);
      row.setAll(own);
      Opening.Unopened unopened = Opening.Unopened.in(report);
      if (unopened != null) {
        row.put(
            "warning",
            ("Only clear fields are shown: " + unopened.why() + ". " + own.path("warning").asText())
                .strip());
      }
      rows.add(row);
    }
    return rows;
  }

  private ObjectNode labelOf(JsonNode result) {
    String uncounted = whyUncounted(result);
    if (uncounted == null && !label.hasDoubts()) {
      return undoubted;
    }
    List<String> warnings = label.warningsOn(result.path("key").asText());
    if (uncounted != null) {
      warnings.addFirst("This record does not count: " + uncounted + ".");
    }
    return labelWith(warnings);
  }

  /** What it is grouped by stands where a value would. Any doubt may bear on any group. */
  private ObjectNode ofGroup(JsonNode group) {
    ObjectNode row = ApiJson.MAPPER.createObjectNode();
    if (!group.path("by").isEmpty()) {
      row.set(VALUE, group.path("by"));
    }
    copy(FIGURES, group, row);
    return row.setAll(labelWith(label.warningsOnGroups()));
  }

  List<String> notes() {
    return leftOut == 0
        ? List.of()
        : List.of(
            "Left out %s. --history lists every record."
                .formatted(Words.count(leftOut, "superseded row")));
  }

  /** Whether it is a {@code log} value, and not one record of a history. */
  public static boolean isLog(JsonNode result) {
    return result.path("op").asText().equals("log") && !result.has("state");
  }

  /** Why a record of a history is no part of its key's value; null if it is, or is no record. */
  private static @Nullable String whyUncounted(JsonNode result) {
    String state = result.path("state").asText("counted");
    if (!state.equals("counted")) {
      return state;
    }
    boolean inSum = result.path("op").asText().equals("add");
    return result.path("superseded").asBoolean() && !inSum ? "superseded" : null;
  }

  /** The column of one field of a value. The prefix keeps it from posing as the label. */
  String columnOf(String field) {
    return (counted ? "by" : VALUE) + "." + field;
  }

  private static Iterable<JsonNode> reportsIn(JsonNode result) {
    if (result.path("contested").asBoolean()) {
      return result.path("candidates");
    }
    return isLog(result) ? result.path(VALUE) : List.of(result);
  }

  private static void copy(List<String> names, JsonNode from, ObjectNode to) {
    for (String name : names) {
      JsonNode value = from.get(name);
      if (value != null) {
        to.set(name, value);
      }
    }
  }
}
