package muster.client.sheet;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import muster.client.table.SpoiltCells;

/**
 * Stops a version of a sheet in which a spreadsheet has changed keys, such as 007 to 7. Their stock
 * or their reports would move to keys that nobody reads.
 */
final class SpoiltKeys {
  /** A spreadsheet changes all such cells, so some are enough. */
  private static final int MAX_CELLS = 10_000;

  private SpoiltKeys() {}

  /** Compares the file with the rows of those versions that the outbox has. */
  static void requireNone(CheckedRows rows, List<KnownImport> versions, OwnRecords own)
      throws IOException {
    if (versions.isEmpty()) {
      return;
    }
    RowOwners owners = new RowOwners(versions);
    Set<String> gone = new TreeSet<>();
    own.visitKept((record, _) -> {
      if (gone.size() < MAX_CELLS && owners.indexOf(record) >= 0) {
        cellsOf(record.key())
            .filter(cell -> !SpoiltCells.spoiltFormsOf(cell).isEmpty())
            .forEach(gone::add);
      }
    });
    if (!gone.isEmpty()) {
      rows.forEachKey(key -> cellsOf(key).forEach(gone::remove));
    }
    if (!gone.isEmpty()) {
      requireNoFormOf(gone, rows);
    }
  }

  private static void requireNoFormOf(Set<String> gone, CheckedRows rows) {
    Map<String, String> byForm = new HashMap<>();
    gone.forEach(cell -> SpoiltCells.spoiltFormsOf(cell).forEach(form -> byForm.put(form, cell)));
    rows.forEachKey(key -> {
      for (String cell : cellsOf(key).toList()) {
        String was = byForm.get(SpoiltCells.formOf(cell));
        if (was != null) {
          throw new ImportRefusedException(
              "%s has \"%s\" in a key, and has lost the sheet's \"%s\". A spreadsheet may have changed it."
                  .formatted(rows.path(), cell, was),
              "Open the last version as UTF-8, with that column as text. If the change is meant, give --new-version.");
        }
      }
    });
  }

  /** A key is one cell, or several with slashes between them. */
  private static Stream<String> cellsOf(String key) {
    return Stream.concat(Stream.of(key), Stream.of(key.split("/", -1)))
        .filter(cell -> !cell.isEmpty())
        .distinct();
  }
}
