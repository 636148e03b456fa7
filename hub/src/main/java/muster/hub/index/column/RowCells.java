package muster.hub.index.column;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import muster.proof.field.ValueFields;
import muster.proof.merge.RowReport;
import org.jspecify.annotations.Nullable;

/**
 * What the columns take of one record. To work that out is most of the cost of a row, and any
 * thread may do it.
 *
 * @param place null if it has none
 */
public record RowCells(long timeMillis, List<Cell> cells, PlaceColumn.@Nullable Ball place) {
  private static final int MAX_VALUE_CHARS = 64;

  /**
   * One field.
   *
   * @param text the value after a mark of its type; empty for an object, a list or null; null if
   *     only the record can have it
   */
  record Cell(String field, @Nullable String text) {}

  public static RowCells of(RowReport report) {
    List<Cell> cells = new ArrayList<>();
    ValueFields.forEachName(
        report.value(), name -> cells.add(new Cell(name, textOf(report.field(name)))));
    JsonNode geometry = report.geometry();
    return new RowCells(
        report.timeMillis(), cells, geometry == null ? null : PlaceColumn.Ball.around(geometry));
  }

  private static @Nullable String textOf(JsonNode field) {
    if (!field.isTextual() && !field.isNumber() && !field.isBoolean()) {
      return "";
    }
    String text = (field.isNumber() ? "#" : "'") + field.asText();
    // UTF-8 would lose half a surrogate pair.
    return text.length() <= MAX_VALUE_CHARS && new String(text.getBytes(UTF_8), UTF_8).equals(text)
        ? text
        : null;
  }
}
