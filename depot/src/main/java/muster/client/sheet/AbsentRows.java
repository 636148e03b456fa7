package muster.client.sheet;

import static muster.client.sheet.EarlierRows.BY_NAME;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Dates the new rows of a file of adds with no times. A row that may be an absent one, mended or
 * not, is listed and takes that row's time. A count since then finds it late and is in doubt, where
 * it would otherwise add the goods again.
 */
final class AbsentRows {
  /** Past this many, any new row may be one of the rest. */
  private static final int MOST_COMPARED = 20_000;

  private static final int MOST_PASSED_ON = 200;
  private static final long NEVER = Long.MAX_VALUE;
  private static final String IF_NEW =
      "A key that was counted since then will be in doubt. If no new row is an old delivery, give --separate. If only some are, import those first.";

  enum Source {
    /** The file lacks this row of the last version, or of a rival. */
    GONE,
    DROPPED,
    /** Its import has ended since the unit's last, so this file may well be the mended one. */
    JUST_UNDONE,
    UNDONE
  }

  private record Content(String key, String amount, int label) {}

  private record Absent(Absences.Row row, Source source, String name) {}

  private static final BinaryOperator<Absent> OLDER =
      BinaryOperator.minBy(Comparator.comparingLong(one -> one.row.millis()));

  private final SheetComparison with;
  private final ChangeList changes;
  private final SortedRows news;

  /** Whether an import from this very path has just been taken back. */
  private final boolean isUndoneFile;

  /** Of equal rows, the oldest is first. */
  private final Map<Content, Deque<Absent>> absent = new LinkedHashMap<>();

  /** Those of other imports, which are not absent if the last version has them too. */
  private final Map<Content, Deque<Absent>> elsewhere = new LinkedHashMap<>();

  /** Those that one rival has, and another has dropped. */
  private final Set<Content> disputed = new HashSet<>();

  private final Map<Source, Long> uncomparedMillis = new EnumMap<>(Source.class);
  private long anyMillis = NEVER;
  private int compared;

  /** The rest is about the absent rows of which the file has no exact copy. */
  private final List<Absent> left = new ArrayList<>();

  private final Map<Integer, Long> goneMillisByLabel = new HashMap<>();
  private final Map<Integer, Absent> byLabel = new HashMap<>();
  private final Map<String, Absent> byAmount = new HashMap<>();
  private final Set<Integer> labelsAsked = new HashSet<>();
  private final Set<String> amountsAsked = new HashSet<>();

  AbsentRows(SheetComparison with, boolean isUndoneFile) {
    this.with = with;
    this.isUndoneFile = isUndoneFile;
    changes = with.changes();
    news = with.sorts().by(TableRow.BY_LINE);
  }

  boolean isEmpty() {
    return compared == 0 && anyMillis == NEVER;
  }

  void add(Absences.Row row, Source source) {
    add(new Absent(row, source, ""), source == Source.UNDONE);
  }

  /** Takes one of the {@link EarlierRows}. */
  void add(TableRow row, Source source) {
    if (row.has(EarlierRows.DROPPED) && compared < MOST_COMPARED) {
      disputed.add(contentOf(row));
    }
    int label = labelOf(row);
    boolean isRecent = source != Source.DROPPED;
    boolean byLabel = isRecent || label != 0;
    Absences.Row gone =
        new Absences.Row(
            row.key(), row.value(), label, row.timeMillis(), row.writer(), byLabel, isRecent);
    add(
        new Absent(gone, source, row.has(BY_NAME) ? row.name() : ""),
        row.has(EarlierRows.IN_RIVAL | EarlierRows.IN_ENDED));
  }

  /** Notes that any new row may be of that time, for a reason that has been listed. */
  void addUnseen(long millis) {
    anyMillis = Math.min(anyMillis, millis);
  }

  /**
   * Takes a row of the file that the last version has, and returns the time at which a rival has
   * it, or {@code Long.MAX_VALUE}.
   */
  long addKept(TableRow row) {
    Deque<Absent> equals = elsewhere.isEmpty() ? null : elsewhere.get(contentOf(row));
    Absent same = equals == null ? null : equals.pollLast();
    return same != null && same.source == Source.GONE ? same.row.millis() : NEVER;
  }

  /** Takes a row of the file whose name shows which earlier one it is. */
  void addNamed(TableRow row) {
    absent.remove(contentOf(row));
    long _ = addKept(row);
  }

  void addNew(TableRow row) {
    news.add(row);
  }

  /** Once all rows are added, gives each new one. It has a time only if it may be an absent one. */
  void date(Consumer<TableRow> action) {
    elsewhere.values().forEach(equals -> equals.forEach(one -> put(absent, one)));
    Map<Integer, Long> newByLabel = new HashMap<>();
    absent.keySet().forEach(content -> newByLabel.put(content.label, 0L));
    SortedRows others = with.sorts().by(TableRow.BY_LINE);
    SortedRows copies = with.sorts().by(TableRow.BY_LINE);
    for (TableRow row : news) {
      Deque<Absent> equals = absent.get(contentOf(row));
      if (equals == null || equals.isEmpty()) {
        newByLabel.computeIfPresent(labelOf(row), (_, rows) -> rows + 1);
        others.add(row);
      } else {
        // Nothing shows which of several equal rows it is.
        long oldestMillis = equals.getFirst().row.millis();
        copies.add(row.dated(mayBeCopy(row, equals.removeLast()) ? oldestMillis : NEVER));
      }
    }
    absent.values().forEach(equals -> equals.forEach(one -> leave(one, newByLabel)));
    uncomparedMillis.forEach(
        (source, millis) -> leave(new Absent(Absences.Row.any(millis), source, ""), newByLabel));
    boolean allNew = with.request().separate;
    copies.forEach(
        row -> action.accept(dated(row, Math.min(row.timeMillis(), allNew ? NEVER : anyMillis))));
    for (TableRow row : others) {
      long millis = mendedMillis(row);
      action.accept(dated(row, allNew ? NEVER : millis));
    }
  }

  /** What is still absent once the file is imported. */
  Absences left(List<Integer> ended, boolean holdersRead) {
    List<Absences.Row> dropped = new ArrayList<>();
    List<Absences.Row> undone = new ArrayList<>();
    for (Absent one : left) {
      Absences.Row row = one.row;
      boolean amountAsked = amountsAsked.contains(row.amount());
      if (one.source == Source.GONE) {
        dropped.add(row);
      } else if (!(row.standsForMany() && amountAsked)) {
        boolean labelAsked = !row.standsForMany() && labelsAsked.contains(row.label());
        (one.source == Source.DROPPED ? dropped : undone)
            .add(row.narrowed(labelAsked, amountAsked));
      }
    }
    return new Absences(shortened(dropped), shortened(undone), ended, holdersRead);
  }

  private boolean mayBeCopy(TableRow row, Absent same) {
    if (with.request().separate) {
      return same.source == Source.GONE;
    }
    if (same.source == Source.DROPPED
        || same.source == Source.UNDONE
        || (same.source == Source.GONE && disputed.contains(contentOf(row)))) {
      changes.add(with.rows().listed(row) + " may bring back " + textOf(same) + ".", IF_NEW);
    }
    return true;
  }

  private void leave(Absent one, Map<Integer, Long> newByLabel) {
    Absences.Row row = one.row;
    // Unless a new row has its name or its other cells, it may have become any.
    boolean isOfThisFile =
        one.source == Source.GONE || (one.source == Source.JUST_UNDONE && isUndoneFile);
    boolean isTraced =
        isOfThisFile && !row.standsForMany() && newByLabel.merge(row.label(), -1L, Long::sum) >= 0;
    if (one.source == Source.GONE) {
      if (with.check().listsDropped()) {
        changes.addDropped(textOf(one));
      }

      goneMillisByLabel.merge(row.label(), row.millis(), Math::min);
      addUnseen(isTraced ? NEVER : row.millis());
    } else {
      if (row.byLabel() && !row.standsForMany()) {
        byLabel.merge(row.label(), one, OLDER);
      }
      if (row.byAmount()) {
        byAmount.merge(isOfThisFile && !isTraced ? "" : row.amount(), one, OLDER);
      }
    }
    boolean isSettled = isTraced && one.source == Source.GONE;
    left.add(new Absent(row.narrowed(isSettled, isSettled), one.source, ""));
  }

  /** The oldest time of the absent rows of which this may be the mended form. */
  private long mendedMillis(TableRow row) {
    int label = labelOf(row);
    Absent labelled = byLabel.get(label);
    List<Absent> like =
        Stream.of(labelled, byAmount.get(row.value()), byAmount.get(""))
            .filter(Objects::nonNull)
            .toList();
    if (labelled != null) {
      labelsAsked.add(label);
    }
    Stream.of(row.value(), "").filter(byAmount::containsKey).forEach(amountsAsked::add);
    long goneMillis = Math.min(anyMillis, goneMillisByLabel.getOrDefault(label, NEVER));
    String source =
        !like.isEmpty() && !isPlainMend(labelled, row)
            ? textOf(like.getFirst())
            : goneMillis != NEVER && !goneMillisByLabel.isEmpty() && with.check().listsDropped()
                ? "a row that it drops"
                : null;
    if (source != null && !with.request().separate) {
      changes.add(
          "%s, \"%s\" %s, may be what has become of %s."
              .formatted(with.rows().listed(row), row.key(), row.value(), source),
          IF_NEW);
    }
    return like.stream().mapToLong(one -> one.row.millis()).reduce(goneMillis, Math::min);
  }

  /** To undo an import, mend one cell and import it again needs no word. */
  private static boolean isPlainMend(@Nullable Absent labelled, TableRow row) {
    return labelled != null
        && labelled.source == Source.JUST_UNDONE
        && labelled.row.label() != 0
        && (labelled.row.key().equals(row.key()) || labelled.row.amount().equals(row.value()));
  }

  private static TableRow dated(TableRow row, long millis) {
    return row.dated(millis == NEVER ? 0 : millis).tagged(0);
  }

  private void add(Absent one, boolean mayBeKept) {
    if (compared++ >= MOST_COMPARED || one.row.standsForMany()) {
      uncomparedMillis.merge(one.source, one.row.millis(), Math::min);
    } else {
      put(mayBeKept ? elsewhere : absent, one);
    }
  }

  private static void put(Map<Content, Deque<Absent>> rows, Absent one) {
    Absences.Row row = one.row;
    Deque<Absent> equals =
        rows.computeIfAbsent(
            new Content(row.key(), row.amount(), row.label()), _ -> new ArrayDeque<>(1));
    if (!equals.isEmpty() && row.millis() < equals.getFirst().row.millis()) {
      equals.addFirst(one);
    } else {
      equals.addLast(one);
    }
  }

  private String textOf(Absent one) {
    Absences.Row row = one.row;
    String text =
        row.standsForMany()
            ? "rows from " + Instant.ofEpochMilli(row.millis()) + " on that it cannot compare"
            : changes.textOf(
                new TableRow(
                    row.key(), row.amount(), row.millis(), one.name, 0, row.writer(), BY_NAME));
    return text
        + switch (one.source) {
          case GONE -> "";
          case DROPPED -> ", which an earlier version dropped";
          case JUST_UNDONE, UNDONE -> ", whose import was taken back or cut off";
        };
  }

  private Content contentOf(TableRow row) {
    return new Content(row.key(), row.value(), labelOf(row));
  }

  private int labelOf(TableRow row) {
    if (row.place() == null || row.otherCells() == 0) {
      return row.name().hashCode();
    }
    return row.otherCells() == with.rows().noOtherCells() ? 0 : row.otherCells();
  }

  /** Forgets first those that only an exact copy could be, and lets one stand for any others. */
  private static List<Absences.Row> shortened(List<Absences.Row> rows) {
    Predicate<Absences.Row> isOpen = row -> row.byLabel() || row.byAmount();
    rows.sort(
        Comparator.comparing((Absences.Row row) -> !isOpen.test(row))
            .thenComparingLong(row -> -row.millis()));
    List<Absences.Row> kept =
        new ArrayList<>(rows.subList(0, Math.min(rows.size(), MOST_PASSED_ON)));
    rows.stream()
        .skip(MOST_PASSED_ON)
        .filter(isOpen)
        .mapToLong(Absences.Row::millis)
        .min()
        .ifPresent(millis -> kept.add(Absences.Row.any(millis)));
    return kept;
  }
}
