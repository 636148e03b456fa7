package muster.cli.table;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.Op;
import muster.proof.merge.SharedIds;
import org.jspecify.annotations.Nullable;

/**
 * One import. An undo is an import of no rows, in place of another.
 *
 * @param content the {@link Fingerprint} of its rows, or "" if the entry was made from the log
 * @param cells the fingerprint of its cells alone, or ""
 * @param someRows the lowest of its {@link CheckedRows#timedRows}, if they are known
 * @param timed whether its times came from a column
 * @param fileMillis the time that its file had, or 0 if that is not known
 * @param lastFileMillis that, or the time of a later saving for which it stands
 * @param from no row lies before this position
 * @param to the position after its records, or 0 if their append was not seen to end
 */
@JsonIgnoreProperties("starts")
record ImportEntry(
    int version,
    String id,
    String content,
    String cells,
    List<Long> someRows,
    String file,
    String kind,
    Op op,
    boolean timed,
    long fileMillis,
    long lastFileMillis,
    long rows,
    long from,
    long to,
    @Nullable String replacedBy) {
  /** Version 1 also has {@code starts}, and its rows were made under looser rules. */
  static final int VERSION = 2;

  private static final int SOME_ROWS = 64;

  ImportEntry {
    someRows = Objects.requireNonNullElse(someRows, List.of());
  }

  static ImportEntry of(String id, Sheet sheet) {
    CheckedRows rows = sheet.rows();
    return new ImportEntry(
        VERSION,
        id,
        rows.fingerprint().rows().hex(),
        rows.fingerprint().cells().hex(),
        Arrays.stream(rows.timedRows()).limit(SOME_ROWS).boxed().toList(),
        sheet.path(),
        rows.kind(),
        rows.op(),
        rows.hasTimes(),
        sheet.fileMillis(),
        sheet.fileMillis(),
        rows.count(),
        0,
        0,
        null);
  }

  /** It starts alike for the same rows at any unit, so that readers can tell if two have them. */
  static String idOf(Hash content) {
    return Hash.of(new Encoder().hash(content).text(""))
        .hex()
        .substring(0, SharedIds.CONTENT_DIGITS);
  }

  /** What is added to an id to tell these rows from an earlier time that they came. */
  static String suffixOf(String occasion) {
    return SharedIds.suffixOf(occasion);
  }

  ImportEntry undo() {
    String none = Hash.ZERO.hex();
    String undoId = idOf(Hash.ZERO) + suffixOf(id);
    return new ImportEntry(
        VERSION, undoId, none, none, List.of(), file, kind, op, timed, 0, 0, 0, 0, 0, null);
  }

  boolean has(Hash rowsPrint) {
    return content.isEmpty() ? id.startsWith(idOf(rowsPrint)) : content.equals(rowsPrint.hex());
  }

  boolean isLike(ImportEntry other) {
    return kind.equals(other.kind) && op == other.op;
  }

  ImportEntry at(long newFrom, long newTo) {
    return with(lastFileMillis, newFrom, newTo, replacedBy);
  }

  ImportEntry standingFor(Sheet later) {
    return with(later.fileMillis(), from, to, replacedBy);
  }

  ImportEntry replaced(@Nullable String successor) {
    return with(lastFileMillis, from, to, successor);
  }

  private ImportEntry with(long lastMillis, long newFrom, long newTo, @Nullable String successor) {
    return new ImportEntry(
        version,
        id,
        content,
        cells,
        someRows,
        file,
        kind,
        op,
        timed,
        fileMillis,
        lastMillis,
        rows,
        newFrom,
        newTo,
        successor);
  }
}
