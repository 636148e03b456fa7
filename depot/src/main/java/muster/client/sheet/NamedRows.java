package muster.client.sheet;

import static muster.client.sheet.EarlierRows.IN_LAST;
import static muster.client.sheet.EarlierRows.IN_OLDER;
import static muster.client.sheet.EarlierRows.IN_RIVAL;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import muster.proof.log.Op;
import muster.proof.merge.SerialNumbers;
import org.jspecify.annotations.Nullable;

/**
 * Compares the rows that their names tell apart: log entries, and adds with a name or a time from a
 * column. A new one, and a new value for a name, need no word.
 */
final class NamedRows {
  private static final int MAX_LOST_NAMES = 20_000;
  private static final Comparator<TableRow> BY_CONTENT =
      Comparator.comparing(TableRow::key)
          .thenComparingLong(TableRow::timeMillis)
          .thenComparing(TableRow::value);

  private final SheetComparison with;
  private final ChangeList changes;
  private final @Nullable AbsentRows absent;
  private final Consumer<TableRow> action;

  /** Adds of one key, time and amount whose other cells are not those of their namesakes. */
  private final SortedRows relabelled;

  /** Some names that the file has lost, by their rows' keys and amounts. */
  private final Map<List<String>, Deque<List<String>>> lostNames = new HashMap<>();

  /** Only adds with no times have {@code absent} rows, from which they take them. */
  NamedRows(SheetComparison with, @Nullable AbsentRows absent, Consumer<TableRow> action) {
    this.with = with;
    this.changes = with.changes();
    this.absent = absent;
    this.action = action;
    relabelled =
        with.sorts()
            .by(BY_CONTENT.thenComparingInt(TableRow::otherCells).thenComparingInt(TableRow::tag));
  }

  /** Passes on each of the file's rows, which come in the order of their keys and names. */
  void compare(SortedRows file) {
    KnownImport last = with.last();
    long lastLine =
        last != null && absent != null && !with.earlier().hasWhole(last) && with.startsWithLast()
            ? with.sorts().sorted(file, TableRow.BY_LINE).lineAt(last.about().rows() - 1)
            : 0;
    if (with.rows().cites() && with.request().op == Op.ADD && !with.request().separate) {
      with.forEachFact(
          file, (row, earlier) -> noteLostName(row == null ? first(earlier, IN_LAST) : null));
    }
    with.forEachFact(
        file,
        (row, earlier) -> {
          if (row == null) {
            drop(earlier);
          } else if (last != null && row.number() <= lastLine) {
            action.accept(row.dated(last.about().lastMillis()));
          } else {
            take(withEarlierNames(row, earlier), earlier);
          }
        });
    listRelabelled();
    if (absent != null) {
      absent.date(action);
    }
  }

  private void noteLostName(@Nullable TableRow gone) {
    if (gone != null
        && gone.has(EarlierRows.BY_NAME)
        && SerialNumbers.isPlain(gone.name())
        && lostNames.size() < MAX_LOST_NAMES) {
      List<String> load = List.of(gone.key(), gone.value());
      List<String> names = new ArrayList<>(List.of(gone.name()));
      names.addAll(gone.cited());
      lostNames.computeIfAbsent(load, _ -> new ArrayDeque<>()).add(names);
    }
  }

  /** A new name with the key and amount of a lost one may be that load still. */
  private TableRow withEarlierNames(TableRow row, List<TableRow> earlier) {
    TableRow last = first(earlier, IN_LAST);
    Deque<List<String>> lost = lostNames.get(List.of(row.key(), row.value()));
    List<String> names =
        last != null ? last.cited() : lost == null || lost.isEmpty() ? List.of() : lost.remove();
    if (with.request().nameBy.isEmpty() || names.isEmpty() || !with.rows().cites()) {
      return row;
    }
    Stream<String> cited = Stream.concat(row.cited().stream(), names.stream()).distinct();
    return row.placed(RowPlace.citing(cited.filter(name -> !name.equals(row.name())).toList()));
  }

  private void drop(List<TableRow> earlier) {
    TableRow gone = first(earlier, IN_LAST | IN_RIVAL);
    if (gone != null && absent != null) {
      absent.add(gone, AbsentRows.Source.GONE);
    } else if (gone != null && with.listsDropped()) {
      changes.addDropped(changes.textOf(gone));
    }
  }

  private void take(TableRow row, List<TableRow> earlier) {
    TableRow last = first(earlier, IN_LAST);
    if (last != null) {
      with.noteKept(row, last);
    }
    if (row.place() != null
        && (last == null || (last.place() != null && last.otherCells() != row.otherCells()))) {
      relabelled.add(row.tagged(0));
      Stream.ofNullable(last).forEach(relabelled::add);
    }
    if (earlier.isEmpty()) {
      if (absent == null) {
        action.accept(row);
      } else {
        absent.addNew(row);
      }
      return;
    }
    if (with.asks()) {
      listChanges(row, last, earlier);
    }
    if (absent == null) {
      action.accept(row);
    } else {
      absent.addNamed(row);
      action.accept(
          row.dated(earlier.stream().mapToLong(TableRow::timeMillis).min().orElseThrow()));
    }
  }

  private void listChanges(TableRow row, @Nullable TableRow last, List<TableRow> earlier) {
    String at = with.rows().listed(row);
    TableRow rival = first(earlier, IN_RIVAL);
    if (last == null && rival == null) {
      changes.addReturned(at, earlier.getLast(), "an earlier version dropped");
    }
    // A stale copy would pass for a correction.
    boolean wasCorrected =
        earlier.stream()
            .anyMatch(old -> old.has(IN_OLDER | IN_RIVAL) && old.value().equals(row.value()));
    if (last != null && wasCorrected && differs(last, row)) {
      changes.addReplaced(at, last, " with what another version said");
    }
    if (rival != null && differs(rival, row)) {
      changes.addReplaced(at, rival, " with what another version said");
    }
    if (last != null && with.request().time != null && last.timeMillis() != row.timeMillis()) {
      changes.add(
          "%s moves %s to %s."
              .formatted(at, changes.textOf(last), Instant.ofEpochMilli(row.timeMillis())),
          "If all times have moved, check --zone and --date-format.");
    }
  }

  /** Equal rows of one day are named by their order, so one may have taken another's place. */
  private void listRelabelled() {
    TableRow spare = null;
    long spares = 0;
    for (TableRow row : relabelled) {
      boolean isCopy =
          spare != null
              && BY_CONTENT.compare(spare, row) == 0
              && spare.otherCells() == row.otherCells();
      if (!row.has(IN_LAST)) {
        spares = isCopy ? spares + 1 : 1;
        spare = row;
      } else if (!isCopy || spares-- <= 0) {
        changes.addEdited("A row", row);
      }
    }
  }

  private static boolean differs(TableRow old, TableRow row) {
    return !old.value().isEmpty() && !old.value().equals(row.value());
  }

  private static @Nullable TableRow first(List<TableRow> rows, int tags) {
    return rows.stream().filter(row -> row.has(tags)).findFirst().orElse(null);
  }
}
