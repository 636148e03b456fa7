package muster.hub.index.column;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import muster.proof.field.FieldName;

/**
 * Gives what one question makes of one field of each row, and remembers that for cells that recur.
 */
final class CellMeanings<T> {
  private static final int REMEMBERED_BITS = 12;

  private final ColumnRows rows;
  private final String field;
  private final IntUnaryOperator cells;
  private final Function<JsonNode, T> meaning;
  private final int[] remembered = new int[1 << REMEMBERED_BITS];
  private final List<T> meanings;

  CellMeanings(ColumnRows rows, String field, Function<JsonNode, T> meaning) {
    this.rows = rows;
    this.field = field;
    this.meaning = meaning;
    cells = rows.fields().cells(field);
    meanings =
        new ArrayList<>(
            Collections.nCopies(remembered.length, meaning.apply(rows.fields().value(0))));
  }

  T of(int row) {
    int cell = cells.applyAsInt(row);
    int place = (cell * 0x9e3779b1) >>> (Integer.SIZE - REMEMBERED_BITS);
    return remembered[place] == cell ? meanings.get(place) : workOut(row, cell, place);
  }

  private T workOut(int row, int cell, int place) {
    if (cell == FieldColumns.UNKNOWN) {
      return meaning.apply(
          FieldName.isOfKey(field)
              ? FieldName.inKey(rows.key(row), field)
              : rows.read(row).field(field));
    }
    remembered[place] = cell;
    meanings.set(place, meaning.apply(rows.fields().value(cell)));
    return meanings.get(place);
  }
}
