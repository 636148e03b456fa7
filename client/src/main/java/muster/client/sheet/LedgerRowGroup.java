package muster.client.sheet;

import static muster.client.sheet.EarlierRows.IN_FILE;
import static muster.client.sheet.EarlierRows.IN_LAST_VERSION;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How often some like rows occur in a file, and in its sheet's earlier versions.
 *
 * @param gone how many of the last version's have no copy in the file with their key and amount
 * @param oldestMillis the oldest time of those in any earlier version
 * @param byPart how many each part has, by its number
 */
record LedgerRowGroup(
    long inLast, long inFile, long gone, long oldestMillis, Map<Long, Long> byPart) {
  /** How many of the file's have no copy in the last version. */
  long gained() {
    return inFile - inLast + gone;
  }

  /** Reads ahead of a pass over sorted rows, which have the tags of {@link EarlierRows}. */
  static final class Reader {
    private final Iterator<TableRow> ahead;
    private final Comparator<TableRow> likeness;
    private @Nullable TableRow next;
    private LedgerRowGroup current = new LedgerRowGroup(0, 0, 0, Long.MAX_VALUE, Map.of());

    Reader(SortedRows rows, Comparator<TableRow> likeness) {
      this.ahead = rows.iterator();
      this.likeness = likeness;
      next = SortedRows.nextOf(ahead);
    }

    /** It must be asked about each row in turn. */
    LedgerRowGroup of(TableRow row) {
      if (next != null && likeness.compare(next, row) == 0) {
        current = read(row);
      }
      return current;
    }

    private LedgerRowGroup read(TableRow first) {
      long inLast = 0;
      long inFile = 0;
      long gone = 0;
      long surplus = 0;
      long oldestMillis = Long.MAX_VALUE;
      Map<Long, Long> byPart = new HashMap<>();
      TableRow before = first;
      for (; next != null && likeness.compare(first, next) == 0; next = SortedRows.nextOf(ahead)) {
        if (!before.addsTheSameAs(next)) {
          gone += Math.max(0, surplus);
          surplus = 0;
        }
        before = next;
        if (next.tag() == IN_FILE) {
          inFile++;
          surplus--;
        } else {
          byPart.merge(next.number(), 1L, Long::sum);
          oldestMillis = Math.min(oldestMillis, next.timeMillis());
        }
        if (next.tag() == IN_LAST_VERSION) {
          inLast++;
          surplus++;
        }
      }
      return new LedgerRowGroup(inLast, inFile, gone + Math.max(0, surplus), oldestMillis, byPart);
    }
  }
}
