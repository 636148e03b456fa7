package muster.client.sheet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.proof.merge.Report;
import org.jspecify.annotations.Nullable;

/**
 * The rows of all imports that were taken back or cut off, and of which a file of adds may be the
 * mended form. A row that may be one of them gets its time, but never its made name. A count since
 * is then in doubt, unless a name from a column shows that it has taken the row in.
 */
final class UndoneRows {
  private static final Comparator<TableRow> BY_NAME = Comparator.comparing(TableRow::name);
  private static final Comparator<TableRow> BY_KEY_AND_AMOUNT =
      Comparator.comparing(TableRow::key).thenComparing(TableRow::value);

  private final CheckedRows file;
  private final @Nullable EarlierRows before;
  private final GoneRows gone = new GoneRows();
  private long unreadMillis = Long.MAX_VALUE;
  private boolean any;

  /**
   * @param before the file's last version, unless this is its first
   */
  UndoneRows(CheckedRows file, @Nullable EarlierRows before) {
    this.file = file;
    this.before = before;
  }

  void read(ImportRequest request, KnownImports known, OwnRecords own, @Nullable SavedRecords hub)
      throws IOException {
    Description about = file.description();
    Set<String> sheets = new HashSet<>();
    List<KnownImport> cutOff = hub == null || before != null ? List.of() : cutOff(known, own, hub);
    for (KnownImport one :
        Stream.concat(cutOff.stream(), known.all().stream()).toList().reversed()) {
      Description its = one.about();
      if (one.old()
          || !one.kind().equals(request.kind)
          || !its.addsWithoutTimes()
          || (before != null && one.sheet().equals(before.last().sheet()))) {
        continue;
      }
      boolean samePath = its.path().equals(about.path());
      boolean sampled = !Collections.disjoint(its.someRows(), about.someRows());
      // An import of a protected kind has no sample, but its keys and amounts can be read.
      boolean unsampled = its.someRows().isEmpty() || about.someRows().isEmpty();
      KnownImport end = samePath || sampled || unsampled ? endOf(one, known, cutOff) : null;
      if (end != null && sheets.add(one.sheet())) {
        boolean isNext = !isFollowed(one, end, known);
        // Two names say that two sheets differ, unless one takes the other's place with its rows.
        boolean bothNamed = one.hasGivenName() && request.sheet != null;
        if (before == null
            ? bothNamed && !isNext
            : !(sampled || (samePath && !bothNamed)) || !beganAfter(before.last(), end, known)) {
          continue;
        }
        boolean alike = sampled || (samePath && isNext && !bothNamed);
        try (RowSorts sorts = new RowSorts(own.unit().path())) {
          LastVersion version = LastVersion.of(one, List.of(one), own);
          EarlierRows undone = EarlierRows.read(version, own, hub, sorts);
          if (before == null) {
            take(undone, alike, sorts);
          } else {
            takeUnreturned(undone, before, sorts);
          }
        }
      }
    }
  }

  boolean areAny() {
    return any;
  }

  /** The oldest time of the rows that this may have been, or {@code Long.MAX_VALUE}. */
  long oldestMillisFor(TableRow row) {
    return Math.min(unreadMillis, gone.oldestMillisFor(row));
  }

  /** Whether its path has since had a file that stands, and so says no more about later ones. */
  private static boolean isFollowed(KnownImport undone, KnownImport undo, KnownImports known) {
    return known.standing().stream()
        .anyMatch(next ->
            next.kind().equals(undone.kind())
                && next.about().path().equals(undone.about().path())
                && next.timeMillis() >= undo.timeMillis());
  }

  private static boolean beganAfter(LastVersion sheet, KnownImport undo, KnownImports known) {
    return known.versionsOf(sheet.kind(), sheet.sheet()).stream()
        .allMatch(version -> version.timeMillis() >= undo.timeMillis());
  }

  /** The undo that took an import back, or itself if it was cut off, or else null. */
  private static @Nullable KnownImport endOf(
      KnownImport one, KnownImports known, List<KnownImport> cutOff) {
    if (cutOff.contains(one)) {
      return one;
    }
    KnownImport latest = known.latestOf(one);
    return latest != null && latest.undoes() ? latest : null;
  }

  /**
   * The imports of earlier holders of the unit's name that no longer count, and were not carried.
   */
  private static List<KnownImport> cutOff(KnownImports known, OwnRecords own, SavedRecords hub)
      throws IOException {
    List<KnownImport> found = new ArrayList<>();
    for (long holder : own.unit().roster().predecessors(own.end().unit())) {
      hub.visitLog(
          holder,
          report -> {
            if (report.status() == Report.Status.EXCLUDED && report.details().sheet() != null) {
              found.add(KnownImport.of(report.toRecord(), report.id(), 0));
            }
          });
    }
    Set<String> carried =
        known.all().stream().map(KnownImport::identity).collect(Collectors.toSet());
    found.removeIf(one -> carried.contains(one.identity()));
    return found;
  }

  private void take(EarlierRows undone, boolean alike, RowSorts sorts) throws IOException {
    boolean byName = undone.last().about().byName() && file.description().byName();
    Comparator<TableRow> sameRow = byName ? BY_NAME : BY_KEY_AND_AMOUNT;
    if (!alike && !sharesRow(both(undone, sorts, sameRow), sameRow)) {
      return;
    }
    any = true;
    if (!undone.hasLastWhole()) {
      unreadMillis = Math.min(unreadMillis, undone.last().oldestMillis());
    }
    // As between versions, a row whose key the file lacks may have had its amount mended too.
    Comparator<TableRow> order = byName ? BY_NAME : Comparator.comparing(TableRow::key);
    SortedRows rows = both(undone, sorts, order);
    var groups = new LedgerRowGroup.Reader(rows, order);
    for (TableRow row : rows) {
      LedgerRowGroup group = groups.of(row);
      if (row.tag() != EarlierRows.IN_FILE) {
        gone.add(row, group.inFile() >= group.inLast());
      }
    }
  }

  /**
   * Notes the rows that the last version has neither under their key nor, in a row that the undone
   * import lacks, with their amount. So each can put only one version in doubt.
   */
  private void takeUnreturned(EarlierRows undone, EarlierRows last, RowSorts sorts)
      throws IOException {
    if (undone.last().about().byName() && file.description().byName()) {
      undone.forEach(gone::addByName);
      return;
    }
    Comparator<TableRow> byKey = Comparator.comparing(TableRow::key);
    Comparator<TableRow> byAmount = Comparator.comparing(TableRow::value);
    SortedRows rows = sorts.by(byKey);
    undone.forEach(rows::add);
    last.forEach(row -> {
      if (row.tag() == EarlierRows.IN_LAST_VERSION) {
        rows.add(row.tagged(EarlierRows.IN_FILE));
      }
    });
    SortedRows unmatched = sorts.by(byAmount);
    var keys = new LedgerRowGroup.Reader(rows, byKey);
    for (TableRow row : rows) {
      LedgerRowGroup group = keys.of(row);
      if (row.tag() == EarlierRows.IN_FILE
          ? group.inFile() > group.inLast()
          : group.inLast() > group.inFile()) {
        unmatched.add(row);
      }
    }
    var amounts = new LedgerRowGroup.Reader(unmatched, byAmount);
    for (TableRow row : unmatched) {
      LedgerRowGroup group = amounts.of(row);
      if (row.tag() == EarlierRows.IN_LAST_VERSION && group.inLast() > group.inFile()) {
        gone.add(row, true);
      }
    }
  }

  private SortedRows both(EarlierRows undone, RowSorts sorts, Comparator<TableRow> order)
      throws IOException {
    SortedRows rows = sorts.by(order);
    undone.forEach(rows::add);
    file.forEach(row -> rows.add(row.tagged(EarlierRows.IN_FILE)));
    return rows;
  }

  private static boolean sharesRow(SortedRows rows, Comparator<TableRow> sameRow) {
    var groups = new LedgerRowGroup.Reader(rows, sameRow);
    for (TableRow row : rows) {
      LedgerRowGroup group = groups.of(row);
      if (group.inFile() > 0 && group.inLast() > 0) {
        return true;
      }
    }
    return false;
  }
}
