package muster.client.sheet;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells which of a long ledger's equal rows were mended or removed, by the unchanged rows around
 * them. It gives up unless every edit lies between long runs of those, and could lie nowhere else.
 */
final class LedgerEdits {
  /** So many rows in their old order are no chance. */
  private static final int RUN = 16;

  private static final int MIN_UNLIKE_ROWS = 3;
  private static final int MAX_EDIT_ROWS = 1000;

  private final Ahead olds;
  private final Ahead news;
  private final GoneRows gone = new GoneRows();

  /** The last unchanged rows since the last edit. */
  private final List<TableRow> above = new ArrayList<>();

  /** Both come in the order of their lines, with the tags of {@link LedgerChange}. */
  LedgerEdits(SortedRows olds, SortedRows news) {
    this.olds = new Ahead(olds.iterator());
    this.news = new Ahead(news.iterator());
  }

  /**
   * Gives each row of the file, after the old row that it is, or null. Returns the rows that went,
   * or null if it has given up.
   */
  @Nullable GoneRows pair(BiConsumer<@Nullable TableRow, TableRow> action) {
    while (olds.at(0) != null || news.at(0) != null) {
      if (areEqual(olds.at(0), news.at(0))) {
        above.addAll(olds.take(1));
        action.accept(above.getLast(), news.take(1).getFirst());
        if (above.size() > RUN) {
          above.removeFirst();
        }
      } else if (olds.at(0) == null) {
        action.accept(null, news.take(1).getFirst());
      } else if (!passEdit(action)) {
        return null;
      }
    }
    return gone;
  }

  /** Passes the fewest rows after which both go on alike. */
  private boolean passEdit(BiConsumer<@Nullable TableRow, TableRow> action) {
    for (int size = 1; above.size() == RUN && size <= MAX_EDIT_ROWS; size++) {
      for (int went = 0; went <= size; went++) {
        if (goOnAlike(went, size - went)) {
          List<TableRow> came = news.take(size - went);
          came.forEach(row -> action.accept(null, row));
          return note(olds.take(went), came);
        }
      }
    }
    return false;
  }

  private boolean goOnAlike(int went, int came) {
    return IntStream.range(0, RUN).allMatch(i -> areEqual(olds.at(went + i), news.at(came + i)));
  }

  private boolean note(List<TableRow> went, List<TableRow> came) {
    boolean mended =
        went.size() == 1
            && came.size() == 1
            && LedgerChange.BY_CELLS_AND_KEY.compare(went.getFirst(), came.getFirst()) == 0;
    for (TableRow row : went) {
      if (!mended && !row.has(LedgerChange.FEWER_COPIES)) {
        return false;
      }
      gone.add(row, mended || row.has(LedgerChange.KEY_REMAINS));
    }
    return hasOnePlace(went) && hasOnePlace(came) && isOfOneTime(went);
  }

  /** In rows that repeat themselves, an edit gives the same file wherever it is made. */
  private boolean hasOnePlace(List<TableRow> edit) {
    List<TableRow> both = new ArrayList<>(above);
    both.addAll(edit);
    Set<TableRow> unlike = new TreeSet<>(LedgerChange.BY_CONTENT);
    unlike.addAll(above);
    return unlike.size() >= MIN_UNLIKE_ROWS
        && IntStream.rangeClosed(1, edit.size())
            .noneMatch(shift ->
                IntStream.range(0, RUN).allMatch(i -> areEqual(both.get(i), both.get(i + shift))));
  }

  /** An equal row nearby may be the one that went, which matters if it has another time. */
  private boolean isOfOneTime(List<TableRow> went) {
    List<TableRow> near = new ArrayList<>(above);
    IntStream.range(0, RUN).forEach(i -> Stream.ofNullable(olds.at(i)).forEach(near::add));
    return went.stream()
        .noneMatch(row ->
            near.stream()
                .anyMatch(other -> areEqual(row, other) && row.timeMillis() != other.timeMillis()));
  }

  /** Null is past the end. */
  private static boolean areEqual(@Nullable TableRow one, @Nullable TableRow other) {
    return (one == null || other == null)
        ? one == null && other == null
        : LedgerChange.BY_CONTENT.compare(one, other) == 0;
  }

  /** The rows that have not been passed yet. */
  private static final class Ahead {
    private final Iterator<TableRow> unread;
    private final List<TableRow> read = new ArrayList<>();

    Ahead(Iterator<TableRow> unread) {
      this.unread = unread;
    }

    @Nullable TableRow at(int index) {
      while (read.size() <= index && unread.hasNext()) {
        read.add(unread.next());
      }
      return index < read.size() ? read.get(index) : null;
    }

    /** They must have been looked at. */
    List<TableRow> take(int count) {
      List<TableRow> taken = List.copyOf(read.subList(0, count));
      read.subList(0, count).clear();
      return taken;
    }
  }
}
