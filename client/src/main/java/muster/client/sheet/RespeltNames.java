package muster.client.sheet;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import muster.proof.merge.Spelling;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a named row that is probably an earlier import's, with its key mended or its name spelt
 * otherwise. A name counts once only for one key and one spelling, so both would count.
 */
final class RespeltNames {
  private static final int NEW_ROW = -1;

  /** A mark's value stands for the row's value and the fold of its name. */
  private static final Comparator<TableRow> ORDER =
      Comparator.comparing(TableRow::value)
          .thenComparing(TableRow::key)
          .thenComparing(TableRow::name);

  private final CheckedRows rows;
  private final List<KnownImport> rivals;

  /**
   * Among the marks with one value: a row that only the file has, and one that only a rival has.
   */
  private @Nullable TableRow added;

  private @Nullable TableRow gone;

  /** The rivals are standing imports whose rows were named by a column. */
  RespeltNames(CheckedRows rows, List<KnownImport> rivals) {
    this.rows = rows;
    this.rivals = rivals;
  }

  /** Compares the file with the rivals' rows that the outbox still has. */
  void requireNone(OwnRecords own) throws IOException {
    if (rivals.isEmpty()) {
      return;
    }
    try (SortedRows marks = new SortedRows(own.unit().path(), ORDER)) {
      rows.forEach(row -> marks.add(markOf(row, NEW_ROW)));
      RowOwners owners = new RowOwners(rivals);
      own.visitKept((record, _) -> {
        int rival = owners.indexOf(record);
        if (rival >= 0) {
          marks.add(markOf(TableRow.of(record, 0, rival), rival));
        }
      });
      compare(marks);
    }
  }

  private void compare(SortedRows marks) {
    TableRow last = null;
    boolean inBoth = false;
    for (TableRow mark : marks) {
      if (last != null && ORDER.compare(last, mark) == 0) {
        inBoth |= (last.tag() == NEW_ROW) != (mark.tag() == NEW_ROW);
      } else {
        if (last != null && !inBoth) {
          take(last);
        }
        inBoth = false;
      }
      last = mark;
    }
    if (last != null && !inBoth) {
      take(last);
    }
  }

  private void take(TableRow unmatched) {
    if (unmatched.tag() == NEW_ROW) {
      added = unmatched;
    } else {
      gone = unmatched;
    }
    if (added != null && gone != null && added.value().equals(gone.value())) {
      KnownImport rival = rivals.get(gone.tag());
      throw new ImportRefusedException(
          "%s: %s, \"%s\" named \"%s\", may be \"%s\" named \"%s\" of import %s, which has the same value. Both would count."
              .formatted(
                  rows.path(),
                  rows.at(added),
                  added.key(),
                  added.name(),
                  gone.key(),
                  gone.name(),
                  rival.text()),
          "If the file is a newer version, give --replaces %s. If the row is new, give --separate."
              .formatted(rival.id()));
    }
  }

  private static TableRow markOf(TableRow row, int source) {
    String name = Spelling.foldName(row.name());
    return new TableRow(
        row.key(), row.value() + "\n" + name, 0, row.name(), row.number(), 0, source);
  }
}
