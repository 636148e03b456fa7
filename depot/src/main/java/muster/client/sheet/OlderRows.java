package muster.client.sheet;

import static muster.client.sheet.ReportRows.AS_OLD;
import static muster.client.sheet.ReportRows.ENDED;
import static muster.client.sheet.ReportRows.LEFT_OUT;
import static muster.client.sheet.ReportRows.PAST;
import static muster.client.sheet.ReportRows.REWORDED;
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
import muster.proof.merge.Keys;
import muster.proof.merge.Report;
import org.jspecify.annotations.Nullable;

/**
 * Sets a file's reports beside the unit's others. A unit's last record of a key is its word, so a
 * row replaces a differing report only if its time cell proves that it is the later. A file's date
 * proves nothing of the sort, and makes only an edited row fresh.
 *
 * <p>Counts must not be older than the unit's others, nor than their proof.
 */
final class OlderRows {
  private static final String WAY_OUT =
      "Correct such rows, or give --older skip to leave them out. If accepted, they are reported again.";

  /** The tag of a report by this unit, or by an earlier holder of its name. */
  private static final int OWN = 1;

  private static final int IMPORTED = 2;

  /** No day is this long, and no two zones are this far apart. */
  private static final long OVER_A_DAY_MILLIS = Duration.ofHours(27).toMillis();

  private final SheetComparison with;
  private final ChangeList changes;
  private final CheckedRows rows;
  private final @Nullable Treatment treatment;
  private final Consumer<TableRow> taken;
  private final boolean asSaved;

  /** How far a time cell may be out, since its zone is a guess. */
  private final long slackMillis;

  /** By key, and the latest first. Each is named by the id of its import, if it has one. */
  private final SortedRows reports;

  /** When the files were saved whose times came from a column, by the ids of their imports. */
  private final Map<String, Long> savedMillis = new HashMap<>();

  final List<SkippedRow> skippedRows = new ArrayList<>();
  private RowCursor unread = new RowCursor(List.of());
  private long self;

  /** The unit's reports before this position are out of sight. */
  private long seenFrom;

  private @Nullable String key;
  private @Nullable TableRow latest;
  private @Nullable TableRow latestOwn;

  /** The one that comes last in this unit's log, whatever its time. */
  private @Nullable TableRow lastWord;

  /** Another file's row that says the same, and is no later than this one's last version. */
  private @Nullable TableRow saidBefore;

  /** It passes on the rows that are to be written. */
  OlderRows(SheetComparison with, Consumer<TableRow> taken) {
    this.with = with;
    this.changes = with.changes();
    this.rows = with.rows();
    this.treatment = with.request().older;
    this.taken = taken;
    asSaved = rows.description().reportsAsSaved();
    slackMillis = rows.hasLocalTimes() ? OVER_A_DAY_MILLIS : 0;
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
    long afterMillis =
        asSaved ? Long.MIN_VALUE : firstMillis - (request.op == Op.SET ? 2 * OVER_A_DAY_MILLIS : 0);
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
          if ((row == null || !sheets.contains(row.sheet()))
              && (!isOwn || owner >= 0 || !RowOwners.isRow(record))) {
            FieldRecord plain = opener.open(record);
            reports.add(
                new TableRow(
                    record.key(),
                    plain == null ? "" : plain.valueText(),
                    record.timeMillis(),
                    owner < 0 ? "" : standing.get(owner).id(),
                    one.position(),
                    one.unit(),
                    (isOwn ? OWN : 0) | (row == null ? 0 : IMPORTED)));
          }
        };
    job.own.visitAll(offer);
    long keptFrom = request.op == Op.SET && job.own.hub() == null ? job.own.keptFrom() : 0;
    seenFrom = job.hub == null ? keptFrom : 0;
    Consumer<Report> offerSaved =
        report -> {
          if (report.status() == Report.Status.COUNTED) {
            offer.accept(new Placed(report));
          }
        };
    if (job.hub != null && (keptFrom > 0 || (last != null && isUnnamed()))) {
      job.hub.visitHistory(Keys.all(request.kind), offerSaved);
    } else if (job.hub != null && last != null) {
      job.hub.visitSince(
          request.kind, Math.min(firstMillis, with.earlier().oldestMillis()), offerSaved);
    }
    unread = new RowCursor(reports);
  }

  /** Takes the rows in the order of their keys, and then of their times. */
  void add(TableRow row) {
    if (!row.key().equals(key)) {
      moveTo(row);
    }
    TableRow news = asSaved ? row.dated(0) : row;
    boolean isBeforeProof = rows.timeOf(row) < with.request().seenMillis;
    if (isBeforeProof && treatment == null) {
      throw new ImportRefusedException(
          "%s: %s is dated %s, before the proof, so its count would swallow whatever came between."
              .formatted(rows.file.path(), rows.at(row), Instant.ofEpochMilli(rows.timeOf(row))),
          "Give a proof from before the counting. If nothing came between, give --older keep.");
    }
    TableRow other =
        Stream.of(lastWord, latestOwn, latest)
            .filter(report -> report != null && standsAgainst(report, row))
            .findFirst()
            .orElse(null);
    boolean isEnded =
        row.has(ENDED)
            && (latest == null || !isLater(latest, row) || !latest.value().equals(row.value()));
    boolean isOlder =
        isBeforeProof
            || (isEnded && row.has(UNCHANGED))
            || (other != null && isKnownToFollow(other, row));
    if (treatment == Treatment.KEEP) {
      taken.accept(news);
    } else if (treatment == Treatment.SKIP && isOlder) {
      skip(row.has(UNCHANGED) ? row : news);
      // With no time of its own, a road that has closed again has the row that it had before.
      if ((asSaved || row.has(REWORDED)) && !row.has(LEFT_OUT)) {
        changes.add(
            "It leaves out %s, \"%s\", as older than %s."
                .formatted(
                    rows.at(row),
                    row.key(),
                    other == null ? "its withdrawal" : changes.textOf(other)),
            "If such a row is true again, leave out --older skip.");
      }
    } else if (other != null || isEnded) {
      list(row, other, isOlder);
      taken.accept(news);
    } else {
      taken.accept(asSaved ? dated(row) : row);
    }
  }

  /** Whether the row would replace that report, or make it old, with nothing to show for it. */
  private boolean standsAgainst(TableRow report, TableRow row) {
    boolean differs = !report.value().equals(row.value());
    if (!report.has(OWN)) {
      // It would only be contested, but an earlier version's row should not do even that.
      return asSaved && differs && row.timeMillis() != 0 && isLater(report, row);
    }
    if (wasReplaced(report, row)) {
      return false;
    }
    if (asSaved || with.request().op == Op.COUNT) {
      return asSaved ? differs : isLater(report, row);
    }
    long savedThen = savedMillis.getOrDefault(report.name(), 0L);
    boolean isProved =
        row.timeMillis() - slackMillis > rows.latestMillis(report.timeMillis(), savedThen)
            && !(row.has(AS_OLD) && row.cells() >= 0);
    return differs ? !isProved : isLater(report, row);
  }

  /** Whether the unit wrote the row's last version after that report. */
  private boolean wasReplaced(TableRow report, TableRow row) {
    return row.cells() >= 0 && (report.writer() != self || report.number() <= row.cells());
  }

  /** A row whose value has changed, and whose time cell has not, may be of any time. */
  private boolean isKnownToFollow(TableRow report, TableRow row) {
    if (with.request().op == Op.COUNT || report.value().equals(row.value())) {
      return true;
    }
    if (asSaved) {
      return isLater(report, row.has(UNCHANGED) ? row : row.dated(0));
    }
    long latestMillis = rows.latestMillis(row.timeMillis(), rows.file.savedMillis()) + slackMillis;
    return (row.has(UNCHANGED) || !row.has(AS_OLD))
        && (report.timeMillis() > latestMillis || (row.has(UNCHANGED) && row.cells() >= 0));
  }

  /** A row that only repeats the unit's word, or its own earlier version, is no fresher. */
  private TableRow dated(TableRow row) {
    TableRow word = lastWord != null ? lastWord : latestOwn;
    if (lastWord == null && seenFrom > 0 && row.cells() < seenFrom) {
      changes.addOnce(
          "This unit's outbox lacks some of its records, so a row may hide a later report.",
          VersionCheck.GIVE_HUB);
    }
    if (word != null && !wasReplaced(word, row)) {
      return row.dated(Math.max(row.timeMillis(), word.timeMillis()));
    }
    // Any other file may have been a version of one with no name.
    if (saidBefore != null && isUnnamed() && !row.has(AS_OLD) && row.timeMillis() != 0) {
      changes.addReturned(rows.listed(row), saidBefore, "a later saving had changed");
    }
    return row.has(AS_OLD) ? row : row.dated(0);
  }

  /** The row contradicts that report or, if there is none, was withdrawn. */
  private void list(TableRow row, @Nullable TableRow other, boolean isOlder) {
    if (row.has(PAST)) {
      return;
    }
    String at = rows.listed(row) + (row.has(UNCHANGED) ? " has not changed, and" : "");
    if (other == null) {
      changes.add(
          "%s would bring back a report of \"%s\" that was withdrawn or left out."
              .formatted(at, row.key()),
          isOlder ? WAY_OUT : "If such a row is not true now, correct it or take it out.");
    } else if (isOlder) {
      String hint = " If this file corrects that import, give --replaces " + other.name() + ".";
      changes.add(
          "%s would hide a later report: %s.%s"
              .formatted(at, changes.textOf(other), other.name().isEmpty() ? "" : hint),
          WAY_OUT);
    } else {
      changes.addUnordered(at, row, changes.textOf(other));
    }
  }

  private void skip(TableRow row) {
    boolean isKnowable = !rows.hidesValues() || row.has(UNCHANGED);
    if (with.request().op == Op.SET
        && isKnowable
        && !row.has(PAST)
        && skippedRows.size() < SkippedRow.MOST_LISTED) {
      long cells = rows.hidesValues() ? SkippedRow.AS_WRITTEN : row.fingerprint();
      skippedRows.add(new SkippedRow(SkippedRow.keyOf(row), cells, rows.timeOf(row)));
    }
  }

  private void moveTo(TableRow row) {
    key = row.key();
    latest = null;
    latestOwn = null;
    lastWord = null;
    saidBefore = null;
    unread.takeEqual(Comparator.comparing(TableRow::key), row, report -> note(report, row));
  }

  private void note(TableRow report, TableRow row) {
    latest = latest == null ? report : latest;
    latestOwn = latestOwn == null && report.has(OWN) ? report : latestOwn;
    if (report.writer() == self && (lastWord == null || report.number() > lastWord.number())) {
      lastWord = report;
    }
    if (report.has(IMPORTED) && report.addsTheSameAs(row) && !isLater(report, row)) {
      saidBefore = report;
    }
  }

  private boolean isUnnamed() {
    return asSaved && with.request().sheet == null && with.request().replaces == null;
  }

  private boolean isLater(TableRow report, TableRow row) {
    return report.timeMillis() > rows.timeOf(row);
  }
}
