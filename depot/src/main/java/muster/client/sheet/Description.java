package muster.client.sheet;

import java.io.IOException;
import java.util.List;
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
 * @param path a digest of where that was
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
    @Nullable Absences absent) {
  static final Description UNDO = ofUndo("", null);

  Description {
    Stream.of(file, path, content, someRows, seed).forEach(Objects::requireNonNull);
    someRows = List.copyOf(someRows);
    skipped = skipped == null || skipped.isEmpty() ? null : List.copyOf(skipped);
  }

  static Description ofUndo(String seed, @Nullable String successor) {
    return new Description(
        null, "", "", 0, "", 0, List.of(), false, false, 0, 0, 0, 0, seed, successor, null, null);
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

  /**
   * Whether, by the samples of their cells, one has all the rows of the other, or they share half.
   */
  boolean sharesMostRowsWith(Description other) {
    if (someRows.isEmpty() || other.someRows.isEmpty()) {
      return false;
    }
    // A sample that is not the whole file has all its hashes up to the highest.
    long limit = Math.min(sampledUpTo(), other.sampledUpTo());
    long mine = someRows.stream().filter(hash -> hash <= limit).count();
    long its = other.someRows.stream().filter(hash -> hash <= limit).count();
    long shared = someRows.stream().filter(other.someRows::contains).count();
    return shared > 0 && (shared == Math.min(mine, its) || shared >= CheckedRows.SOME_ROWS / 2);
  }

  private long sampledUpTo() {
    return someRows.size() < CheckedRows.SOME_ROWS ? Long.MAX_VALUE : someRows.getLast();
  }
}
