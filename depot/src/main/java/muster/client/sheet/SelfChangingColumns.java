package muster.client.sheet;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import muster.client.table.Table.Row;

/**
 * Finds the columns that change though nobody has seen anything: those that number the lines, and
 * those that a spreadsheet works out from its clock.
 */
final class SelfChangingColumns {
  private static final Pattern LINE_NUMBER =
      Pattern.compile("#?([\\p{Nd}&&[^\\x{10000}-\\x{10FFFF}]]{1,9})[.)]?");

  private final Map<String, Integer> lastNumbers = new HashMap<>();

  /** How many more of a column's steps are of 1 than are longer. */
  private final Map<String, Integer> evenSteps = new HashMap<>();

  private final Set<String> irregular = new HashSet<>();
  private final Set<String> clocked = new HashSet<>();

  /** Takes each row in the file's order. The numbers may have gaps, or start again at 1. */
  void add(Row row) {
    List<String> columns = row.columns();
    List<String> cells = row.texts();
    for (int i = 0; i < Math.min(columns.size(), cells.size()); i++) {
      String column = columns.get(i);
      if (row.mayReadClock(i)) {
        clocked.add(column);
      }
      if (irregular.contains(column) || cells.get(i).isEmpty()) {
        continue;
      }
      Matcher cell = LINE_NUMBER.matcher(cells.get(i));
      int number = cell.matches() ? Integer.parseInt(cell.group(1)) : -1;
      Integer last = lastNumbers.put(column, number);
      if (number < 1 || (last != null && number <= last && number != 1)) {
        irregular.add(column);
      } else if (last != null && number > last) {
        evenSteps.merge(column, number == last + 1 ? 1 : -1, Integer::sum);
      }
    }
  }

  boolean has(String column) {
    return clocked.contains(column)
        || (evenSteps.getOrDefault(column, -1) >= 0 && !irregular.contains(column));
  }
}
