package muster.cli.table;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import muster.cli.write.LogAtHub;
import muster.cli.write.Spool;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.merge.Report;
import org.jspecify.annotations.Nullable;

/**
 * The first rows of an import whose others were carried to this unit. They stand in the logs of
 * earlier holders of its name, or are lost.
 */
final class InheritedRows {
  private final OwnHistory history;
  private final ImportEntry entry;
  private final List<OwnHistory.Saved> logs = new ArrayList<>();
  private long count;

  InheritedRows(Imports imports, ImportEntry entry) throws IOException {
    this.history = imports.history();
    this.entry = entry;
    long first = imports.traceOf(entry).firstIndex();
    for (OwnHistory.Saved log : history.earlierHolders()) {
      List<Integer> rows = first > 0 ? indexesIn(log) : List.of();
      // Rows that overlap those which came after them are of another import of the same file.
      if (!rows.isEmpty() && rows.getLast() < first) {
        logs.add(log);
        count += rows.size();
        first = rows.getFirst();
      }
    }
  }

  long count() {
    return count;
  }

  void visit(LogAtHub.Visitor visitor) throws IOException {
    for (OwnHistory.Saved log : logs) {
      visitRows(log, visitor);
    }
  }

  /** Says again what these {@code set} rows hid, unless this unit has a word on the key by now. */
  void restoreHidden(@Nullable Sheet successor, Spool out) throws IOException {
    Set<Long> orphans = new HashSet<>();
    visit(row -> orphans.add(CheckedRows.keyHash(row.toRecord())));
    if (orphans.isEmpty()) {
      return;
    }
    Set<Long> carriedRows = new HashSet<>();
    history.visit((record, _, superseded) -> {
      if (RowId.importOf(record).equals(entry.id())) {
        carriedRows.add(Restatements.hashOf(record));
      } else if (!superseded
          && isReport(record)
          && !(Restatements.mayBeOne(record)
              && carriedRows.contains(Restatements.hashOf(record)))) {
        orphans.remove(CheckedRows.keyHash(record));
      }
    });
    Spool.Source rows = successor == null ? () -> null : successor.rows().records();
    for (FieldRecord row; (row = rows.next()) != null; ) {
      if (isReport(row)) {
        orphans.remove(CheckedRows.keyHash(row));
      }
    }
    for (OwnHistory.Saved log : logs) {
      for (Report word : hiddenIn(log, orphans)) {
        out.add(Restatements.of(word.toRecord(), word.id(), entry));
      }
    }
  }

  private List<Report> hiddenIn(OwnHistory.Saved log, Set<Long> keys) throws IOException {
    Map<Long, Report> last = new LinkedHashMap<>();
    List<Report> hidden = new ArrayList<>();
    log.visit(report -> {
      FieldRecord record = report.toRecord();
      long key = CheckedRows.keyHash(record);
      if (report.status() == Report.Status.COUNTED && isReport(record) && keys.contains(key)) {
        Report before = isRow(report) ? last.remove(key) : last.put(key, report);
        if (isRow(report) && before != null && !before.superseded()) {
          hidden.add(before);
        }
      }
    });
    return hidden;
  }

  private List<Integer> indexesIn(OwnHistory.Saved log) throws IOException {
    List<Integer> indexes = new ArrayList<>();
    visitRows(log, row -> indexes.add(Objects.requireNonNull(RowId.of(row.toRecord())).index()));
    return indexes;
  }

  private void visitRows(OwnHistory.Saved log, LogAtHub.Visitor visitor) throws IOException {
    log.visit(report -> {
      if (report.status() == Report.Status.COUNTED && isRow(report)) {
        visitor.visit(report);
      }
    });
  }

  private boolean isRow(Report report) {
    return RowId.importOf(report.toRecord()).equals(entry.id());
  }

  private boolean isReport(FieldRecord record) {
    return record.op() == Op.SET && record.kind().equals(entry.kind());
  }
}
