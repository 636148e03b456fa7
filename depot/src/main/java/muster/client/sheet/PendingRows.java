package muster.client.sheet;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import muster.client.count.CountBasis;
import muster.client.sheet.ImportPlan.Write;
import muster.client.sheet.ImportRequest.Treatment;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a file that are to be appended, in the order in which to append them. To find them is
 * also to find what the import would change.
 */
final class PendingRows implements Iterable<TableRow>, Closeable {
  private static final String GIVE_HUB = "Give --hub, so that the unit reads what it lacks there.";

  private final ImportRequest request;
  private final CheckedRows rows;
  private final ImportingUnit unit;
  private final OwnRecords own;
  private final @Nullable SavedRecords hub;
  private final RowSorts sorts;
  private final SortedRows sorted;
  private final List<FieldRecord> endings = new ArrayList<>();
  private List<Hash> keptParts = List.of();
  private Description written = Description.UNDO;
  private long skipped;

  PendingRows(
      ImportRequest request,
      CheckedRows rows,
      ImportingUnit unit,
      OwnRecords own,
      @Nullable SavedRecords hub) {
    this.request = request;
    this.rows = rows;
    this.unit = unit;
    this.own = own;
    this.hub = hub;
    sorts = new RowSorts(own.unit().path());
    // A unit's last record of a key is its word, so the latest must come last.
    Comparator<TableRow> byTime =
        Comparator.comparingLong(
            row -> request.op == Op.SET && request.time != null ? row.timeMillis() : 0);
    sorted = sorts.by(byTime.thenComparingLong(TableRow::number));
  }

  /** Takes all the rows but those that the sheet has already, and older ones that are skipped. */
  void select(Write plan, KnownImports known, ImportNotes notes, ChangeList changes)
      throws IOException {
    Description about = rows.description();
    EarlierVersions versions = EarlierVersions.of(request.kind, about, plan, known, hub);
    UndatedAdds adds =
        about.addsWithoutTimes() ? new UndatedAdds(request.kind, versions, known, own, hub) : null;
    EarlierRows earlier =
        EarlierRows.read(
            request, versions, adds == null ? List.of() : adds.ended(), own, hub, sorts);
    SheetComparison with = new SheetComparison(request, rows, earlier, changes, sorts);
    long unseenMillis = listUnseen(with, notes, adds);

    List<KnownImport> heads = known.headsOf(request.kind, plan.sheet());
    String seed = known.seedFor(request.kind, plan.sheet(), plan.replaced());
    KnownImport reused =
        heads.stream().filter(head -> KeptParts.mayServe(head, about)).findAny().orElse(null);
    KeptParts kept = new KeptParts(sorts, reused);
    boolean areReports = request.op == Op.SET || request.op == Op.COUNT;
    OlderRows older = new OlderRows(with, sorted::add);
    List<KnownImport> others =
        known.standing().stream()
            .filter(other -> other.kind().equals(request.kind))
            .filter(other -> !other.equals(plan.replaced()) && !heads.contains(other))
            .toList();
    if (areReports && request.older != Treatment.KEEP) {
      older.readReports(own, hub, others);
    }
    Balances balances = new Balances(with);
    Consumer<TableRow> toWrite = areReports ? older::add : sorted::add;
    Consumer<TableRow> named = reused == null ? toWrite : kept::addNewRow;
    Consumer<TableRow> compared = named.andThen(balances::add);
    Absences absent = null;
    if (adds != null) {
      absent = adds.forEach(with, seed, reused != null, unseenMillis, compared);
    } else if (areReports) {
      new ReportRows(with, OwnRecords.holdersOf(own.unit())).forEach(compared);
    } else {
      compareByName(with, seed, compared);
    }
    if (reused != null) {
      kept.compare(reused, own, request.seen);
      kept.forEachMissing(toWrite);
    }
    older.finish();
    KnownImport last = versions.last();
    if (request.op == Op.ADD && !changes.isEmpty() && (last == null || earlier.hasWhole(last))) {
      with.listSums();
    }
    // After the sums, since this sheet's 0 would say that a balance is not on record yet.
    balances.list(own, plan.replaced() == null ? hub : null, others);

    CountBasis basis = request.basis;
    if (basis != null) {
      sorted.forEach(
          row -> endings.addAll(basis.endingSetAmounts(own.unit(), request.kind, row.key())));
    }
    skipped = older.skipped();
    keptParts = kept.parts();
    written = about.writtenAs(kept.rows() + count(), seed, older.skippedRows(), absent);
  }

  @Override
  public Iterator<TableRow> iterator() {
    return sorted.iterator();
  }

  /** The records that supersede what counts among these rows replace. */
  List<FieldRecord> endings() {
    return endings;
  }

  long count() {
    return sorted.size();
  }

  /** How many were left out as older than a report. */
  long skipped() {
    return skipped;
  }

  List<Hash> keptParts() {
    return keptParts;
  }

  /** Of the version that has these rows and the kept ones. */
  Description description() {
    return written;
  }

  @Override
  public void close() throws IOException {
    sorts.close();
  }

  private void compareByName(SheetComparison with, String seed, Consumer<TableRow> action)
      throws IOException {
    NamesBeforeProtection plain =
        rows.hidesNames() ? new NamesBeforeProtection(with.earlier(), unit, own, hub) : null;
    if (with.earlier().isEmpty()) {
      rows.forEachNamed(seed, plain, action);
      return;
    }
    SortedRows file = sorts.by(TableRow.BY_FACT);
    rows.forEachNamed(seed, plain, file::add);
    new NamedRows(with, null, action).compare(file);
  }

  /**
   * Lists what the unit would have to see to compare the file, and does not. Returns the time that
   * a new row may then have had before, or {@code Long.MAX_VALUE}.
   */
  private long listUnseen(SheetComparison with, ImportNotes notes, @Nullable UndatedAdds adds)
      throws IOException {
    EarlierVersions versions = with.earlier().versions();
    KnownImport last = versions.last();
    ChangeList changes = with.changes();
    boolean asSaved = rows.description().reportsAsSaved();
    boolean restored = notes.mayLackImports();
    String cause = restored ? "was restored or copied" : "has a new key";
    if (adds != null && last == null && !request.separate && (restored || adds.lacksHolders())) {
      throw new ImportRefusedException(
          "This unit %s, and cannot tell whether these rows were imported and counted before."
              .formatted(cause),
          GIVE_HUB + " If all the rows are new, give --separate.");
    }
    long unseenMillis = Long.MAX_VALUE;
    if (restored ? request.sheet != null : asSaved && notes.mayLackInheritedImports()) {
      changes.add(
          "This unit %s, so it may not know the latest version of this list.".formatted(cause),
          GIVE_HUB);
      unseenMillis = last == null ? unseenMillis : last.about().lastMillis();
    }
    for (KnownImport one :
        Stream.concat(Stream.ofNullable(last), versions.rivals().stream()).toList()) {
      if (!with.earlier().hasWhole(one)
          && !(one.equals(last) && !versions.undone() && with.startsWithLast())) {
        unseenMillis = versions.oldestMillis();
        if (with.asks() || (asSaved && request.older != Treatment.KEEP)) {
          changes.add(
              "It replaces import %s by %s, whose %,d rows this unit cannot compare with it."
                  .formatted(one.id(), changes.nameOf(one.writer()), one.about().rows()),
              hub == null ? GIVE_HUB : ChangeList.IF_STALE);
        }
      }
    }
    if (asSaved
        && last != null
        && hub == null
        && request.older != Treatment.KEEP
        && !own.keepsAllFrom(last.end())) {
      changes.add(
          "This unit's outbox lacks some of its records, so a row may hide a later report.",
          GIVE_HUB);
    }
    return unseenMillis;
  }
}
