package muster.cli.table;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import muster.cli.CommandFailure;
import muster.cli.Output;
import muster.cli.table.ImportBook.Entry;
import muster.cli.write.Spool;
import muster.client.outbox.KeptRecords;
import muster.client.unit.UnitFolder;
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

  private final Entry fresh;
  private final Path file;

  /** Hashes of the rows' keys, sorted, and the time and value of each key's latest row. */
  private final long[] keys;

  private final long[] millis;
  private final long[] values;

  /** With no time column, a row is no later than the last change to its file. */
  LaterReports(CheckedRows rows, Entry fresh, Path file) throws IOException {
    this.fresh = fresh;
    this.file = file;
    keys = new long[Math.toIntExact(rows.count())];
    Spool.Source own = rows.records();
    for (int i = 0; i < keys.length; i++) {
      keys[i] = CheckedRows.keyHash(Objects.requireNonNull(own.next()));
    }
    Arrays.sort(keys);
    millis = new long[keys.length];
    values = new long[keys.length];
    long savedMillis = Files.getLastModifiedTime(file).toMillis();
    // They come in order of time, and a search finds the same one of equal keys every time.
    own = rows.records();
    for (FieldRecord row; (row = own.next()) != null; ) {
      int index = Arrays.binarySearch(keys, CheckedRows.keyHash(row));
      millis[index] = fresh.timed() ? row.timeMillis() : savedMillis;
      values[index] = Hash.of(row.value()).w0();
    }
  }

  /**
   * Checks the unit's other imports. Of two with no times, the later import is the later report.
   */
  void requireNoneIn(List<Entry> imports, ImportBook book) throws IOException {
    for (Entry earlier : imports) {
      if (earlier.isLike(fresh)
          && (earlier.timed() || fresh.timed())
          && book.hasRecords(earlier.id())) {
        book.forEachRecord(
            earlier.id(),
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
  void requireNoneIn(UnitFolder unit, ImportBook book) throws IOException {
    Set<String> imports = book.entries().stream().map(Entry::id).collect(Collectors.toSet());
    TreeMap<Long, FieldRecord> hidden = new TreeMap<>();
    KeptRecords.visit(
        unit.disk(),
        0,
        Long.MAX_VALUE,
        (record, position) -> {
          for (RecordId id : record.supersedes()) {
            if (id.unit() == unit.self().id()) {
              hidden.remove(id.position());
            }
          }
          if (wouldBeHidden(record) && !imports.contains(ImportBook.importOf(record))) {
            hidden.put(position, record);
            if (hidden.size() > MAX_HELD) {
              hidden.pollFirstEntry();
            }
          }
        });
    if (!hidden.isEmpty()) {
      throw refusal(hidden.lastEntry().getValue(), "seq " + hidden.lastKey(), "--separate");
    }
  }

  private boolean wouldBeHidden(FieldRecord record) {
    if (record.op() != Op.SET || !record.kind().equals(fresh.kind())) {
      return false;
    }
    int index = Arrays.binarySearch(keys, CheckedRows.keyHash(record));
    return index >= 0
        && millis[index] < record.timeMillis()
        && values[index] != Hash.of(record.value()).w0();
  }

  private CommandFailure refusal(FieldRecord later, String where, String option) {
    return CommandFailure.badInput(
        "%s%s would hide a later report of \"%s\", from %s, in %s."
            .formatted(
                file,
                fresh.timed() ? "" : " has no --time and was saved earlier, so it",
                Output.plain(later.key()),
                Instant.ofEpochMilli(later.timeMillis()),
                where),
        "Nothing was written. Leave out the older rows. If they should win, give " + option + ".");
  }
}
