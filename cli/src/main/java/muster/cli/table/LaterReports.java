package muster.cli.table;

import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import muster.cli.CommandFailure;
import muster.cli.Output;
import muster.cli.write.Spool;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;

/**
 * Refuses {@code set} rows that would hide a later report of this unit, since a unit's last record
 * of a key is its word. It reads the outbox and the copies of earlier imports, and keeps 24 bytes
 * in memory for each row. Readers are told of any report that the unit no longer has.
 */
final class LaterReports {
  /** Later reports that are kept in mind, in case a record further on supersedes some. */
  private static final int MAX_HELD = 64;

  private final Sheet sheet;

  /** Hashes of the rows' keys, sorted, and the time and value of each key's latest row. */
  private final long[] keys;

  private final long[] millis;
  private final long[] values;

  LaterReports(Sheet sheet) throws IOException {
    this.sheet = sheet;
    CheckedRows rows = sheet.rows();
    keys = new long[Math.toIntExact(rows.count())];
    Spool.Source own = rows.records();
    for (int i = 0; i < keys.length; i++) {
      keys[i] = CheckedRows.keyHash(Objects.requireNonNull(own.next()));
    }
    Arrays.sort(keys);
    millis = new long[keys.length];
    values = new long[keys.length];
    // They come in order of time, and a search finds the same one of equal keys every time.
    own = rows.records();
    for (FieldRecord row; (row = own.next()) != null; ) {
      int index = Arrays.binarySearch(keys, CheckedRows.keyHash(row));
      millis[index] = sheet.timeOf(row);
      values[index] = Hash.of(row.value()).w0();
    }
  }

  /** Whether the unit has said anything else of these keys since that import, or may have. */
  boolean haveOvertaken(ImportEntry earlier, OwnHistory history) throws IOException {
    AtomicBoolean overtaken = new AtomicBoolean();
    OwnHistory.Reach reach =
        history.visit((record, id, superseded) -> {
          boolean own = RowId.importOf(record).equals(earlier.id());
          boolean later = id.position() >= earlier.from();
          if ((own && superseded)
              || (later && differs(record) >= 0)
              || (later
                  && record.supersedes().stream().anyMatch(target -> isIn(earlier, target, id)))) {
            overtaken.set(true);
          }
        });
    return overtaken.get() || reach.from() > earlier.from();
  }

  /** Checks the copies of other imports, which outlast the outbox. */
  void requireNoneIn(List<ImportEntry> rivals, ImportBook book) throws IOException {
    for (ImportEntry earlier : rivals) {
      if (earlier.op() == Op.SET && earlier.kind().equals(sheet.rows().kind())) {
        book.forEachRecord(
            earlier,
            record -> {
              if (wouldBeHidden(record)) {
                throw refusal(
                    record,
                    "import %s (%s)".formatted(earlier.id(), earlier.file()),
                    "--replaces " + earlier.id());
              }
            });
      }
    }
  }

  /** Checks what was written in any other way, and that the unit has not itself superseded. */
  void requireNoneIn(OwnHistory history) throws IOException {
    TreeMap<RecordId, FieldRecord> hidden = new TreeMap<>();
    history.visit((record, id, superseded) -> {
      record.supersedes().forEach(hidden::remove);
      if (!superseded && wouldBeHidden(record) && RowId.importOf(record).isEmpty()) {
        hidden.put(id, record);
        if (hidden.size() > MAX_HELD) {
          hidden.pollFirstEntry();
        }
      }
    });
    if (!hidden.isEmpty()) {
      throw refusal(
          hidden.lastEntry().getValue(), "seq " + hidden.lastKey().position(), "--separate");
    }
  }

  private static boolean isIn(ImportEntry entry, RecordId target, RecordId own) {
    return target.unit() == own.unit()
        && entry.from() <= target.position()
        && target.position() < entry.to();
  }

  private boolean wouldBeHidden(FieldRecord record) {
    int index = differs(record);
    return index >= 0 && millis[index] < record.timeMillis();
  }

  /** The index of the row to whose key this record gives another value, or else -1. */
  private int differs(FieldRecord record) {
    if (record.op() != Op.SET || !record.kind().equals(sheet.rows().kind())) {
      return -1;
    }
    int index = Arrays.binarySearch(keys, CheckedRows.keyHash(record));
    return index >= 0 && values[index] != Hash.of(record.value()).w0() ? index : -1;
  }

  private CommandFailure refusal(FieldRecord later, String where, String option) {
    return CommandFailure.badInput(
        "%s%s would hide a later report of \"%s\", from %s, in %s."
            .formatted(
                sheet.path(),
                sheet.isReport() ? " has no --time and was saved earlier, so it" : "",
                Output.plain(later.key()),
                Instant.ofEpochMilli(later.timeMillis()),
                where),
        "Nothing was written. Leave out the older rows. If they should win, give " + option + ".");
  }
}
