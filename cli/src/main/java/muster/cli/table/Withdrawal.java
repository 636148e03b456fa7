package muster.cli.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import muster.cli.write.Spool;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.DoubleCounts;

/**
 * The records that take back an import, made from its rows in the log. Sums ignore {@code
 * supersedes}, so each {@code add} gets its opposite, which supersedes it only to end any doubt.
 * Other records are superseded, in bulk, by records of kind {@code import}.
 */
final class Withdrawal {
  private static final byte[] NOTICE = "\"replaced\"".getBytes(UTF_8);

  private final OwnHistory history;
  private final ImportEntry entry;
  private final ImportTrace trace;
  private final InheritedRows inherited;
  private final List<RecordId> superseded = new ArrayList<>();
  private final BitSet opposed = new BitSet();
  private int notices;

  /** Refuses unless every row, and all that may have taken it back, can be seen. */
  Withdrawal(Imports imports, ImportEntry entry) throws IOException {
    this.inherited = new InheritedRows(imports, entry);
    this.history = imports.history();
    this.entry = entry;
    this.trace = imports.traceOf(entry);
    this.notices = trace.undoings();
    OwnHistory.Reach reach = imports.reach();
    if (entry.rows() > 0 && !history.hasHub()) {
      // A row that only repeats one in a hole is not the one to take back.
      if (!trace.hasFirstRow() || entry.from() < reach.from() || imports.hasUnreadHole()) {
        throw OwnHistory.hubNeeded("what became of import " + entry.id());
      }
    }
  }

  /**
   * Each record names the successor in its blob. If a copy of the unit has put another import in
   * this one's place, the records differ under one id, and readers are told.
   */
  void write(ImportEntry successor, Spool out) throws IOException {
    byte[] blob = DoubleCounts.undoBlob(successor.id());
    long before = out.count();
    inherited.visit(report -> {
      FieldRecord row = report.toRecord();
      if (row.op() == Op.ADD) {
        oppose(row, Objects.requireNonNull(RowId.of(row)).index(), report.id(), blob, out);
      } else {
        supersede(report.id(), blob, out);
      }
    });
    Branches branches = new Branches();
    Restatements restatements = new Restatements(entry.kind(), branches);
    var visitor =
        new OwnHistory.Visitor() {
          @Override
          public void visit(FieldRecord record, RecordId id, boolean superseded)
              throws IOException {
            boolean own = RowId.importOf(record).equals(entry.id());
            if (own && record.op() == Op.ADD) {
              oppose(record, Objects.requireNonNull(RowId.of(record)).index(), id, blob, out);
            } else {
              for (RecordId target : restatements.shownBy(record, id, own)) {
                supersede(target, blob, out);
              }
            }
          }

          // A restatement goes with the row that it names, which may be a repeat by now.
          @Override
          public void passOver(FieldRecord record, RecordId id) throws IOException {
            if (record.op() == Op.SET && RowId.importOf(record).equals(entry.id())) {
              supersede(id, blob, out);
            }
          }
        };
    OwnHistory.Reach reach = history.visit(branches, visitor);
    if (entry.rows() > 0 && reach.from() > entry.from()) {
      // A running unit has trimmed the outbox since it was last read.
      throw OwnHistory.hubNeeded("all of import " + entry.id());
    }
    if (!superseded.isEmpty()
        || (out.count() == before && entry.rows() > 0 && !trace.isWithdrawn())) {
      addNotice(blob, out);
    }
  }

  private void supersede(RecordId id, byte[] blob, Spool out) throws IOException {
    superseded.add(id);
    if (superseded.size() == FieldRecord.MAX_SUPERSEDES) {
      addNotice(blob, out);
    }
  }

  /** The opposite has its row's time, since it observes nothing. */
  private void oppose(FieldRecord row, int index, RecordId id, byte[] blob, Spool out)
      throws IOException {
    if (!opposed.get(index) && !trace.isUndone(index)) {
      opposed.set(index);
      byte[] opposite = new BigInteger(row.valueText()).negate().toString().getBytes(UTF_8);
      out.add(
          FieldRecord.of(
              row.kind(),
              row.key(),
              Op.ADD,
              row.timeMillis(),
              idOf(index),
              List.of(id),
              opposite,
              blob));
    }
  }

  private void addNotice(byte[] blob, Spool out) throws IOException {
    long now = System.currentTimeMillis();
    out.add(
        FieldRecord.of(
            "import", entry.id(), Op.LOG, now, idOf(notices++), superseded, NOTICE, blob));
    superseded.clear();
  }

  private String idOf(int index) {
    return new RowId(entry.id(), true, index).text();
  }
}
