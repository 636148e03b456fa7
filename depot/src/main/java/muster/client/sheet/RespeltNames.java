package muster.client.sheet;

import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import muster.proof.merge.SerialNumbers;
import muster.proof.merge.Spelling;

/**
 * Refuses a named row that is probably an earlier import's, with its key mended or its name spelt
 * otherwise. A name counts once only for one key and one spelling, so both would count.
 */
final class RespeltNames {
  private static final int NEW_ROW = -1;

  /** A fingerprint's value stands for the row's value and the stem of its name. */
  private static final Comparator<TableRow> ORDER =
      Comparator.comparing(TableRow::value)
          .thenComparing(TableRow::key)
          .thenComparing(TableRow::name);

  private final CheckedRows rows;
  private final List<KnownImport> rivals;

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
    try (SortedRows fingerprints = new SortedRows(own.unit().path(), ORDER)) {
      rows.forEach(row -> fingerprints.add(fingerprintOf(row, NEW_ROW)));
      RowOwners owners = new RowOwners(rivals);
      own.visitKept((record, _) -> {
        int rival = owners.indexOf(record);
        if (rival >= 0) {
          fingerprints.add(fingerprintOf(TableRow.of(record, 0, rival), rival));
        }
      });
      compare(fingerprints);
    }
  }

  /**
   * Looks among the fingerprints of each value for one that only the file has, and one that it
   * lacks.
   */
  private void compare(SortedRows fingerprints) {
    RowCursor unread = new RowCursor(fingerprints);
    TableRow added = null;
    TableRow gone = null;
    for (TableRow next = unread.peek(); next != null; next = unread.peek()) {
      TableRow first = next;
      Set<Boolean> inFile = new HashSet<>();
      unread.takeWhile(
          row -> ORDER.compare(row, first) == 0, row -> inFile.add(row.tag() == NEW_ROW));
      added = inFile.contains(false) ? added : first;
      gone = inFile.contains(true) ? gone : first;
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
  }

  private static TableRow fingerprintOf(TableRow row, int source) {
    String stem = SerialNumbers.stemOf(row.name());
    String name = stem.isEmpty() ? Spelling.foldName(row.name()) : stem;
    return new TableRow(
        row.key(), row.value() + "\n" + name, 0, row.name(), row.number(), 0, source);
  }
}
