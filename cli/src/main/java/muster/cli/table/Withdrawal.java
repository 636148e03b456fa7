package muster.cli.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import muster.cli.write.Spool;
import muster.proof.codec.Decoder;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.tree.Peaks;

/**
 * The records that take back an import. Sums ignore {@code supersedes}, so each {@code add} gets
 * its opposite, which supersedes it only to end any doubt. Other records are superseded, in bulk,
 * by records of kind {@code import}.
 */
final class Withdrawal {
  private static final byte[] NO_BLOB = {};

  private final ImportBook.Entry entry;
  private final long unit;
  private final long nowMillis;
  private final Spool out;
  private final List<RecordId> superseded = new ArrayList<>();
  private long written;

  Withdrawal(ImportBook.Entry entry, long unit, long nowMillis, Spool out) {
    this.entry = entry;
    this.unit = unit;
    this.nowMillis = nowMillis;
    this.out = out;
  }

  /**
   * After a crash, the rows may have been queued by any attempt, so it supersedes the ids that each
   * would have given them. An id that no record has supersedes nothing.
   */
  void write(ImportBook book) throws IOException {
    List<Peaks> logs = new ArrayList<>();
    entry.starts().forEach(start -> logs.add(Decoder.whole(start, Peaks::read)));
    long rows = 0;
    try (InputStream in = book.records(entry.id())) {
      Spool.Source source = Spool.source(in);
      for (FieldRecord record = source.next(); record != null; record = source.next(), rows++) {
        supersede(record, logs);
        if (record.op() == Op.ADD) {
          String opposite = new BigInteger(record.valueText()).negate().toString();
          add(record.kind(), record.key(), Op.ADD, opposite);
        }
      }
    }
    if (rows != entry.rows()) {
      throw new IOException("The unit's copy of import " + entry.id() + " is damaged.");
    }
    if (!superseded.isEmpty()) {
      addNotice();
    }
  }

  private void supersede(FieldRecord record, List<Peaks> logs) throws IOException {
    logs.replaceAll(log -> log.append(record.leafHash()));
    for (Peaks log : logs) {
      superseded.add(new RecordId(unit, log.size() - 1, log.root()));
      if (superseded.size() == FieldRecord.MAX_SUPERSEDES) {
        addNotice();
      }
    }
  }

  private void addNotice() throws IOException {
    add("import", entry.id(), Op.LOG, "\"replaced\"");
  }

  private void add(String kind, String key, Op op, String value) throws IOException {
    String requestId = "import:" + entry.id() + ":undo:" + written++;
    out.add(
        FieldRecord.of(
            kind, key, op, nowMillis, requestId, superseded, value.getBytes(UTF_8), NO_BLOB));
    superseded.clear();
  }
}
