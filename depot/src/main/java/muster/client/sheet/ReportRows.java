package muster.client.sheet;

import static muster.client.sheet.EarlierRows.IN_LAST;
import static muster.client.sheet.EarlierRows.IN_RIVAL;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/**
 * Compares reports and counts with their sheet's earlier versions, key by key. An unchanged row
 * says nothing new, so it keeps its time. {@link OlderRows} decides which rows may be written.
 */
final class ReportRows {
  /** The tag of a report that the file has had since the time that it now has. */
  static final int UNCHANGED = 1;

  /** The same, but its earlier value cannot be read, so it may as well have changed. */
  static final int UNSURE = 2;

  /** Added to any, if the earlier row was withdrawn, overruled or left out. */
  static final int ENDED = 4;

  /** It was edited at some time since then, which may only have tidied it. */
  static final int EDITED = 8;

  private final SheetComparison with;
  private final ChangeList changes;
  private final CheckedRows rows;
  private final boolean asSaved;
  private final List<Long> holders;
  private final RowCursor unread;
  private final Map<Long, SkippedRow> skipped = new HashMap<>();
  private final boolean skippedMore;
  private @Nullable TableRow held;

  /** The last row before the held one that has its key, and a date with no time of day. */
  private @Nullable TableRow dateOnly;

  /** What the earlier versions said of one key. Of each sort it has the latest row. */
  private final class Past {
    @Nullable TableRow last;
    @Nullable TableRow rival;
    @Nullable TableRow own;

    /** One with the file's value, and one with the time of the row that was left out. */
    @Nullable TableRow same;

    @Nullable TableRow skippedAs;
    long supersededMillis = Long.MIN_VALUE;
    boolean hadDateOnly;

    /** The latest time for which versions have given two values. */
    long correctedMillis = Long.MIN_VALUE;

    private @Nullable TableRow newest;

    Past(String key, String value, @Nullable SkippedRow left) {
      unread.takeWhile(
          old -> old.key().equals(key),
          old -> {
            last = old.has(IN_LAST) ? later(last, old) : last;
            rival = old.has(IN_RIVAL) ? later(rival, old) : rival;
            own = holders.contains(old.writer()) ? later(own, old) : own;
            same = old.value().equals(value) ? later(same, old) : same;
            skippedAs = left != null && left.sinceMillis() == old.timeMillis() ? old : skippedAs;
            hadDateOnly |= dateOnly != null && isLastVersionOf(dateOnly, old);
            if (newest != null
                && newest.timeMillis() == old.timeMillis()
                && !newest.addsTheSameAs(old)) {
              correctedMillis = old.timeMillis();
            }
            newest = later(newest, old);
            if (old.has(EarlierRows.SUPERSEDED)) {
              supersededMillis = Math.max(supersededMillis, old.timeMillis());
            }
          });
    }

    int endedSince(TableRow row) {
      return supersededMillis >= row.timeMillis() ? ENDED : 0;
    }

    private static TableRow later(@Nullable TableRow one, TableRow other) {
      return one != null && one.timeMillis() > other.timeMillis() ? one : other;
    }
  }

  ReportRows(SheetComparison with, List<Long> holders) {
    this.with = with;
    this.holders = holders;
    changes = with.changes();
    rows = with.rows();
    asSaved = rows.description().reportsAsSaved();
    unread = new RowCursor(with.earlier());
    KnownImport last = with.last();
    if (last != null && last.about().skipped() != null) {
      last.about().skipped().forEach(row -> skipped.put(row.key(), row));
    }
    skippedMore = last != null && last.about().leftOut() > skipped.size();
  }

  /** Gives the rows in the order of their keys, and then of their times. */
  void forEach(Consumer<TableRow> action) {
    rows.forEach(row -> {
      if (held != null && held.key().equals(row.key())) {
        dateOnly = rows.hasOnlyADate(held) ? held : dateOnly;
        action.accept(held);
      } else if (held != null) {
        action.accept(judged(held));
        dateOnly = null;
      }
      held = row.tagged(0);
    });
    action.accept(judged(Objects.requireNonNull(held)));
    dropWhile(_ -> true);
  }

  private void dropWhile(Predicate<String> isLacked) {
    for (TableRow next = unread.peek();
        next != null && isLacked.test(next.key());
        next = unread.peek()) {
      Past past = new Past(next.key(), "", null);
      TableRow gone = past.last != null ? past.last : past.rival;
      if (gone != null && with.listsDropped()) {
        changes.addDropped(changes.textOf(gone));
      }
    }
  }

  /** Takes the latest row of a key. */
  private TableRow judged(TableRow row) {
    dropWhile(key -> key.compareTo(row.key()) < 0);
    SkippedRow left = skipped.isEmpty() ? null : skipped.get(SkippedRow.keyOf(row));
    Past past = new Past(row.key(), row.value(), left);
    TableRow last = past.last;
    TableRow kept = last != null && last.value().equals(row.value()) ? last : null;
    if (kept != null) {
      with.noteKept(row, kept);
    }
    if (with.request().op == Op.COUNT) {
      return kept == null ? row : rows.countedAt(row, kept.timeMillis());
    }
    if (dateOnly != null && !dateOnly.value().equals(row.value())) {
      listIfUnordered(row, dateOnly, past);
    }
    if (left != null) {
      boolean isHidden = left.cells() == SkippedRow.AS_WRITTEN;
      Long old = isHidden ? printOf(past.skippedAs) : Long.valueOf(left.cells());
      return asSaved ? comparedWith(old, row.dated(left.sinceMillis()), ENDED) : row;
    }
    if (with.asks()) {
      listIfStale(row, past);
    }
    if (!asSaved) {
      boolean isKept = past.same != null && past.same.timeMillis() == row.timeMillis();
      TableRow old = isKept ? past.same : last;
      return old == null || old.timeMillis() != row.timeMillis()
          ? row
          : row.withCells(old.writer() == holders.getLast() ? old.number() : -1)
              .tagged((isKept ? UNCHANGED : EDITED) | past.endedSince(row));
    }
    if (last == null) {
      return skippedMore ? row.dated(1).tagged(UNSURE) : row;
    }
    return comparedWith(printOf(last), row.dated(last.timeMillis()), past.endedSince(last));
  }

  /** Lists a key's latest row, once, if one that has only a date may be later still. */
  private void listIfUnordered(TableRow row, TableRow other, Past past) {
    KnownImport last = past.hadDateOnly ? with.last() : null;
    long savedMillis = last == null ? Long.MAX_VALUE : last.about().savedMillis();
    boolean hadBoth = last != null && past.last != null && isLastVersionOf(row, past.last);
    if (!hadBoth && row.timeMillis() <= rows.latestMillis(other.timeMillis(), savedMillis)) {
      changes.addUnordered(rows.listed(row), row, rows.at(other) + ", which has only a date");
    }
  }

  private static boolean isLastVersionOf(TableRow row, TableRow old) {
    return old.has(IN_LAST)
        && old.timeMillis() == row.timeMillis()
        && (old.value().isEmpty() || old.addsTheSameAs(row));
  }

  /** The earlier row is known by its fingerprint, if it can be read at all. */
  private static TableRow comparedWith(@Nullable Long old, TableRow row, int ended) {
    return old == null
        ? row.tagged(UNSURE | ended)
        : row.withCells(old).tagged((old == row.fingerprint() ? UNCHANGED : EDITED) | ended);
  }

  private static @Nullable Long printOf(@Nullable TableRow old) {
    return old == null || old.value().isEmpty() ? null : old.fingerprint();
  }

  /** Lists a row that only seems to have changed, since the file has missed a later version. */
  private void listIfStale(TableRow row, Past past) {
    TableRow last = past.last;
    TableRow rival = past.rival;
    if (last == null && rival == null && past.same != null && asSaved && !skippedMore) {
      changes.addReturned(rows.listed(row), past.same, "an earlier version dropped");
    }
    boolean isNewer = !asSaved && rival != null && row.timeMillis() > rival.timeMillis();
    if (rival != null && !isNewer && !rival.value().equals(row.value())) {
      changes.addReplaced(rows.listed(row), rival, ", of a rival version");
    }
    if (last == null || with.earlier().versions.undone()) {
      return;
    }
    boolean differs = !last.value().equals(row.value());
    if (rows.timeOf(row) < last.timeMillis() && (differs || !asSaved)) {
      changes.addReplaced(rows.listed(row), last, ", though that is later");
    } else if (differs
        && (asSaved || row.timeMillis() == last.timeMillis())
        && !holders.contains(last.writer())) {
      TableRow known = past.own != null ? past.own : past.same;
      if (known != null && known.value().equals(row.value())) {
        changes.addReplaced(rows.listed(row), last, ", with what an earlier version said");
      } else if (!asSaved && past.correctedMillis == row.timeMillis()) {
        changes.addReplaced(rows.listed(row), last, ", which corrected a row of the same time");
      }
    }
  }
}
