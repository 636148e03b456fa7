package muster.client.sheet;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/**
 * Pairs reports and counts with their sheet's earlier versions, key by key, and tags each with what
 * those show of its age. {@link OlderRows} then sets it beside the unit's other reports.
 */
final class ReportRows {
  /** The tag of a report that is no later than the earlier row, for all that the file shows. */
  static final int AS_OLD = 1;

  /** Added if it has just that row's value. */
  static final int UNCHANGED = 2;

  /** Added if the earlier row was withdrawn, overruled or left out. */
  static final int ENDED = 4;

  /** The file has a later row of its key. */
  static final int PAST = 8;

  /** The last version left it out. */
  static final int LEFT_OUT = 16;

  /** Versions have given it several values under one time, so that time does not date its value. */
  static final int REWORDED = 32;

  private final SheetComparison with;
  private final CheckedRows rows;
  private final Description about;
  private final long self;
  private final RowCursor unread;
  private final Map<Long, SkippedRow> skipped = new HashMap<>();
  private @Nullable TableRow held;

  /** The last row before the held one that has its key, and a date with no time of day. */
  private @Nullable TableRow dateOnly;

  private boolean hadDateOnly;

  ReportRows(SheetComparison with, long self) {
    this.with = with;
    this.self = self;
    rows = with.rows();
    about = rows.description();
    unread = new RowCursor(with.earlier());
    KnownImport last = with.last();
    if (last != null && last.about().skipped() != null) {
      last.about().skipped().forEach(row -> skipped.put(row.key(), row));
    }
  }

  /** Gives the rows in the order of their keys, and then of their times. */
  void forEach(Consumer<TableRow> action) {
    rows.forEach(row -> {
      if (held != null && held.key().equals(row.key())) {
        dateOnly = rows.hasOnlyADate(held) ? held : dateOnly;
        action.accept(held.tagged(PAST));
      } else if (held != null) {
        action.accept(paired(held));
        dateOnly = null;
      }
      held = row.tagged(0).withCells(-1);
    });
    action.accept(paired(Objects.requireNonNull(held)));
    dropWhile(_ -> true);
  }

  private void dropWhile(Predicate<String> isLacked) {
    for (TableRow next = unread.peek();
        next != null && isLacked.test(next.key());
        next = unread.peek()) {
      with.check().compare(historyOf(next.key(), null));
    }
  }

  private RowHistory historyOf(String key, @Nullable TableRow row) {
    RowHistory past =
        new RowHistory(row, about.op() == Op.SET && about.timed() && with.check().trustsTimes);
    hadDateOnly = false;
    unread.takeWhile(
        old -> old.key().equals(key),
        old -> {
          past.add(old);
          hadDateOnly |= dateOnly != null && isLastVersionOf(dateOnly, old);
        });
    // The earlier savings of a file with no name still count.
    if (past.last == null && with.request().sheet == null && with.request().replaces == null) {
      past.last = past.newest;
    }
    return past;
  }

  /** Takes the latest row of a key. */
  private TableRow paired(TableRow row) {
    dropWhile(key -> key.compareTo(row.key()) < 0);
    RowHistory past = historyOf(row.key(), row);
    if (dateOnly != null && !dateOnly.value().equals(row.value())) {
      listIfUnordered(row, dateOnly, past.last);
    }
    SkippedRow left = skipped.isEmpty() ? null : skipped.get(SkippedRow.keyOf(row));
    if (left != null && !(about.timed() && row.timeMillis() > left.sinceMillis())) {
      TableRow written = past.said.get(row.value());
      boolean isSame =
          left.cells() == SkippedRow.AS_WRITTEN
              ? written != null && written.timeMillis() == left.sinceMillis()
              : left.cells() == row.fingerprint();
      return (about.timed() ? row : row.dated(left.sinceMillis()))
          .tagged(AS_OLD | ENDED | LEFT_OUT | (isSame ? UNCHANGED : 0));
    }
    with.check().compare(past);
    TableRow last = past.last;
    if (last == null) {
      return row;
    }
    boolean isSame = last.value().equals(row.value());
    if (about.op() == Op.COUNT) {
      return isSame ? rows.countedAt(row, last.timeMillis()) : row;
    }
    boolean stands = last.writer() == self && !with.earlier().versions.undone();
    TableRow placed = row.withCells(stands ? last.number() : -1);
    if (about.timed() && row.timeMillis() != last.timeMillis()) {
      return placed;
    }
    return placed
        .dated(last.timeMillis())
        .tagged(
            (isSame ? UNCHANGED : 0)
                | (isSame || about.timed() || !isEditOf(last, row) ? AS_OLD : 0)
                | (past.said.size() > 1 && !stands ? REWORDED : 0)
                | (past.supersededMillis >= last.timeMillis() ? ENDED : 0));
  }

  /** Another value shows an edit only if the earlier one was read in the same way, and can be. */
  private boolean isEditOf(TableRow last, TableRow row) {
    Map<String, String> then = RowHistory.cellsOf(last.value());
    Map<String, String> now = RowHistory.cellsOf(row.value());
    return about.isReadAs(Objects.requireNonNull(with.last()).about())
        && !last.value().isEmpty()
        && then.keySet().equals(now.keySet())
        && now.keySet().stream()
            .filter(column -> !rows.selfChanging.has(column))
            .anyMatch(column -> !Objects.equals(now.get(column), then.get(column)));
  }

  /** Lists a key's latest row, once, if one that has only a date may be later still. */
  private void listIfUnordered(TableRow row, TableRow other, @Nullable TableRow lastRow) {
    KnownImport last = hadDateOnly ? with.last() : null;
    long savedMillis = last == null ? Long.MAX_VALUE : last.about().savedMillis();
    boolean hadBoth = last != null && lastRow != null && isLastVersionOf(row, lastRow);
    if (!hadBoth && row.timeMillis() <= rows.latestMillis(other.timeMillis(), savedMillis)) {
      with.changes()
          .addUnordered(rows.listed(row), row, rows.at(other) + ", which has only a date");
    }
  }

  private static boolean isLastVersionOf(TableRow row, TableRow old) {
    return old.has(EarlierRows.IN_LAST)
        && old.timeMillis() == row.timeMillis()
        && (old.value().isEmpty() || old.addsTheSameAs(row));
  }
}
