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

/**
 * The rows of a file that are to be appended, in the order in which to append them. To find them is
 * also to find what the import would change.
 */
final class PendingRows {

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
    VersionCheck check = new VersionCheck(job, rows, earlier);
    SheetComparison with =
        new SheetComparison(request, rows, earlier, check, job.changes, job.sorts);
    long unseenMillis = check.compareWhole();
    rows.hidden.listNew(job, with);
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
      new ReportRows(with, job.own.end().unit()).forEach(compared);
    } else {
      compareByName(job, with, seed, compared);
    }
    if (reused != null) {
      kept.compare(reused, job.own, request.seen);
      kept.forEachMissing(missing);
    }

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
    long written = kept.rows() + toWrite.size();
    boolean onlyGrew = check.onlyGrew() && written == about.rows();
    description = rows.description(written, seed, older.skippedRows, absent, onlyGrew);
  }

  private static void compareByName(
      ImportJob job, SheetComparison with, String seed, Consumer<TableRow> action)
      throws IOException {
    CheckedRows rows = with.rows();
    NamesBeforeProtection plain =
        rows.hidesNames() ? new NamesBeforeProtection(job, with.earlier()) : null;
    if (with.last() == null && with.earlier().isEmpty()) {
      rows.forEachNamed(seed, plain, action);
      return;
    }
    SortedRows file = job.sorts.by(TableRow.BY_FACT);
    rows.forEachNamed(seed, plain, file::add);
    new NamedRows(with, null, action).compare(file);
  }
}
