package muster.client.sheet;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import muster.api.ApiJson;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/** What the versions of a sheet have said under the key and name of one row of a file. */
final class RowHistory {
  /** Null if the file has lost it. */
  final @Nullable TableRow row;

  /** The latest in the last version, in its rivals, and in any version. */
  @Nullable TableRow last;

  @Nullable TableRow rival;
  @Nullable TableRow newest;

  /** A row for each value that it may be a stale copy of. */
  final Map<String, TableRow> said = new TreeMap<>();

  long oldestMillis = Long.MAX_VALUE;
  long supersededMillis = Long.MIN_VALUE;

  private final boolean isOrderedByTime;

  /** Only a report's time cell tells it from what was said at other times. */
  RowHistory(@Nullable TableRow row, boolean isOrderedByTime) {
    this.row = row;
    this.isOrderedByTime = isOrderedByTime;
  }

  void add(TableRow old) {
    last = old.has(EarlierRows.IN_LAST) ? later(last, old) : last;
    rival = old.has(EarlierRows.IN_RIVAL) ? later(rival, old) : rival;
    newest = later(newest, old);
    oldestMillis = Math.min(oldestMillis, old.timeMillis());
    if (old.has(EarlierRows.SUPERSEDED)) {
      supersededMillis = Math.max(supersededMillis, old.timeMillis());
    }
    if (row != null && (!isOrderedByTime || old.timeMillis() == row.timeMillis())) {
      said.put(old.value(), old);
    }
  }

  /** Whether the row's own time shows that it is later than that one. */
  boolean isAfter(TableRow old) {
    return isOrderedByTime && row != null && row.timeMillis() > old.timeMillis();
  }

  /** Whether the row changes some cell of the last one to what it has been before. */
  boolean goesBack(String value, String lastValue) {
    if (value.equals(lastValue) || said.size() < 2) {
      return false;
    }
    Map<String, String> now = cellsOf(value);
    Map<String, String> then = cellsOf(lastValue);
    return said.keySet().stream()
        .map(RowHistory::cellsOf)
        .anyMatch(before ->
            Stream.concat(now.keySet().stream(), then.keySet().stream())
                .filter(column -> !cell(now, column).equals(cell(then, column)))
                .anyMatch(column -> cell(now, column).equals(cell(before, column))));
  }

  /** By their columns. A value that is no whole row is one cell. */
  static Map<String, String> cellsOf(String value) {
    if (!value.startsWith("{")) {
      return Map.of("", value);
    }
    Map<String, String> cells = new HashMap<>();
    Uncheck.get(() -> ApiJson.MAPPER.readTree(value))
        .forEachEntry((name, cell) -> cells.put(name, cell.toString()));
    return cells;
  }

  private static String cell(Map<String, String> cells, String column) {
    return cells.getOrDefault(column, "null");
  }

  /** Of two with one time, the one that was written last comes second. */
  private static TableRow later(@Nullable TableRow one, TableRow other) {
    return one != null && one.timeMillis() > other.timeMillis() ? one : other;
  }
}
