package muster.client.sheet;

import static muster.client.sheet.ReportRows.EDITED;
import static muster.client.sheet.ReportRows.ENDED;
import static muster.client.sheet.ReportRows.UNCHANGED;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.api.secret.KeptOpener;
import muster.client.sheet.ImportRequest.Treatment;
import muster.client.sheet.OwnRecords.Placed;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.SheetRow;
import muster.proof.merge.Report;
import org.jspecify.annotations.Nullable;

/**
 * Stops reports that are older than another on their key. A unit's last record of a key is its
 * word, so such a row would hide the unit's later report, or make it old if they agree. An earlier
 * version's row, edited or not, must not contradict anybody's report since then, nor come back if
 * it was withdrawn.
 *
 * <p>Counts must not be older than the unit's others, nor than their proof.
 */
final class OlderRows {
  private static final String WAY_OUT =
      "Correct such rows, or give --older skip to leave them out. If accepted, they are reported again.";

  /** The tag of a report by this unit, or by an earlier holder of its name. */
  private static final int OWN = 1;

  /** No day is this long, not even one on which the clocks go back. */
  private static final long OVER_A_DAY_MILLIS = Duration.ofHours(27).toMillis();

  private final SheetComparison with;
  private final ChangeList changes;
  private final CheckedRows rows;
  private final @Nullable Treatment treatment;
  private final Consumer<TableRow> taken;
  private final boolean asSaved;

  /** By key, and the latest first. Each is named by the id of its import, if it has one. */
  private final SortedRows reports;

  /** When the files were saved whose times came from a column, by the ids of their imports. */
  private final Map<String, Long> savedMillis = new HashMap<>();

  final List<SkippedRow> skippedRows = new ArrayList<>();
  private RowCursor unread = new RowCursor(List.of());
  private long self;
  private @Nullable String key;
  private @Nullable TableRow latest;
  private @Nullable TableRow latestOwn;

  /** The one that comes last in this unit's log, whatever its time. */
  private @Nullable TableRow lastWord;

  /** The last row, if it is older than the unit's report. A later row of its key may yet come. */
  private @Nullable TableRow older;

  /** The same, if the times do not show whether it is older than the unit's word. */
  private @Nullable TableRow unordered;

  /** It passes on the rows that are to be written. */
  OlderRows(SheetComparison with, Consumer<TableRow> taken) {
    this.with = with;
    this.changes = with.changes();
    this.rows = with.rows();
    this.treatment = with.request().older;
    this.taken = taken;
    asSaved = rows.description().reportsAsSaved();
    reports =
        with.sorts()
            .by(Comparator.comparing(TableRow::key).thenComparingLong(one -> -one.timeMillis()));
  }

  /**
   * Reads the unit's reports and, beside unchanged rows, all that a hub has.
   *
   * @param standing the imports whose rows will still count
   */
  void readReports(ImportJob job, List<KnownImport> standing) throws IOException {
    ImportRequest request = job.request;
    List<Long> holders = job.own.holders();
    self = holders.getLast();
    KnownImport last = request.op == Op.SET ? with.last() : null;
    long firstMillis = rows.description().firstMillis();
    long afterMillis = firstMillis - (request.op == Op.SET ? OVER_A_DAY_MILLIS : 0);
    standing.stream()
        .filter(one -> one.about().timed())
        .forEach(one -> savedMillis.put(one.id(), one.about().savedMillis()));
    RowOwners owners = new RowOwners(standing);
    List<String> sheets = with.earlier().versions.all().stream().map(KnownImport::sheet).toList();
    Predicate<Placed> superseded = job.own.superseded();
    KeptOpener opener = job.own.opener();
    Consumer<Placed> offer =
        one -> {
          FieldRecord record = one.record();
          if (record.op() != request.op
              || (last == null && record.timeMillis() <= afterMillis)
              || !record.kind().equals(request.kind)
              || superseded.test(one)) {
            return;
          }
          SheetRow row = record.details().row();
          int owner = owners.indexOf(record);
          boolean isOwn = holders.contains(one.unit());
          if (isOwn
              ? owner >= 0 || !RowOwners.isRow(record)
              : row == null || !sheets.contains(row.sheet())) {
            FieldRecord plain = opener.open(record);
            reports.add(
                new TableRow(
                    record.key(),
                    plain == null ? "" : plain.valueText(),
                    record.timeMillis(),
                    owner < 0 ? "" : standing.get(owner).id(),
                    one.position(),
                    one.unit(),
                    isOwn ? OWN : 0));
          }
        };
    job.own.visitAll(offer);
    if (last != null && job.hub != null) {
      job.hub.visitSince(
          request.kind,
          Math.min(firstMillis, with.earlier().oldestMillis()),
          report -> {
            if (report.status() == Report.Status.COUNTED) {
              offer.accept(new Placed(report));
            }
          });
    }
    unread = new RowCursor(reports);
  }

  /** Takes the rows in the order of their keys, and then of their times. */
  void add(TableRow row) {
    if (!row.key().equals(key)) {
      finish();
      moveTo(row.key());
    }
    if (rows.timeOf(row) < with.request().seenMillis && treatment == null) {
      throw new ImportRefusedException(
          "%s: %s is dated %s, before the proof, so its count would swallow whatever came between."
              .formatted(rows.file.path(), rows.at(row), Instant.ofEpochMilli(rows.timeOf(row))),
          "Give a proof from before the counting. If nothing came between, give --older keep.");
    }
    TableRow news = asSaved ? row.dated(0) : row;
    if (row.tag() == 0 || (row.has(EDITED) && isLater(latestOwn, news))) {
      addNews(news);
    } else if (asSaved) {
      addUndated(row);
    } else {
      addDated(row);
    }
  }

  private void addDated(TableRow row) {
    // To write it again would make it the unit's last word.
    if (row.has(ENDED) && (latest == null || !latest.value().equals(row.value()))) {
      addStale(row, null);
    } else if (lastWord != null
        && !lastWord.value().equals(row.value())
        && (row.cells() < 0
            ? lastWord.timeMillis() >= row.timeMillis()
            : lastWord.number() > row.cells())) {
      addStale(row, lastWord);
    } else {
      addNews(row);
    }
  }

  private void addNews(TableRow row) {
    boolean isOlder = isLater(latestOwn, row) || rows.timeOf(row) < with.request().seenMillis;
    older = isOlder && treatment == null ? row : null;
    boolean isUnordered = older == null && isUnordered(row);
    if (isOlder && treatment == Treatment.SKIP && !isUnordered) {
      skip(row);
    } else {
      unordered = isUnordered ? row : null;
      taken.accept(row);
    }
  }

  /** Whether a new row contradicts the unit's word, and either of them may be the later. */
  private boolean isUnordered(TableRow row) {
    TableRow word = word();
    if (with.request().op != Op.SET
        || row.tag() != 0
        || word == null
        || word.value().equals(row.value())) {
      return false;
    }
    long millis = rows.timeOf(row);
    long itsMillis = word.timeMillis();
    if (millis > itsMillis) {
      return millis < rows.latestMillis(itsMillis, savedMillis.getOrDefault(word.name(), 0L));
    }
    return !asSaved && itsMillis <= rows.latestMillis(millis, rows.file.savedMillis());
  }

  private @Nullable TableRow word() {
    return lastWord != null ? lastWord : latestOwn;
  }

  /** Call it once all rows are added. */
  void finish() {
    if (older != null && latestOwn != null) {
      String owner = latestOwn.name();
      String hint = " If this file corrects that import, give --replaces " + owner + ".";
      changes.add(
          "%s would hide a later report: %s.%s"
              .formatted(
                  rows.listed(older), changes.textOf(latestOwn), owner.isEmpty() ? "" : hint),
          WAY_OUT);
    }
    TableRow word = word();
    if (unordered != null && word != null) {
      changes.addUnordered(rows.listed(unordered), unordered, changes.textOf(word));
    }
    older = null;
    unordered = null;
  }

  private void addUndated(TableRow row) {
    boolean isSure = row.has(UNCHANGED);
    // A report that only confirmed the earlier row does not stand against its edit.
    TableRow otherwise =
        Stream.of(latestOwn, latest)
            .filter(report ->
                report != null && isLater(report, row) && !report.value().equals(row.value()))
            .filter(report -> !row.has(EDITED) || report.fingerprint() != row.cells())
            .findFirst()
            .orElse(null);
    boolean isStale = otherwise != null || (row.has(ENDED) && !isLater(latest, row));
    if (treatment == Treatment.KEEP || (!isStale && !isSure)) {
      taken.accept(row.dated(0));
    } else if (!isStale) {
      taken.accept(
          latestOwn != null && isLater(latestOwn, row) ? row.dated(latestOwn.timeMillis()) : row);
    } else {
      addStale(row, otherwise);
    }
  }

  /** Takes a row that contradicts a later report or, if there is none, was withdrawn. */
  private void addStale(TableRow row, @Nullable TableRow later) {
    boolean isSure = row.has(UNCHANGED);
    older = null;
    if (treatment == Treatment.SKIP && isSure) {
      skip(row);
      return;
    }
    if (treatment != Treatment.KEEP) {
      changes.add(
          "%s %s, and %s."
              .formatted(
                  rows.listed(row),
                  isSure
                      ? "has not changed"
                      : row.has(EDITED) ? "may only have been tidied" : "may not have changed",
                  later == null
                      ? "its report of \"" + row.key() + "\" was withdrawn or left out"
                      : "would contradict a later report: " + changes.textOf(later)),
          isSure
              ? WAY_OUT
              : "A row that may have changed is never left out. If it is not true now, correct it or take it out.");
    }
    taken.accept(asSaved ? row.dated(0) : row);
  }

  private void skip(TableRow row) {
    boolean isKnowable = !rows.hidesValues() || row.has(UNCHANGED);
    if (asSaved && isKnowable && skippedRows.size() < SkippedRow.MOST_LISTED) {
      long cells = rows.hidesValues() ? SkippedRow.AS_WRITTEN : row.fingerprint();
      skippedRows.add(new SkippedRow(SkippedRow.keyOf(row), cells, rows.timeOf(row)));
    }
  }

  private void moveTo(String next) {
    key = next;
    latest = null;
    latestOwn = null;
    lastWord = null;
    unread.takeWhile(report -> report.key().compareTo(next) < 0, _ -> {});
    unread.takeWhile(report -> report.key().equals(next), this::note);
  }

  private void note(TableRow report) {
    latest = latest == null ? report : latest;
    latestOwn = latestOwn == null && report.has(OWN) ? report : latestOwn;
    if (report.writer() == self && (lastWord == null || report.number() > lastWord.number())) {
      lastWord = report;
    }
  }

  private boolean isLater(@Nullable TableRow report, TableRow row) {
    return report != null && report.timeMillis() > rows.timeOf(row);
  }
}
