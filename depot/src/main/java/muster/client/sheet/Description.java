package muster.client.sheet;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.proof.codec.Encoder;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/**
 * What is remembered of an import, to tell whether a later file is the same, a version of it or
 * new. It is the blob of its sheet record, in JSON. What is not known is "" or 0.
 *
 * @param op that of its rows, or null for an undo
 * @param file the name of its file
 * @param path a digest of where that was, with any tab
 * @param content {@link Fingerprint#content}
 * @param cells the start of {@link Fingerprint#cells}
 * @param someRows the same of a few single rows
 * @param timed whether its times came from a column
 * @param byName whether its rows took their names from a column
 * @param written how many records its parts have
 * @param seed what the names of its other rows are made from, which outlasts a change of the
 *     sheet's name
 * @param renamedTo for the undo that a renaming leaves, the id of the import under the new name.
 *     The seed has gone there too.
 * @param skipped some or all of the reports that were left out, if there are any
 * @param absent null unless it has adds with no times, and is of release 0.5 or later
 * @param reading null before release 0.5.1
 */
record Description(
    @Nullable Op op,
    String file,
    String path,
    long savedMillis,
    String content,
    long cells,
    List<Long> someRows,
    boolean timed,
    boolean byName,
    long firstMillis,
    long lastMillis,
    long rows,
    long written,
    String seed,
    @Nullable String renamedTo,
    @Nullable List<SkippedRow> skipped,
    @Nullable Absences absent,
    @Nullable Reading reading) {
  /**
   * None of this comes from cells that a protected kind hides.
   *
   * @param columns a digest of the columns that its records come from
   * @param tab a digest of the tab that was named
   * @param someLoads a sample of the hashes of its adds' keys, amounts and times
   * @param omitted {@link OmittedRows#counts}
   * @param cites whether its version covers cells that its rows cite. A late encryption reads this
   *     from the JSON, and then keys that version
   * @param onlyGrew whether it has every row that its sheet has ever had
   * @param statedMillis when a workbook says that it was saved, or else its file's date
   * @param zone {@link RowMapping#zone}
   * @param dateOrder {@link RowMapping#dateOrder}
   * @param chance {@link UnnamedWaybills#chance}
   */
  record Reading(
      String columns,
      String tab,
      List<Long> someLoads,
      Map<Integer, Integer> omitted,
      boolean cites,
      boolean onlyGrew,
      long statedMillis,
      @Nullable String zone,
      @Nullable String dateOrder,
      @Nullable Map<Long, Integer> chance) {
    Reading {
      Stream.of(columns, tab, someLoads, omitted).forEach(Objects::requireNonNull);
    }
  }

  /** When a file was saved, by its date and by what it says itself. Either shows it the older. */
  record Saving(long fileMillis, long statedMillis) {
    boolean precedes(Saving other) {
      return fileMillis < other.fileMillis || statedMillis < other.statedMillis;
    }

    Saving latest(Saving other) {
      return new Saving(
          Math.max(fileMillis, other.fileMillis), Math.max(statedMillis, other.statedMillis));
    }
  }

  static final Description UNDO = ofUndo("", null);

  Description {
    Stream.of(file, path, content, someRows, seed).forEach(Objects::requireNonNull);
    someRows = List.copyOf(someRows);
    skipped = skipped == null || skipped.isEmpty() ? null : List.copyOf(skipped);
  }

  static Description ofUndo(String seed, @Nullable String successor) {
    return new Description(
        null, "", "", 0, "", 0, List.of(), false, false, 0, 0, 0, 0, seed, successor, null, null,
        null);
  }

  /** Any program may have written the record. */
  static Description of(FieldRecord sheet) {
    try {
      return Objects.requireNonNullElse(
          ApiJson.MAPPER.readValue(sheet.blob(), Description.class), UNDO);
    } catch (IOException _) {
      return UNDO;
    }
  }

  static String digestOf(String path) {
    return Fingerprint.digits(new Encoder().text(path));
  }

  /** Whether it says how things stand as its file is saved, so that the same rows can be news. */
  boolean reportsAsSaved() {
    return op == Op.SET && !timed;
  }

  /** How many rows {@code --older skip} left out. */
  long leftOut() {
    return Math.max(0, rows - written);
  }

  boolean addsWithoutTimes() {
    return op == Op.ADD && !timed;
  }

  /** Whether the other is of this one's file, which has not been saved since. */
  boolean hasSavingOf(Description other) {
    return file.equals(other.file) && other.savedMillis <= savedMillis;
  }

  /** Whether both have one op, and take their records from the same columns. */
  boolean isReadAs(Description other) {
    return op == other.op
        && timed == other.timed
        && byName == other.byName
        && (reading == null
            || other.reading == null
            || reading.columns.equals(other.reading.columns));
  }

  boolean hasTabOf(Description other) {
    return reading == null || other.reading == null || reading.tab.equals(other.reading.tab);
  }

  Saving saving() {
    return new Saving(savedMillis, reading == null ? savedMillis : reading.statedMillis);
  }

  /** Whether its sheet's earlier versions have nothing to add to what it says of them. */
  boolean holdsHistory() {
    return (absent != null && !byName) || (reading != null && reading.onlyGrew);
  }

  /** Whether most rows of one are in the other, by their cells or by what they add and when. */
  boolean sharesMostRowsWith(Description other) {
    // With no time, a few loads are equal by chance.
    return shareMost(someRows, other.someRows, 1)
        || (reading != null
            && other.reading != null
            && shareMost(reading.someLoads, other.reading.someLoads, timed ? 1 : 3));
  }

  private static boolean shareMost(List<Long> one, List<Long> other, int least) {
    // A sample that is not the whole file has all its hashes up to the highest.
    long limit = Math.min(sampledUpTo(one), sampledUpTo(other));
    long mine = one.stream().filter(hash -> hash <= limit).count();
    long its = other.stream().filter(hash -> hash <= limit).count();
    long shared = one.stream().filter(other::contains).count();
    return shared >= least
        && (2 * shared > Math.min(mine, its) || shared >= CheckedRows.SOME_ROWS / 2);
  }

  private static long sampledUpTo(List<Long> sample) {
    return sample.size() < CheckedRows.SOME_ROWS ? Long.MAX_VALUE : sample.getLast();
  }
}
