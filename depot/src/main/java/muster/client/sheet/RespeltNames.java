package muster.client.sheet;

import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import muster.client.sheet.ImportPlan.Write;
import muster.proof.log.Op;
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

  private RespeltNames() {}

  /** Compares the file with the other named lists, unless both were given sheet names. */
  static void requireNone(ImportJob job, CheckedRows rows, Write plan) throws IOException {
    List<KnownImport> rivals =
        job.standing()
            .filter(one -> one.about().op() == Op.ADD && one.about().byName())
            .filter(one -> !one.equals(plan.replaced()))
            .filter(one ->
                job.request.sheet == null || (!one.hasGivenName() && plan.replaced() == null))
            .toList();
    if (rivals.isEmpty()) {
      return;
    }
    SortedRows fingerprints = job.sorts.by(ORDER);
    rows.forEach(row -> fingerprints.add(fingerprintOf(row.tagged(NEW_ROW))));
    job.own.visitRowsOf(rivals, row -> fingerprints.add(fingerprintOf(row)));
    // Among those of each value, it looks for one that only the file has, and one that it lacks.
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
            "%s: %s, %s, may be %s of import %s, which has the same value. Both would count."
                .formatted(
                    rows.file.path(), rows.at(added), textOf(added), textOf(gone), rival.text()),
            "If the file is a newer version, give --replaces %s. If the row is new, give --separate."
                .formatted(rival.id()));
      }
    }
  }

  private static String textOf(TableRow row) {
    return "\"%s\" named \"%s\"".formatted(row.key(), row.name());
  }

  private static TableRow fingerprintOf(TableRow row) {
    String stem = SerialNumbers.stemOf(row.name());
    return row.valued(row.value() + "\n" + (stem.isEmpty() ? Spelling.foldName(row.name()) : stem));
  }
}
