package muster.client.sheet;

import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.SheetRow;
import muster.proof.log.SheetVersion;
import muster.proof.merge.Keys;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a ledger's earlier versions, from the outbox, or else from a hub. Each has the number
 * of its part as its own.
 */
final class EarlierRows {
  /** The tags that say where a row is. */
  static final int IN_FILE = 0;

  static final int IN_LAST_VERSION = 1;
  static final int IN_OLDER_VERSION = 2;

  private static final Comparator<TableRow> BY_RECORD =
      TableRow.BY_FACT.thenComparingInt(TableRow::tag).thenComparingLong(TableRow::number);

  private final LastVersion last;
  private final SortedRows rows;
  private final Map<Hash, Long> partNumbers = new HashMap<>();
  private final Set<Set<Long>> partsOfVersions = new HashSet<>();
  private final Set<String> versionsSeen = new HashSet<>();

  private EarlierRows(LastVersion last, RowSorts sorts) {
    this.last = last;
    rows = sorts.by(BY_RECORD);
  }

  static EarlierRows read(
      LastVersion last, OwnRecords own, @Nullable SavedRecords hub, RowSorts sorts)
      throws IOException {
    EarlierRows earlier = new EarlierRows(last, sorts);
    own.visitKept((record, _) -> earlier.offer(record));
    if (hub != null
        && (last.shared()
            || !earlier.hasLastWhole()
            || !earlier.versionsSeen.containsAll(last.rowsByVersion().keySet()))) {
      hub.visitHistory(Keys.all(last.kind()), report -> earlier.offer(report.toRecord()));
    }
    return earlier;
  }

  LastVersion last() {
    return last;
  }

  boolean hasLastWhole() {
    long[] found = {0};
    forEach(row -> found[0] += row.tag() == IN_LAST_VERSION ? 1 : 0);
    return found[0] == last.about().rows();
  }

  /**
   * Whether the ledger has dropped rows that cannot be read, so that any new row may be one of
   * them.
   */
  boolean lacksDroppedRows() {
    return last.rowsByVersion().entrySet().stream()
        .anyMatch(version ->
            version.getValue() > last.about().rows() && !versionsSeen.contains(version.getKey()));
  }

  /** Whether some version had more of these rows than the last has. */
  boolean hadMoreOf(LedgerRowGroup group) {
    return mostOf(group) > group.inLast();
  }

  /** The most of these rows that any one version had. */
  long mostOf(LedgerRowGroup group) {
    if (group.byPart().isEmpty()) {
      return 0;
    }
    return partsOfVersions.stream()
        .mapToLong(parts ->
            group.byPart().entrySet().stream()
                .filter(part -> parts.contains(part.getKey()))
                .mapToLong(Map.Entry::getValue)
                .sum())
        .max()
        .orElse(0);
  }

  /**
   * Gives each row once for each part that has it, though its record may have come several times,
   * or as a copy. A row whose remark was edited has not been dropped, so it has its last cells
   * throughout.
   */
  void forEach(Consumer<TableRow> action) {
    TableRow before = null;
    RowPlace lastPlace = null;
    for (TableRow row : rows) {
      if (before == null || TableRow.BY_FACT.compare(before, row) != 0) {
        lastPlace = row.tag() == IN_LAST_VERSION ? row.place() : null;
      }
      if (!SavingMarks.isMark(row) && (before == null || BY_RECORD.compare(before, row) != 0)) {
        action.accept(lastPlace == null ? row : row.placed(lastPlace));
      }
      before = row;
    }
  }

  /** Gives the last version's {@link SavingMarks}. */
  void forEachMark(Consumer<TableRow> action) {
    for (TableRow row : rows) {
      if (SavingMarks.isMark(row) && row.tag() == IN_LAST_VERSION) {
        action.accept(row);
      }
    }
  }

  private void offer(FieldRecord record) {
    if (!record.kind().equals(last.kind())) {
      return;
    }
    SheetRow row = record.details().row();
    SheetVersion version = record.details().sheet();
    if (row != null && row.sheet().equals(last.sheet())) {
      int tag = last.parts().contains(row.part()) ? IN_LAST_VERSION : IN_OLDER_VERSION;
      rows.add(TableRow.of(record, record.timeMillis(), tag).numbered(numberOf(row.part())));
    } else if (version != null) {
      versionsSeen.add(version.version().hex());
      if (record.key().equals(last.sheet())
          && Description.of(record).seed().equals(last.about().seed())) {
        partsOfVersions.add(
            version.parts().stream().map(this::numberOf).collect(Collectors.toUnmodifiableSet()));
      }
    }
  }

  private Long numberOf(Hash part) {
    return partNumbers.computeIfAbsent(part, _ -> (long) partNumbers.size());
  }
}
