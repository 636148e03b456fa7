package muster.client.sheet;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import muster.client.count.CountBasis;
import muster.client.sheet.ImportPlan.Write;
import muster.client.sheet.ImportRequest.Treatment;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/** The rows of a file that are to be appended, in the order in which to append them. */
final class PendingRows implements Closeable {
  private final SortedRows sorted;
  private final boolean mayLackVersions;
  private final List<FieldRecord> endings = new ArrayList<>();
  private List<Hash> keptParts = List.of();
  private List<SkippedRow> skippedRows = List.of();
  private String seed = "";
  private long keptRows;
  private long skipped;
  private long count;

  /** Makes the record of the row that has this place among them. */
  interface Maker {
    FieldRecord make(TableRow row, long index);
  }

  /** With {@code mayLackVersions}, a file that is new to the unit may have been imported before. */
  PendingRows(Path scratch, @Nullable Op op, boolean mayLackVersions) {
    this.mayLackVersions = mayLackVersions;
    // A unit's last record of a key is its word, so the latest must come last.
    Comparator<TableRow> byTime =
        Comparator.comparingLong(row -> op == Op.SET ? row.timeMillis() : 0);
    sorted = new SortedRows(scratch, byTime.thenComparingLong(TableRow::number));
  }

  /** Takes all the rows but those that the sheet has already, and older ones that are skipped. */
  void select(
      ImportRequest request,
      Write plan,
      CheckedRows rows,
      KnownImports known,
      ImportingUnit unit,
      OwnRecords own,
      @Nullable SavedRecords hub)
      throws IOException {
    KnownImport replaced = plan.replaced();
    List<KnownImport> heads = known.headsOf(request.kind, plan.sheet());
    seed = known.seedFor(request.kind, plan.sheet(), replaced);
    KnownImport last =
        heads.stream()
            .filter(head -> KeptParts.mayServe(head, rows.description()))
            .findAny()
            .orElse(null);

    Path scratch = own.unit().path();

    try (KeptParts kept = new KeptParts(scratch, last);
        UnchangedRows unchanged = new UnchangedRows(scratch, rows);
        OlderRows filter = new OlderRows(scratch, rows, unchanged, request.older, this::add)) {
      unchanged.read(request, plan, known, mayLackVersions, own, hub);
      if ((request.op == Op.SET || request.op == Op.COUNT) && request.older != Treatment.KEEP) {
        filter.readReports(
            unchanged.mayLackReports() ? new OwnRecords(own.unit(), own.end(), hub) : own,
            request,
            known.standing().stream()
                .filter(other -> !other.equals(replaced) && !heads.contains(other))
                .toList());
      }
      Consumer<TableRow> named = last == null ? filter::add : kept::addNewRow;
      if (rows.description().addsWithoutTimes()) {
        try (RowSorts sorts = new RowSorts(scratch)) {
          LastVersion before = LastVersion.of(request.kind, plan, known, own, hub);
          EarlierRows earlier = before == null ? null : EarlierRows.read(before, own, hub, sorts);
          UndoneRows undone = new UndoneRows(rows, earlier);
          if (!request.separate) {
            undone.read(request, known, own, hub);
          }
          dateAdds(rows, earlier, undone, sorts, last != null, named);
        }
      } else if (request.op == Op.COUNT) {
        rows.forEach(row -> named.accept(rows.countedAt(row, unchanged.of(row).sinceMillis())));
      } else {
        List<KnownImport> versions = new ArrayList<>(known.versionsOf(request.kind, plan.sheet()));
        if (replaced != null && !replaced.old()) {
          versions.addAll(known.versionsOf(request.kind, replaced.sheet()));
        }
        versions.sort(Comparator.comparingLong(KnownImport::timeMillis));
        rows.forEachNamed(
            seed,
            rows.hidesNames() ? new NamesBeforeProtection(versions, unit, own, hub) : null,
            named);
      }
      if (last != null) {
        kept.compare(last, own, request.seen);
        kept.forEachMissing(filter::add);
      }
      skipped = filter.finish();
      skippedRows = filter.skippedRows();
      CountBasis basis = request.basis;
      if (basis != null) {
        forEachKey(key -> endings.addAll(basis.endingSetAmounts(own.unit(), request.kind, key)));
      }
      keptParts = kept.parts();
      keptRows = kept.rows();
    }
  }

  /** Their records, between some others. */
  Iterator<FieldRecord> records(
      Iterator<FieldRecord> first, Maker maker, Iterator<FieldRecord> last) {
    Iterator<TableRow> rows = sorted.iterator();
    return new Iterator<>() {
      private long index;

      @Override
      public boolean hasNext() {
        return first.hasNext() || rows.hasNext() || last.hasNext();
      }

      @Override
      public FieldRecord next() {
        return first.hasNext()
            ? first.next()
            : rows.hasNext() ? maker.make(rows.next(), index++) : last.next();
      }
    };
  }

  void forEachKey(Consumer<String> action) {
    sorted.forEach(row -> action.accept(row.key()));
  }

  /** The records that supersede what counts among these rows replace. */
  List<FieldRecord> endings() {
    return endings;
  }

  long count() {
    return count;
  }

  /** How many were left out as older than a report. */
  long skipped() {
    return skipped;
  }

  List<Hash> keptParts() {
    return keptParts;
  }

  /** Of the version that has these rows and the kept ones. */
  Description describe(CheckedRows rows) {
    return rows.description().writtenAs(keptRows + count, seed, skippedRows);
  }

  @Override
  public void close() throws IOException {
    sorted.close();
  }

  private void dateAdds(
      CheckedRows rows,
      @Nullable EarlierRows earlier,
      UndoneRows undone,
      RowSorts sorts,
      boolean keepsPlaces,
      Consumer<TableRow> action)
      throws IOException {
    boolean byName = rows.description().byName();
    LedgerRows ledger = new LedgerRows(rows, seed, sorts);
    SavingMarks marks = new SavingMarks(sorts);
    Consumer<TableRow> dated =
        row ->
            action.accept(
                row.timeMillis() == 0 ? marks.backdate(row, undone.oldestMillisFor(row)) : row);
    if (earlier != null) {
      if (byName) {
        NamedRowTimes.forEach(rows, earlier, sorts, marks, dated);
      } else {
        ledger.forEach(earlier, marks, keepsPlaces, dated);
      }
      marks.forEach(rows, earlier, action);
      return;
    }
    if (byName) {
      rows.forEach(dated);
    } else {
      ledger.nameByRowsAbove(dated);
    }
    if (undone.areAny()) {
      marks.forEach(rows, action);
    }
  }

  private void add(TableRow row) {
    sorted.add(row);
    count++;
  }
}
