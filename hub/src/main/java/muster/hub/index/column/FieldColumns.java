package muster.hub.index.column;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import muster.proof.codec.Decoder;
import muster.proof.field.FieldName;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a table's records, a column for each name. A <i>cell</i> is the address of a value.
 * Equal values mostly share one, so a question can remember what it made of each.
 */
public final class FieldColumns {
  /** The cell of a value that only its record has. */
  static final int UNKNOWN = -1;

  private static final int MAX_COLUMNS = 256;

  /** A column with more values than this shares none from then on. */
  private static final int MAX_SHARED_IN_A_COLUMN = 8192;

  private static final int MAX_SHARED = 3 * MAX_SHARED_IN_A_COLUMN;

  private static final class Field {
    final IntColumn cells;
    @Nullable Map<String, Integer> shared = new HashMap<>();

    Field(ColumnSpace space) {
      cells = new IntColumn(space);
    }

    int sharedCount() {
      return shared == null ? 0 : shared.size();
    }
  }

  private final ColumnSpace space;
  private final BytePool values;
  private final Map<String, Field> columns = new ConcurrentHashMap<>();
  private final PlaceColumn places;
  private int sharedCount;
  private volatile boolean hasAllNames = true;
  private volatile boolean hasPlaces;

  public FieldColumns(ColumnSpace space) {
    this.space = space;
    values = new BytePool(space);
    places = new PlaceColumn(space);
  }

  /** One thread at a time. */
  public void put(int row, RowCells record) {
    for (RowCells.Cell cell : record.cells()) {
      Field column = columns.get(cell.field());
      if (column == null && columns.size() < MAX_COLUMNS) {
        column = new Field(space);
        columns.put(cell.field(), column);
      }
      if (column == null) {
        hasAllNames = false;
      } else {
        column.cells.set(row, cellOf(cell.text(), column));
      }
    }
    if (record.place() != null) {
      places.put(row, record.place());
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

  /** The rows that surely have a field. One that holds an object, a list or null has no cell. */
  public IntPredicate rowsWith(String field) {
    IntUnaryOperator cells = cells(field);
    return field.equals(FieldName.PLACE) ? places::has : row -> cells.applyAsInt(row) != 0;
  }

  PlaceColumn places() {
    return places;
  }

  /** Gives the cell of each row that has been put so far. */
  IntUnaryOperator cells(String field) {
    Field column = columns.get(field);
    int other = hasAllNames && !FieldName.isOfKey(field) ? 0 : UNKNOWN;
    return column == null || FieldName.isOfKey(field) ? _ -> other : column.cells::get;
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

  private int cellOf(@Nullable String text, Field column) {
    if (text == null || text.isEmpty()) {
      return text == null ? UNKNOWN : 0;
    }
    Map<String, Integer> shared = column.shared;
    Integer known = shared == null ? null : shared.get(text);
    if (known != null) {
      return known;
    }
    int cell = values.add(text.getBytes(UTF_8));
    if (shared != null) {
      shared.put(text, cell);
      if (++sharedCount > MAX_SHARED || shared.size() > MAX_SHARED_IN_A_COLUMN) {
        Field widest =
            Collections.max(columns.values(), Comparator.comparingInt(Field::sharedCount));
        sharedCount -= widest.sharedCount();
        widest.shared = null;
      }
    }
    return cell;
  }

  public void save(ColumnFile.Saving out) {
    out.head().bool(hasAllNames).bool(hasPlaces).varint(columns.size());
    columns.forEach((name, column) -> {
      // A name may have half a surrogate pair, which UTF-8 would lose.
      out.head()
          .list(name.chars().boxed().toList(), (letter, to) -> to.varint(letter))
          .optional(
              column.shared,
              (shared, to) ->
                  to.list(
                      List.copyOf(shared.entrySet()),
                      (one, into) -> into.text(one.getKey()).varint(one.getValue())));
      column.cells.save(out);
    });
    values.save(out);
    places.save(out);
  }

  public void load(ColumnFile.Loading in) {
    Decoder head = in.head();
    hasAllNames = head.bool();
    hasPlaces = head.bool();
    for (long left = head.varint(); left > 0; left--) {
      Field column = new Field(space);
      columns.put(
          String.join(
              "", head.list(head.remaining(), from -> Character.toString((char) from.varint()))),
          column);
      column.shared = head.optional(FieldColumns::readShared);
      sharedCount += column.sharedCount();
      column.cells.load(in);
    }
    values.load(in);
    places.load(in);
  }

  private static Map<String, Integer> readShared(Decoder in) {
    Map<String, Integer> shared = new HashMap<>();
    for (long left = in.varint(); left > 0; left--) {
      shared.put(new String(in.bytes(in.remaining()), UTF_8), in.count(Integer.MAX_VALUE));
    }
    return shared;
  }
}
