package muster.hub.index.column;

import com.fasterxml.jackson.databind.node.DecimalNode;
import java.util.function.IntUnaryOperator;
import java.util.HashSet;
import muster.proof.field.FieldName;
import java.util.HashMap;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.Set;
import muster.proof.field.ValueFields;
import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;
import muster.proof.merge.RowReport;
import java.util.concurrent.ConcurrentHashMap;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.Map;
import java.math.BigDecimal;
import static java.nio.charset.StandardCharsets.UTF_8;
/**
 * The fields of a table's records, a column for each name. A <i>cell</i> is the address of a value.
 * Equal values mostly share one, so a question can remember what it made of each.
 */
public final class FieldColumns {
  /** The cell of a value that only its record has. */
  static final int UNKNOWN = -1;

  private static final int MAX_COLUMNS = 256;
  private static final int MAX_VALUE_CHARS = 64;
  private static final int MAX_RECENT = 1 << 14;

  private final ColumnSpace space;
  private final BytePool values;
  private final Map<String, IntColumn> columns = new ConcurrentHashMap<>();
  private final Map<JsonNode, Integer> recent = new HashMap<>();
  private final PlaceColumn places;
  private volatile boolean hasAllNames = true;
  private volatile boolean hasPlaces;

  public FieldColumns(ColumnSpace space) {
    this.space = space;
    values = new BytePool(space);
    places = new PlaceColumn(space);
  }

  /** One thread at a time. */
  public void put(int row, RowReport report) {
    ValueFields.forEachName(
        report.value(),
        name -> {
          IntColumn column = columns.computeIfAbsent(name, _ -> columns.size() < MAX_COLUMNS ? new IntColumn(space) : null);
          if (column == null) {
            hasAllNames = false;
          } else {
            column.set(row, cellOf(report.field(name)));
          }
        });
    JsonNode geometry = report.geometry();
    if (geometry != null) {
      places.put(row, geometry);
      hasPlaces = true;
    }
  }

  /** The fields that some record has, with {@link FieldName#PLACE}. Null if there are too many. */
  public @Nullable Set<String> names() {
    Set<String> names = new HashSet<>(columns.keySet());
    if (hasPlaces) {
      names.add(FieldName.PLACE);
    }
    return hasAllNames ? names : null;
  }

  PlaceColumn places() {
    return places;
  }

  /** Gives the cell of each row that has been put so far. */
  IntUnaryOperator cells(String field) {
    IntColumn column = columns.get(field);
    int other = hasAllNames && !FieldName.isOfKey(field) ? 0 : UNKNOWN;
    return column == null || FieldName.isOfKey(field) ? _ -> other : column::get;
  }

  /** It stands for the field in any comparison, sum or group. */
  JsonNode value(int cell) {
    if (cell == 0) {
      return MissingNode.getInstance();
    }
    byte[] bytes = values.get(cell);
    String text = new String(bytes, 1, bytes.length - 1, UTF_8);
    return bytes[0] == '#' ? DecimalNode.valueOf(new BigDecimal(text)) : TextNode.valueOf(text);
  }

  private int cellOf(JsonNode field) {
    if (!field.isTextual() && !field.isNumber() && !field.isBoolean()) {
      return 0;
    }
    Integer known = recent.get(field);
    if (known != null) {
      return known;
    }
    String text = (field.isNumber() ? "#" : "'") + field.asText();
    if (text.length() > MAX_VALUE_CHARS) {
      return UNKNOWN;
    }
    byte[] bytes = text.getBytes(UTF_8);
    int cell = new String(bytes, UTF_8).equals(text) ? values.add(bytes) : UNKNOWN;
    if (recent.size() == MAX_RECENT) {
      recent.clear();
    }
    recent.put(field, cell);
    return cell;
  }
}
