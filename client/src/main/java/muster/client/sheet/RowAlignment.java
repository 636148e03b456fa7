package muster.client.sheet;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the rows of two versions of a ledger, keeping their order: by insertions alone if those
 * explain the new one, and otherwise by the least edit distance within a window.
 */
final class RowAlignment {
  /** A bit of a row's tag: both versions have rows with its key and its other cells. */
  static final int CELLS_IN_BOTH = 1;

  /** Another: those rows also have the same amounts in both. */
  static final int UNCHANGED = 2;

  private static final int WINDOW_ROWS = 1024;
  private static final int OTHER_CELLS_COST = 1;
  private static final int MEND_COST = 4;

  /** Of a row that is removed or inserted. One that is added at the end costs nothing. */
  private static final int GAP_COST = 9;

  private final Iterator<TableRow> olds;
  private final Iterator<TableRow> news;
  private final Deque<TableRow> oldWindow = new ArrayDeque<>();
  private final Deque<TableRow> newWindow = new ArrayDeque<>();
  private final BiConsumer<@Nullable TableRow, @Nullable TableRow> pairs;

  /** The new rows with the indexes {@code [from, to)}. */
  private record Block(long from, long to) {
    static final Block NONE = new Block(0, 0);

    boolean has(long index) {
      return from <= index && index < to;
    }
  }

  private RowAlignment(
      Iterator<TableRow> olds,
      Iterator<TableRow> news,
      BiConsumer<@Nullable TableRow, @Nullable TableRow> pairs) {
    this.olds = olds;
    this.news = news;
    this.pairs = pairs;
  }

  /** Gives each old row with the new one in its place. One of the two may be null. */
  static void align(
      Iterable<TableRow> olds,
      Iterable<TableRow> news,
      BiConsumer<@Nullable TableRow, @Nullable TableRow> pairs) {
    for (Block inserted : likelyInsertions(olds.iterator(), news.iterator())) {
      if (embed(inserted, olds, news, (_, _) -> {})) {
        embed(inserted, olds, news, pairs);
        return;
      }
    }
    new RowAlignment(olds.iterator(), news.iterator(), pairs).alignByEdits();
  }

  /** New rows mostly come together, and some of them may equal old ones. */
  private static List<Block> likelyInsertions(Iterator<TableRow> olds, Iterator<TableRow> news) {
    long same = 0;
    for (long index = 0; olds.hasNext() && news.hasNext(); index++) {
      same += cost(olds.next(), news.next()) == 0 && same == index ? 1 : 0;
      if (!olds.hasNext() && same > index) {
        return List.of(Block.NONE);
      }
    }
    long gained = 0;
    for (; news.hasNext(); news.next()) {
      gained++;
    }
    return gained == 0
        ? List.of()
        : List.of(new Block(0, gained), new Block(same, same + gained), Block.NONE);
  }

  /** Returns whether the old rows are a subsequence of the new ones outside a block. */
  private static boolean embed(
      Block inserted,
      Iterable<TableRow> olds,
      Iterable<TableRow> news,
      BiConsumer<@Nullable TableRow, @Nullable TableRow> pairs) {
    Iterator<TableRow> rest = olds.iterator();
    TableRow old = rest.hasNext() ? rest.next() : null;
    long index = 0;
    for (TableRow row : news) {
      if (!inserted.has(index++) && old != null && cost(old, row) == 0) {
        pairs.accept(old, row);
        old = rest.hasNext() ? rest.next() : null;
      } else {
        pairs.accept(null, row);
      }
    }
    return old == null;
  }

  private void alignByEdits() {
    for (fill(); !oldWindow.isEmpty() || !newWindow.isEmpty(); fill()) {
      if (oldWindow.isEmpty()
          || newWindow.isEmpty()
          || cost(oldWindow.getFirst(), newWindow.getFirst()) == 0) {
        pairs.accept(oldWindow.poll(), newWindow.poll());
      } else {
        alignHalfWindow(List.copyOf(oldWindow), List.copyOf(newWindow));
      }
    }
  }

  private void fill() {
    while (oldWindow.size() < WINDOW_ROWS && olds.hasNext()) {
      oldWindow.add(olds.next());
    }
    while (newWindow.size() < WINDOW_ROWS && news.hasNext()) {
      newWindow.add(news.next());
    }
  }

  private void alignHalfWindow(List<TableRow> before, List<TableRow> after) {
    int[][] rest = costsOfTheRest(before, after);
    int i = 0;
    int j = 0;
    while (i < before.size() && j < after.size() && Math.max(i, j) < WINDOW_ROWS / 2) {
      if (rest[i][j] == cost(before.get(i), after.get(j)) + rest[i + 1][j + 1]) {
        pairs.accept(oldWindow.remove(), newWindow.remove());
        i++;
        j++;
      } else if (rest[i][j] == GAP_COST + rest[i + 1][j]) {
        pairs.accept(oldWindow.remove(), null);
        i++;
      } else {
        pairs.accept(null, newWindow.remove());
        j++;
      }
    }
  }

  /** The least cost of aligning what is left of the windows, from each two places on. */
  private int[][] costsOfTheRest(List<TableRow> before, List<TableRow> after) {
    int[][] rest = new int[before.size() + 1][after.size() + 1];
    for (int i = before.size() - 1; i >= 0; i--) {
      rest[i][after.size()] = news.hasNext() ? 0 : GAP_COST * (before.size() - i);
      for (int j = after.size() - 1; j >= 0; j--) {
        rest[i][j] =
            Math.min(
                cost(before.get(i), after.get(j)) + rest[i + 1][j + 1],
                GAP_COST + Math.min(rest[i + 1][j], rest[i][j + 1]));
      }
    }
    return rest;
  }

  private static int cost(TableRow old, TableRow row) {
    if (old.addsTheSameAs(row)) {
      boolean cellsTell = ((old.tag() | row.tag()) & CELLS_IN_BOTH) != 0;
      return cellsTell && old.otherCells() != row.otherCells() ? OTHER_CELLS_COST : 0;
    }
    boolean mayBeMended =
        (row.tag() & UNCHANGED) == 0
            && (old.key().equals(row.key()) || old.value().equals(row.value()));
    return mayBeMended ? MEND_COST : 2 * GAP_COST + 1;
  }
}
