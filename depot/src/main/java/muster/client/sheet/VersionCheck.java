package muster.client.sheet;

import java.io.IOException;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import muster.client.sheet.Description.Saving;
import muster.client.sheet.ImportRequest.Treatment;
import muster.proof.crypto.Hash;
import muster.proof.log.Op;

/**
 * Decides, for every op, whether a file may follow its sheet's last version unasked. It may only if
 * it is read as that one was, the sheet's history is at hand, and no row goes, or goes back with no
 * later time of its own. All else is listed.
 */
final class VersionCheck {
  static final String GIVE_HUB = "Give --hub, so that the unit reads what it lacks there.";

  /** If the unit lacks the last version's rows, the file has just those up to this line, or 0. */
  final long lastLine;

  /** Whether its times can be set beside the list's earlier ones. If not, they prove nothing. */
  final boolean trustsTimes;

  private final ImportJob job;
  private final CheckedRows rows;
  private final EarlierRows earlier;
  private final EarlierVersions versions;
  private final ChangeList changes;
  private final Description about;

  /** Whether the user has yet to say that the rows which count now should make way. */
  private final boolean asks;

  private final boolean seesHistory;
  private boolean onlyGrew;

  VersionCheck(ImportJob job, CheckedRows rows, EarlierRows earlier) {
    this.job = job;
    this.rows = rows;
    this.earlier = earlier;
    versions = earlier.versions;
    changes = job.changes;
    about = rows.description();
    asks = job.request.replaces == null && (job.request.sheet != null || about.reportsAsSaved());
    KnownImport last = versions.last();
    lastLine = last == null || earlier.hasWhole(last) || about.reportsAsSaved() ? 0 : topOf(last);
    trustsTimes =
        versions.heads().stream()
            .allMatch(one ->
                one.about().reading() == null
                    ? keepsSomeTime()
                    : rows.readsTimesAs(one.about().reading()));
    seesHistory = job.hub != null || earlier.hasHistory();
    onlyGrew = seesHistory && versions.heads().stream().allMatch(this::isInSight);
  }

  /** Once all rows are compared: whether the file has every row that the sheet has ever had. */
  boolean onlyGrew() {
    return onlyGrew;
  }

  boolean listsDropped() {
    return asks && job.request.sheet != null && !versions.undone();
  }

  /**
   * Lists what keeps the file from being compared row by row. Returns the time that a new row may
   * then have had before, or {@code Long.MAX_VALUE}.
   */
  long compareWhole() throws IOException {
    KnownImport last = versions.last();
    if (asks && last != null && !versions.undone() && !about.isReadAs(last.about())) {
      changes.add(
          "It has another op or other columns than import %s, which has %,d rows to %s."
              .formatted(
                  last.text(),
                  last.about().rows(),
                  Objects.requireNonNull(last.about().op()).text()),
          "If it is another list, give it a name of its own with --sheet.");
    }
    lastImport(one -> last == null ? one.about().path().equals(about.path()) : one.equals(last))
        .ifPresent(before -> rows.omitted.listNew(before, changes));
    lastImport(one -> last == null && about.op() == Op.SET && hasRowsOrPathOf(one))
        .filter(before -> job.request.replaces == null && isReadOtherwise(before))
        .ifPresent(before ->
            changes.add(
                "It reads times in another way than import %s, which seems to be of the same list."
                    .formatted(before.text()),
                "Check --zone and --date-format. To correct that import, give --replaces."));
    long unseenMillis = Long.MAX_VALUE;
    boolean restored = job.notes.mayLackImports();
    if (restored
        ? job.request.sheet != null
        : about.reportsAsSaved() && job.notes.mayLackInheritedImports()) {
      changes.add(
          "This unit %s, so it may not know the latest version of this list."
              .formatted(restored ? "was restored or copied" : "has a new key"),
          GIVE_HUB);
      unseenMillis = last == null ? unseenMillis : last.about().lastMillis();
    }
    for (KnownImport one : versions.heads()) {
      if (!isInSight(one)) {
        unseenMillis = versions.oldestMillis();
        if (asks) {
          changes.add(
              "It replaces import %s by %s, whose %,d rows this unit cannot compare with it."
                  .formatted(one.id(), changes.nameOf(one.writer()), one.about().rows()),
              job.hub == null ? GIVE_HUB : ChangeList.IF_STALE);
        }
      }
    }
    return unseenMillis;
  }

  private boolean isReadOtherwise(KnownImport before) {
    Description.Reading its = before.about().reading();
    if (its != null) {
      return !rows.readsTimesAs(its);
    }
    // Release 0.5.0 did not note that, but the very same cells must give the same times.
    return job.standing()
        .map(KnownImport::about)
        .filter(one -> one.timed() && about.timed() && one.cells() == about.cells())
        .anyMatch(one -> one.firstMillis() != about.firstMillis());
  }

  /** Release 0.5.0 did not note how it read times. Another zone would have moved all of them. */
  private boolean keepsSomeTime() {
    if (about.op() != Op.SET || !rows.mayMisreadTimes()) {
      return true;
    }
    Comparator<TableRow> order =
        Comparator.comparing(TableRow::key).thenComparingLong(TableRow::timeMillis);
    RowCursor unread = new RowCursor(job.sorts.sorted(earlier, order));
    return rows.sortedBy(order).stream().anyMatch(row -> unread.takeEqual(order, row, _ -> {}) > 0);
  }

  private Optional<KnownImport> lastImport(Predicate<KnownImport> test) {
    return job.known.all().stream()
        .filter(one -> one.kind().equals(job.request.kind) && test.test(one))
        .max(Comparator.comparingLong(KnownImport::timeMillis));
  }

  private boolean hasRowsOrPathOf(KnownImport one) {
    return one.about().path().equals(about.path())
        || !Collections.disjoint(one.about().someRows(), about.someRows());
  }

  /** Takes each key and name that the file or an earlier version has. */
  void compare(RowHistory past) {
    TableRow row = past.row;
    TableRow last = past.last;
    TableRow rival = past.rival;
    if (row == null) {
      onlyGrew = false;
      TableRow gone = last != null ? last : rival;
      // Which undated adds are gone shows only once they have been paired.
      if (gone != null && listsDropped() && !about.addsWithoutTimes()) {
        changes.addDropped(changes.textOf(gone));
      }
      return;
    }
    onlyGrew &=
        past.said.values().stream().noneMatch(old -> differs(old, row))
            && (past.newest == null || past.isAfter(past.newest) || !isMoved(past.newest, row));
    if (!asks) {
      return;
    }
    String at = rows.listed(row);
    if (rival != null && !past.isAfter(rival) && differs(rival, row)) {
      changes.addReplaced(at, rival, ", of a rival version");
    }
    // A row that is new, or later than the last one, is still no news if a version has had it.
    boolean seemsNew =
        last == null ? rival == null || rival.has(EarlierRows.DROPPED) : past.isAfter(last);
    if (seemsNew && !past.said.isEmpty()) {
      changes.addReturned(at, past.said.values().iterator().next(), "an earlier version dropped");
    } else if (last != null && !past.isAfter(last)) {
      compareInPlace(past, row, last);
    } else if (last != null && differs(last, row) && !isProvedAfter(row, last)) {
      listUnlessEdited(at, last);
    }
    boolean isAsItWas =
        last == null ? row.number() <= lastLine : !differs(last, row) && !isMoved(last, row);
    if (!seesHistory && !isAsItWas && !(trustsTimes && versions.areAllBefore(row.timeMillis()))) {
      changes.addOnce(
          "This unit lacks some earlier versions of the list, so it cannot tell whether a row comes back.",
          GIVE_HUB);
    }
  }

  /** Takes a row of the file that the last version has too. */
  void noteKept(TableRow row, TableRow old) {
    if (asks && versions.undone()) {
      changes.addReturned(rows.listed(row), old, "was taken back");
    } else if (asks && old.has(EarlierRows.DROPPED)) {
      changes.addReturned(rows.listed(row), old, "a rival version dropped");
    }
  }

  /** A date with no time of day may mean any time until its file was saved. */
  private boolean isProvedAfter(TableRow row, TableRow last) {
    return row.timeMillis() > rows.latestMillis(last.timeMillis(), lastFile().savedMillis());
  }

  /** Takes a changed row whose time does not show that it is the later. */
  private void listUnlessEdited(String at, TableRow last) {
    Saving lastSaving = job.notes.savingOf(Objects.requireNonNull(versions.last()));
    if (!about.hasTabOf(lastFile()) || about.saving().precedes(lastSaving)) {
      changes.addReplaced(at, last, ", which is from another tab or a file that was saved later");
    }
  }

  private Description lastFile() {
    return Objects.requireNonNull(versions.last()).about();
  }

  private void compareInPlace(RowHistory past, TableRow row, TableRow last) {
    noteKept(row, last);
    String at = rows.listed(row);
    if (past.goesBack(row.value(), last.value())) {
      changes.addReplaced(at, last, " with what an earlier version said");
    } else if (isMoved(last, row)) {
      changes.add(
          "%s moves %s to %s."
              .formatted(at, changes.textOf(last), Instant.ofEpochMilli(row.timeMillis())),
          ChangeList.IF_STALE + " If all times have moved, check --zone and --date-format.");
    } else if (about.reportsAsSaved() && differs(last, row)) {
      if (rows.timeOf(row) < last.timeMillis()) {
        changes.addReplaced(at, last, ", though that is later");
      } else if (last.value().isEmpty() && job.request.older != Treatment.KEEP) {
        changes.addOnce(
            "This unit cannot read the list's earlier rows, so it cannot tell which have changed. All keep their old times.",
            "Give --time, or --older keep if every row is true now.");
      } else {
        listUnlessEdited(at, last);
      }
    } else if (differs(last, row)) {
      listUnlessEdited(at, last);
    }
  }

  /** An entry that cannot be read has its value in its name. A count of another proof has none. */
  private boolean differs(TableRow old, TableRow row) {
    return !old.value().equals(row.value()) && (about.op() == Op.SET || !old.value().isEmpty());
  }

  private boolean isMoved(TableRow old, TableRow row) {
    return about.timed() && about.op() != Op.COUNT && old.timeMillis() != row.timeMillis();
  }

  private boolean isInSight(KnownImport head) {
    return earlier.hasWhole(head)
        || (head.equals(versions.last()) && !versions.undone() && lastLine > 0);
  }

  /** With no rows to compare, only its hash can show that the file has that version on top. */
  private long topOf(KnownImport version) {
    SortedRows file = rows.sortedBy(TableRow.BY_LINE);
    long count = version.about().rows();
    return rows.hashes.isVersionOf(Hash.fromHex(version.version()), file.stream().limit(count))
        ? file.lineAt(count - 1)
        : 0;
  }
}
