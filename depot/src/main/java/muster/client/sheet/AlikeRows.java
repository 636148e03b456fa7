package muster.client.sheet;

import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import muster.proof.log.Op;

/**
 * Refuses a file that may be another version of an earlier import, when the user has not said
 * whether it is. Under {@code add} and {@code log}, both would count.
 */
final class AlikeRows {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final long MINUTE_MILLIS = Duration.ofMinutes(1).toMillis();
  private static final int NEW_ROW = -1;

  /** What an edit, or a spreadsheet's own spelling, is likely to leave alone in some row. */
  private enum Likeness {
    KEY(""),
    AMOUNT(" with one amount"),
    /** Spreadsheets drop seconds. */
    MINUTE(" at one time"),
    /** Another zone moves a time by less than a day. The next day's equal row is a whole day on. */
    VALUE_IN_A_DAY(" with one value within a day"),
    /** Not enough in one row, but enough in all the rows of an import. */
    VALUE("");

    final String text;

    Likeness(String text) {
      this.text = text;
    }

    /** Alike rows get fingerprints with the same key, name and value, less than a day apart. */
    TableRow fingerprintOf(TableRow row) {
      String value =
          switch (this) {
            case KEY -> "";
            case MINUTE -> Long.toString(Math.floorDiv(row.timeMillis(), MINUTE_MILLIS));
            case AMOUNT, VALUE, VALUE_IN_A_DAY -> row.value();
          };
      long millis = this == VALUE_IN_A_DAY ? row.timeMillis() : 0;
      return new TableRow(row.key(), value, millis, name(), row.number(), 0, row.tag());
    }
  }

  private final ImportJob job;
  private final CheckedRows rows;
  private final Description about;
  private final List<KnownImport> rivals;
  private final boolean separate;

  /**
   * For each rival: how many of its rows were seen, and how many have a new row's key and value.
   */
  private final long[] seen;

  private final long[] matched;

  /** With {@code --separate}, only a file that has all of a rival's rows is refused. */
  AlikeRows(ImportJob job, CheckedRows rows, List<KnownImport> rivals) {
    this.job = job;
    this.rows = rows;
    this.about = rows.description();
    this.rivals = rivals;
    this.separate = job.request.separate;
    seen = new long[rivals.size()];
    matched = new long[rivals.size()];
  }

  void requireNone() throws IOException {
    if (!separate) {
      compareFiles();
    }
    List<Set<Likeness>> tests = rivals.stream().map(this::testsOf).toList();
    Set<Likeness> anyTests = EnumSet.noneOf(Likeness.class);
    tests.forEach(anyTests::addAll);
    if (anyTests.isEmpty()) {
      return;
    }
    SortedRows fingerprints =
        job.sorts.by(
            TableRow.BY_FACT
                .thenComparing(TableRow::value)
                .thenComparingLong(TableRow::timeMillis));
    // The unit cannot read its earlier protected rows, so any two values may be the same.
    boolean isBlind = rows.hidesValues() && !separate;
    BiConsumer<TableRow, Set<Likeness>> add =
        (row, its) ->
            its.forEach(
                test -> fingerprints.add(test.fingerprintOf(isBlind ? row.valued("") : row)));
    rows.forEach(row -> add.accept(row.tagged(NEW_ROW), anyTests));
    job.own.visitRowsOf(
        rivals,
        row -> {
          seen[row.tag()]++;
          add.accept(row, tests.get(row.tag()));
        });
    compareFingerprints(fingerprints);
    fingerprints.close();
    for (int i = 0; i < rivals.size(); i++) {
      compareCounts(i, tests.get(i));
    }
  }

  private void compareFiles() {
    Map<Long, KnownImport> byCells = new HashMap<>();
    for (KnownImport rival : rivals) {
      if (rival.about().path().equals(about.path())) {
        throw refusal(rival, "it has the same name");
      }
      if (rival.about().cells() == about.cells()) {
        throw refusal(rival, "it has the same cells");
      }
      rival.about().someRows().forEach(cells -> byCells.put(cells, rival));
    }
    if (!byCells.isEmpty()) {
      rows.forEach(row -> {
        KnownImport rival = byCells.get(row.cells());
        if (rival != null) {
          throw refusal(rival, rows.at(row) + " has the same cells as a row of that");
        }
      });
    }
  }

  private Set<Likeness> testsOf(KnownImport rival) {
    Description other = rival.about();
    boolean timed = about.timed() && other.timed();
    Set<Likeness> tests = EnumSet.noneOf(Likeness.class);
    if (separate) {
      return !timed || isNear(other) ? EnumSet.of(Likeness.VALUE) : tests;
    }
    if (!timed) {
      // An old import's note may be lost, and its every amount may have been mended.
      boolean mayBeMended = rival.old() && !about.timed();
      tests.add(about.op() == Op.ADD && !mayBeMended ? Likeness.AMOUNT : Likeness.KEY);
    }
    if (about.timed() && isNear(other) && (other.timed() || other.file().isEmpty())) {
      tests.add(Likeness.MINUTE);
    }
    // With no hashes of its cells, only its records show an import whose dates were read otherwise.
    if (timed && other.someRows().isEmpty()) {
      tests.add(Likeness.VALUE);
      if (isNear(other)) {
        tests.add(Likeness.VALUE_IN_A_DAY);
      }
    }
    return tests;
  }

  private boolean isNear(Description other) {
    return other.firstMillis() - DAY_MILLIS < about.lastMillis()
        && about.firstMillis() < other.lastMillis() + DAY_MILLIS;
  }

  /** Of equal fingerprints, those of the new rows come first. */
  private void compareFingerprints(SortedRows fingerprints) {
    TableRow lastNew = null;
    TableRow lastOld = null;
    for (TableRow fingerprint : fingerprints) {
      lastNew = fingerprint.tag() == NEW_ROW ? fingerprint : lastNew;
      lastOld = fingerprint.tag() == NEW_ROW ? lastOld : fingerprint;
      if (lastNew != null && lastOld != null && areAlike(lastNew, lastOld)) {
        Likeness likeness = Likeness.valueOf(lastNew.name());
        if (likeness != Likeness.VALUE) {
          throw refusal(rivals.get(lastOld.tag()), bothHave(lastNew, likeness));
        }
        matched[lastOld.tag()]++;
        lastOld = null;
      }
    }
  }

  private static boolean areAlike(TableRow one, TableRow other) {
    return one.addsTheSameAs(other)
        && one.name().equals(other.name())
        && Math.abs(one.timeMillis() - other.timeMillis()) < DAY_MILLIS;
  }

  private void compareCounts(int index, Set<Likeness> tests) {
    KnownImport rival = rivals.get(index);
    long itsRows = rival.about().rows();
    // A fixed ration has the same rows each day, but no more of them.
    if (separate
        ? matched[index] >= Math.min(itsRows, about.rows())
        : matched[index] >= itsRows && about.rows() > itsRows) {
      throw refusal(rival, "their rows have the same keys and values");
    }
    boolean mayOverlap = !(about.timed() && rival.about().timed()) || isNear(rival.about());
    if (!tests.isEmpty() && mayOverlap && !separate && seen[index] < rival.about().written()) {
      if (!rival.old()
          && itsRows <= CheckedRows.SAMPLE_FINGERPRINTS
          && tests.equals(Set.of(Likeness.AMOUNT))) {
        compareSample(rival);
        return;
      }
      String how = job.own.hub() == null ? "not seen without --hub" : "not at hand";
      throw refusal(rival, "some rows of that are " + how);
    }
  }

  /** The sheet record of a short import has a fingerprint for each of its amounts. */
  private void compareSample(KnownImport rival) {
    Set<Integer> fingerprints = Set.copyOf(rival.content().sample());
    rows.forEach(row -> {
      if (fingerprints.contains((int) row.fingerprint())) {
        throw refusal(rival, bothHave(row, Likeness.AMOUNT));
      }
    });
  }

  private String bothHave(TableRow row, Likeness likeness) {
    return "both have \"%s\"%s (%s)".formatted(row.key(), likeness.text, rows.at(row));
  }

  private ImportRefusedException refusal(KnownImport rival, String cause) {
    return new ImportRefusedException(
        "%s may be a version of import %s, since %s. Both would count."
            .formatted(rows.file.path(), rival.text(), cause),
        "If it is a newer version, give --replaces %s. If all its rows are new, give --separate%s."
            .formatted(rival.id(), separate ? ", and --sheet with a name" : ""));
  }
}
