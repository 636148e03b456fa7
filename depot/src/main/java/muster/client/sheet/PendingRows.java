package muster.client.sheet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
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
final class PendingRows {
  private static final String GIVE_HUB = "Give --hub, so that the unit reads what it lacks there.";

  final SortedRows toWrite;

  /** The records that supersede what counts among these rows replace. */
  final List<FieldRecord> endings = new ArrayList<>();

  final List<Hash> keptParts;

  /** Of the version that has these rows and the kept ones. */
  final Description description;

  /** Takes all the rows but those that the sheet has already, and older ones that are skipped. */
  PendingRows(ImportJob job, CheckedRows rows, Write plan) throws IOException {
    ImportRequest request = job.request;
    // A unit's last record of a key is its word, so the latest must come last.
    Comparator<TableRow> byTime =
        Comparator.comparingLong(
            row -> request.op == Op.SET && request.time != null ? row.timeMillis() : 0);
    toWrite = job.sorts.by(byTime.thenComparingLong(TableRow::number));
    Description about = rows.description();
    EarlierVersions versions = EarlierVersions.of(job, about, plan);
    UndatedAdds adds = about.addsWithoutTimes() ? new UndatedAdds(job, versions) : null;
    EarlierRows earlier = new EarlierRows(job, versions, adds == null ? List.of() : adds.ended);
    SheetComparison with = new SheetComparison(request, rows, earlier, job.changes, job.sorts);
    long unseenMillis = listUnseen(job, with, adds);
    List<KnownImport> heads = job.headsOf(plan.sheet());
    String seed = job.known.seedFor(request.kind, plan.sheet(), plan.replaced());
    KnownImport reused =
        heads.stream().filter(head -> KeptParts.mayServe(head, about)).findAny().orElse(null);
    KeptParts kept = new KeptParts(job.sorts, reused);
    boolean areReports = request.op == Op.SET || request.op == Op.COUNT;
    OlderRows older = new OlderRows(with, toWrite::add);
    List<KnownImport> others =
        job.standing().filter(one -> !one.equals(plan.replaced()) && !heads.contains(one)).toList();
    if (areReports && request.older != Treatment.KEEP) {
      older.readReports(job, others);
    }
    Balances balances = new Balances(with);
    Consumer<TableRow> missing = areReports ? older::add : toWrite::add;
    Consumer<TableRow> named = reused == null ? missing : kept.fresh::add;
    Consumer<TableRow> compared = named.andThen(balances::add);
    Absences absent = null;
    if (adds != null) {
      absent = adds.forEach(with, seed, reused != null, unseenMillis, compared);
    } else if (areReports) {
      new ReportRows(with, job.own.holders()).forEach(compared);
    } else {
      compareByName(job, with, seed, compared);
    }
    if (reused != null) {
      kept.compare(reused, job.own, request.seen);
      kept.forEachMissing(missing);
    }
    older.finish();
    KnownImport last = versions.last();
    if (request.op == Op.ADD
        && !job.changes.isEmpty()
        && (last == null || earlier.hasWhole(last))) {
      with.listSums();
    }
    // After the sums, since this sheet's 0 would say that a balance is not on record yet.
    balances.list(job.own, plan.replaced() == null ? job.hub : null, others);
    rows.waybills.list(job, with);
    CountBasis basis = request.basis;
    if (basis != null) {
      toWrite.forEach(
          row -> endings.addAll(basis.endingSetAmounts(job.own.unit(), request.kind, row.key())));
    }
    keptParts = kept.parts();
    description = rows.description(kept.rows() + toWrite.size(), seed, older.skippedRows, absent);
  }

  private static void compareByName(
      ImportJob job, SheetComparison with, String seed, Consumer<TableRow> action)
      throws IOException {
    CheckedRows rows = with.rows();
    NamesBeforeProtection plain =
        rows.hidesNames() ? new NamesBeforeProtection(job, with.earlier()) : null;
    if (with.earlier().isEmpty()) {
      rows.forEachNamed(seed, plain, action);
      return;
    }
    SortedRows file = job.sorts.by(TableRow.BY_FACT);
    rows.forEachNamed(seed, plain, file::add);
    new NamedRows(with, null, action).compare(file);
  }

  /**
   * Lists what the unit would have to see to compare the file, and does not. Returns the time that
   * a new row may then have had before, or {@code Long.MAX_VALUE}.
   */
  private static long listUnseen(ImportJob job, SheetComparison with, @Nullable UndatedAdds adds)
      throws IOException {
    ImportRequest request = job.request;
    EarlierVersions versions = with.earlier().versions;
    KnownImport last = versions.last();
    ChangeList changes = job.changes;
    boolean asSaved = with.rows().description().reportsAsSaved();
    boolean mayHide = asSaved && request.older != Treatment.KEEP;
    boolean restored = job.notes.mayLackImports();
    String cause = restored ? "was restored or copied" : "has a new key";
    if (adds != null && last == null && !request.separate && (restored || !adds.holdersRead)) {
      throw new ImportRefusedException(
          "This unit %s, and cannot tell whether these rows were imported and counted before."
              .formatted(cause),
          GIVE_HUB + " If all the rows are new, give --separate.");
    }
    long unseenMillis = Long.MAX_VALUE;
    if (restored ? request.sheet != null : asSaved && job.notes.mayLackInheritedImports()) {
      changes.add(
          "This unit %s, so it may not know the latest version of this list.".formatted(cause),
          GIVE_HUB);
      unseenMillis = last == null ? unseenMillis : last.about().lastMillis();
    }
    for (KnownImport one : versions.heads()) {
      if (!with.earlier().hasWhole(one)
          && !(one.equals(last) && !versions.undone() && with.startsWithLast())) {
        unseenMillis = versions.oldestMillis();
        if (with.asks() || mayHide) {
          changes.add(
              "It replaces import %s by %s, whose %,d rows this unit cannot compare with it."
                  .formatted(one.id(), changes.nameOf(one.writer()), one.about().rows()),
              job.hub == null ? GIVE_HUB : ChangeList.IF_STALE);
        }
      }
    }
    if (mayHide && last != null && job.hub == null && !job.own.keepsAllFrom(last.end())) {
      changes.add(
          "This unit's outbox lacks some of its records, so a row may hide a later report.",
          GIVE_HUB);
    }
    return unseenMillis;
  }
}
