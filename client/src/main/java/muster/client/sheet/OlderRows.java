package muster.client.sheet;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import muster.api.secret.KeptOpener;
import muster.client.sheet.ImportRequest.Treatment;
import muster.proof.log.RecordId;
import org.jspecify.annotations.Nullable;

/**
 * Stops {@code set} rows that are older than a report of this unit. A unit's last record of a key
 * is its word, so such a row would hide the later report, or make it old if they agree. Readers are
 * told of any report that the outbox no longer has.
 *
 * <p>The same holds for counts, which must not be older than their proof either.
 */
final class OlderRows implements Closeable {
  private final CheckedRows rows;
  private final UnchangedRows unchanged;
  private final boolean asSaved;
  private final @Nullable Treatment treatment;
  private final Consumer<TableRow> taken;

  /**
   * By key, and the latest first. Each has its position as its number, a hash of its value as its
   * cells, and its import as its tag.
   */
  private final SortedRows reports;

  /** The unit's own records that it has superseded, counted from the first that was seen. */
  private final BitSet superseded = new BitSet();

  private final List<SkippedRow> skippedRows = new ArrayList<>();

  private boolean seesOnlyOutbox;
  private long firstSeen = -1;
  private List<KnownImport> imports = List.of();
  private Iterator<TableRow> unread = Collections.emptyIterator();
  private @Nullable TableRow report;

  /** The last row, if it is older than the report. A later row of its key may yet come. */
  private @Nullable TableRow older;

  private long seenMillis = Long.MIN_VALUE;
  private long skipped;

  /** It passes on the rows that are to be written. */
  OlderRows(
      Path scratch,
      CheckedRows rows,
      UnchangedRows unchanged,
      @Nullable Treatment treatment,
      Consumer<TableRow> taken) {
    this.rows = rows;
    this.unchanged = unchanged;
    asSaved = rows.description().reportsAsSaved();
    this.treatment = treatment;
    this.taken = taken;
    reports =
        new SortedRows(
            scratch,
            Comparator.comparing(TableRow::key).thenComparingLong(one -> -one.timeMillis()));
  }

  /**
   * Reads the unit's reports. Of imported ones, only those of {@code standing} will still count.
   */
  void readReports(OwnRecords own, ImportRequest request, List<KnownImport> standing)
      throws IOException {
    imports = standing;
    seesOnlyOutbox = own.hub() == null;
    seenMillis = request.seenMillis;
    RowOwners owners = new RowOwners(standing);
    long firstMillis = Math.min(rows.description().firstMillis(), unchanged.oldestMillis());
    long self = own.end().unit();
    KeptOpener opener = own.opener();
    own.visitAll((record, unit, position, withdrawn) -> {
      firstSeen = firstSeen < 0 && unit == self ? position : firstSeen;
      for (RecordId id : record.supersedes()) {
        if (unit == self
            && id.unit() == self
            && id.position() >= firstSeen
            && id.position() < position) {
          superseded.set(offsetOf(id.position()));
        }
      }
      if (!withdrawn
          && record.op() == request.op
          && record.timeMillis() > firstMillis
          && record.kind().equals(request.kind)) {
        int owner = owners.indexOf(record);
        if (owner >= 0 || !RowOwners.isRow(record)) {
          reports.add(
              new TableRow(
                  record.key(),
                  "",
                  record.timeMillis(),
                  unit == self ? "" : " of an earlier holder of this name",
                  position,
                  CheckedRows.fingerprintOf(
                      TableRow.of(Objects.requireNonNullElse(opener.open(record), record), 0, 0)),
                  owner));
        }
      }
    });
    unread = reports.iterator();
    report = nextReport();
  }

  /** Takes the rows in the order of their keys, and then of their times. */
  void add(TableRow row) {
    if (older != null && !older.key().equals(row.key())) {
      finish();
    }
    while (report != null && report.key().compareTo(row.key()) < 0) {
      report = nextReport();
    }
    boolean isOlder =
        report != null
            && report.key().equals(row.key())
            && (report.timeMillis() > rows.timeOf(row) || isOvertaken(row, report));
    if (rows.timeOf(row) < seenMillis) {
      requireTreatment(row);
      isOlder = true;
    }
    older = isOlder && treatment == null ? row : null;
    boolean isWithdrawn = asSaved && isWithdrawn(row);
    if ((isOlder || isWithdrawn || isOvertakenUnseen(row)) && treatment == Treatment.SKIP) {
      skipped++;
      if (asSaved && skippedRows.size() < SkippedRow.MOST_LISTED) {
        list(row, isWithdrawn);
      }
    } else {
      taken.accept(row);
    }
  }

  /** Once all rows are added: how many were left out. */
  long finish() {
    if (older != null && report != null) {
      KnownImport owner = report.tag() < 0 ? null : imports.get(report.tag());
      throw new ImportRefusedException(
          "%s: %s would hide a later report of \"%s\", from %s, in %s.%s"
              .formatted(
                  rows.path(),
                  rows.at(older),
                  older.key(),
                  Instant.ofEpochMilli(report.timeMillis()),
                  owner == null
                      ? "seq " + report.number() + report.name()
                      : "import " + owner.text(),
                  rows.description().timed()
                      ? ""
                      : " With no --time, a row is as old as its file, or older if it has not changed."),
          "Give --older skip to leave out such rows, or --older keep if they should win."
              + (owner == null
                  ? ""
                  : " If this file corrects that import, give --replaces " + owner.id() + "."));
    }
    return skipped;
  }

  List<SkippedRow> skippedRows() {
    return skippedRows;
  }

  @Override
  public void close() throws IOException {
    reports.close();
  }

  private void list(TableRow row, boolean isWithdrawn) {
    UnchangedRows.Age age = unchanged.of(row);
    SkippedRow left =
        SkippedRow.of(row, Math.min(rows.timeOf(row), age.sinceMillis()), isWithdrawn);
    if (!rows.hidesValues()) {
      skippedRows.add(left);
    } else if (age.certain() && age.sinceMillis() == left.sinceMillis()) {
      skippedRows.add(left.withoutHash());
    }
  }

  /** Whether the unit has reported otherwise since the file came to have this row. */
  private boolean isOvertaken(TableRow row, TableRow latest) {
    if (!asSaved || latest.cells() == CheckedRows.fingerprintOf(row)) {
      return false;
    }
    UnchangedRows.Age age = unchanged.of(row);
    // A new file replaces an earlier one's row at any unit.
    if (latest.timeMillis() <= age.sinceMillis()
        || (unchanged.mayBeInherited() && latest.tag() >= 0)) {
      return false;
    }
    if (!age.certain()) {
      throw new ImportRefusedException(
          "%s: this unit has reported on \"%s\" since it may have imported the file, and cannot tell from the earlier rows whether %s is news."
              .formatted(rows.path(), row.key(), rows.at(row)),
          "If that row is true now, give --older keep. If not, correct it first, or take it out."
              + (unchanged.mayBeInherited() ? " Its earlier key may have imported the file." : "")
              + (rows.hidesValues() ? "" : " With --hub, it looks for the earlier row there."));
    }
    return true;
  }

  /**
   * Whether the row is stale by a report that the outbox lacks. Only a sure one is ever skipped.
   */
  private boolean isOvertakenUnseen(TableRow row) {
    boolean isConfirmed =
        report != null
            && report.key().equals(row.key())
            && report.cells() == CheckedRows.fingerprintOf(row)
            && report.timeMillis() > unchanged.of(row).sinceMillis()
            && !unchanged.lacksLaterReports();
    if (!asSaved || !seesOnlyOutbox || isConfirmed || !unchanged.mayLackReportOn(row)) {
      return false;
    }
    boolean wasSkipped = unchanged.wasSkipped(row);
    if (wasSkipped && treatment == Treatment.SKIP) {
      return true;
    }
    throw new ImportRefusedException(
        "%s: %s %s This unit's outbox lacks some of its records, so the row may hide a later report."
            .formatted(
                rows.path(),
                rows.at(row),
                wasSkipped ? "was left out of the last version." : "may not have changed."),
        "Give --hub, or --older keep if every row is true now."
            + (wasSkipped ? " To leave it out again, give --older skip." : ""));
  }

  /** Whether the row would bring back one that was withdrawn. Only a sure one is ever skipped. */
  private boolean isWithdrawn(TableRow row) {
    if (treatment == Treatment.KEEP || !unchanged.isWithdrawn(row)) {
      return false;
    }
    boolean certain = unchanged.of(row).certain();
    if (certain && treatment == Treatment.SKIP) {
      return true;
    }
    throw new ImportRefusedException(
        "%s: %s %s, and the file's earlier report of \"%s\" was withdrawn."
            .formatted(
                rows.path(),
                rows.at(row),
                certain ? "has not changed" : "may not have changed",
                row.key()),
        "Correct that row, or take it out. If it is true now, give --older keep."
            + (certain ? " To leave out such rows, give --older skip." : ""));
  }

  private void requireTreatment(TableRow count) {
    if (treatment == null) {
      throw new ImportRefusedException(
          "%s: %s is dated %s, before the proof, so its count would swallow whatever came between."
              .formatted(rows.path(), rows.at(count), Instant.ofEpochMilli(rows.timeOf(count))),
          "Give a proof from before the counting. If nothing came between, give --older keep.");
    }
  }

  private int offsetOf(long position) {
    return Math.clamp(position - firstSeen, 0, Integer.MAX_VALUE - 1);
  }

  private @Nullable TableRow nextReport() {
    while (unread.hasNext()) {
      TableRow next = unread.next();
      if (!next.name().isEmpty() || !superseded.get(offsetOf(next.number()))) {
        return next;
      }
    }
    return null;
  }
}
