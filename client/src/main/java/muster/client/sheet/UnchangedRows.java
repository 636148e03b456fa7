package muster.client.sheet;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import muster.api.secret.KeptOpener;
import muster.client.sheet.ImportPlan.Write;
import muster.client.sheet.ImportRequest.Treatment;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.SheetRow;
import muster.proof.merge.Keys;
import org.jspecify.annotations.Nullable;

/**
 * Tells since when a file has had each of its counts, or of its reports with no times. To save the
 * file for the sake of one row is not to see the others afresh.
 */
final class UnchangedRows implements Closeable {
  /** The tag of a report that is not of the last version, and so may have changed since. */
  private static final int OLDER_REPORT = 1;

  /** The tag of a report that is encrypted, and that the unit cannot open. */
  private static final int UNREADABLE = 2;

  private final CheckedRows rows;
  private final Map<Long, SkippedRow> skipped = new HashMap<>();
  private final WithdrawnRows withdrawn = new WithdrawnRows();

  /** The earlier rows, each with a hash of its value as its cells. */
  private final SortedRows sorted;

  private Iterator<TableRow> unread = Collections.emptyIterator();
  private @Nullable TableRow earlier;
  private long oldestMillis = Long.MAX_VALUE;

  private boolean mayBeInherited;

  /** Whether the outbox lacks some records since the last version. */
  private boolean lacksLaterReports;

  /** Whether it may lack the reports for which that version left rows out. */
  private boolean lacksReasonsToSkip;

  /**
   * The only reason to save the same cells again is that they are true now, but for those that were
   * left out as stale.
   */
  private boolean confirms;

  /** Since when the file may have had a report of which no earlier row can be read. */
  private long unreadableMillis = Long.MAX_VALUE;

  /**
   * @param sinceMillis since when the file may have had a row, or {@code Long.MAX_VALUE} if it is
   *     new
   * @param certain whether it is known to have had it all that time
   */
  record Age(long sinceMillis, boolean certain) {
    static final Age NEW = new Age(Long.MAX_VALUE, true);
  }

  UnchangedRows(Path scratch, CheckedRows rows) {
    this.rows = rows;
    sorted =
        new SortedRows(
            scratch,
            Comparator.comparing(TableRow::key)
                .thenComparing(row -> row.has(OLDER_REPORT))
                .thenComparingLong(row -> -row.timeMillis())
                .thenComparing(row -> row.has(UNREADABLE)));
  }

  /** Reads the rows of the file's earlier imports, from the outbox or else from the hub. */
  void read(
      ImportRequest request,
      Write plan,
      KnownImports known,
      boolean mayLackVersions,
      OwnRecords own,
      @Nullable SavedRecords hub)
      throws IOException {
    List<KnownImport> versions = versionsBefore(request, plan, known);
    if (versions.isEmpty() && mayLackVersions && rows.description().reportsAsSaved()) {
      unreadableMillis = Long.MIN_VALUE;
      mayBeInherited = true;
    }
    if (versions.isEmpty()) {
      return;
    }
    KnownImport last = versions.getLast();
    confirms =
        rows.description().reportsAsSaved()
            && rows.areThoseOf(last)
            && rows.description().cells() == last.about().cells();
    if (confirms && last.about().leftOut() == 0) {
      return;
    }
    Set<String> sheets = versions.stream().map(KnownImport::sheet).collect(Collectors.toSet());
    Set<Hash> lastParts = LastVersion.partsOf(last, own);
    long[] unseen = {last.about().written()};
    KeptOpener opener = own.opener();
    Predicate<FieldRecord> isRow =
        record -> {
          SheetRow row = record.details().row();
          return row != null && sheets.contains(row.sheet()) && isLike(request, record);
        };
    Consumer<FieldRecord> take =
        record -> {
          SheetRow row = record.details().row();
          if (row != null && isRow.test(record)) {
            boolean isLast = lastParts.contains(row.part());
            int tag = request.op == Op.SET && !isLast ? OLDER_REPORT : 0;
            sorted.add(toCompare(record, tag, opener));
            oldestMillis = Math.min(oldestMillis, record.timeMillis());
            unseen[0] -= isLast ? 1 : 0;
          }
        };
    long[] unkept = {own.end().size(), own.end().size() - last.end()};
    own.visitKept((record, position) -> {
      take.accept(record);
      unkept[0]--;
      unkept[1] -= position >= last.end() ? 1 : 0;
    });
    lacksLaterReports = request.op == Op.SET && unkept[1] > 0;
    lacksReasonsToSkip =
        request.op == Op.SET
            && last.about().leftOut() > 0
            && (unkept[0] > 0 || OwnRecords.holdersOf(own.unit()).size() > 1);
    for (SkippedRow row :
        Objects.requireNonNullElse(last.about().skipped(), List.<SkippedRow>of())) {
      skipped.put(row.key(), row);
      oldestMillis = Math.min(oldestMillis, row.sinceMillis());
    }
    // A row that the last version left out, and does not list, is in an older one or in none.
    boolean leftSomeOut = last.about().leftOut() > skipped.size();
    if (hub != null
        && (unseen[0] > 0 || leftSomeOut || (lacksReasonsToSkip && rows.hidesValues()))) {
      hub.visitHistory(Keys.all(request.kind), report -> take.accept(report.toRecord()));
    }
    if (request.op == Op.SET && (leftSomeOut || (hub == null && unseen[0] > 0 && !confirms))) {
      unreadableMillis = leftSomeOut ? Long.MIN_VALUE : last.about().firstMillis();
    }
    if (request.op == Op.SET && request.older != Treatment.KEEP) {
      withdrawn.read(last, leftSomeOut ? 0 : last.about().firstMillis(), isRow, own, hub);
    }
    unread = sorted.iterator();
  }

  /** Whether the outbox lacks records that may be later reports on the file's rows. */
  boolean mayLackReports() {
    return lacksLaterReports || lacksReasonsToSkip;
  }

  /**
   * Whether the file is new to this unit, but an earlier holder of its name may have imported it.
   */
  boolean mayBeInherited() {
    return mayBeInherited;
  }

  boolean lacksLaterReports() {
    return lacksLaterReports;
  }

  /** Whether such a report may be on this row. It takes them in the order of their keys. */
  boolean mayLackReportOn(TableRow row) {
    if (!mayLackReports() || of(row).sinceMillis() == Long.MAX_VALUE) {
      return false;
    }
    boolean wasWritten =
        earlier != null && earlier.key().equals(row.key()) && !earlier.has(OLDER_REPORT);
    return lacksLaterReports || !wasWritten;
  }

  /** Whether the last version is known to have left out this very row. */
  boolean wasSkipped(TableRow row) {
    SkippedRow left = skippedAs(row);
    return left != null && of(row).equals(new Age(left.sinceMillis(), true));
  }

  /** No row has been in the file for longer than since this. */
  long oldestMillis() {
    return Math.min(oldestMillis, unreadableMillis);
  }

  /** It takes the rows in the order of their keys. */
  Age of(TableRow row) {
    while ((earlier == null || earlier.key().compareTo(row.key()) < 0) && unread.hasNext()) {
      earlier = unread.next();
    }
    SkippedRow left = skippedAs(row);
    if (left != null) {
      Long cells = cellsOf(left, row.key());
      return cells == null || cells == CheckedRows.fingerprintOf(row)
          ? new Age(left.sinceMillis(), cells != null)
          : Age.NEW;
    }
    if (earlier == null || !earlier.key().equals(row.key())) {
      return new Age(unreadableMillis, false);
    }
    if (confirms && !earlier.has(OLDER_REPORT)) {
      return Age.NEW;
    }
    boolean mayBeSame =
        earlier.has(UNREADABLE) || earlier.cells() == CheckedRows.fingerprintOf(row);
    long sinceMillis = mayBeSame ? earlier.timeMillis() : Long.MAX_VALUE;
    return earlier.has(OLDER_REPORT)
        ? new Age(Math.min(sinceMillis, unreadableMillis), false)
        : new Age(sinceMillis, !earlier.has(UNREADABLE));
  }

  /** Whether the row may be one that was withdrawn. It takes them in the order of their keys. */
  boolean isWithdrawn(TableRow row) {
    SkippedRow left = skippedAs(row);
    return (left != null && left.withdrawn())
        ? !of(row).equals(Age.NEW)
        : withdrawn.hasSince(row.key(), of(row).sinceMillis());
  }

  @Override
  public void close() throws IOException {
    sorted.close();
  }

  /** Null if they are those of a written row that cannot be read. */
  private @Nullable Long cellsOf(SkippedRow left, String key) {
    if (left.cells() != SkippedRow.AS_WRITTEN) {
      return left.cells();
    }
    return earlier != null
            && earlier.key().equals(key)
            && earlier.timeMillis() == left.sinceMillis()
            && !earlier.has(UNREADABLE)
        ? earlier.cells()
        : null;
  }

  private @Nullable SkippedRow skippedAs(TableRow row) {
    return skipped.isEmpty() ? null : skipped.get(SkippedRow.keyOf(row));
  }

  /** The earlier imports of this file, oldest first. */
  private List<KnownImport> versionsBefore(ImportRequest request, Write plan, KnownImports known) {
    Description about = rows.description();
    if (about.op() != Op.COUNT && !about.reportsAsSaved()) {
      return List.of();
    }
    KnownImport replaced = plan.replaced();
    return known.all().stream()
        .filter(
            one -> !one.old() && one.kind().equals(request.kind) && one.about().op() == about.op())
        .filter(one ->
            one.sheet().equals(plan.sheet())
                || (replaced != null && one.sheet().equals(replaced.sheet()))
                || (!one.hasGivenName() && one.about().path().equals(about.path())))
        .sorted(Comparator.comparingLong(KnownImport::timeMillis))
        .toList();
  }

  private static TableRow toCompare(FieldRecord record, int tag, KeptOpener opener) {
    FieldRecord plain = record.op() == Op.SET ? opener.open(record) : record;
    long cells = plain == null ? 0 : CheckedRows.fingerprintOf(TableRow.of(plain, 0, 0));
    return new TableRow(
        record.key(),
        "",
        record.timeMillis(),
        "",
        0,
        cells,
        plain == null ? tag | UNREADABLE : tag);
  }

  private static boolean isLike(ImportRequest request, FieldRecord record) {
    return record.kind().equals(request.kind)
        && record.op() == request.op
        && Objects.equals(record.details().count(), request.seen);
  }
}
