package muster.cli.table;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import muster.cli.write.LogAtHub;
import muster.proof.merge.Report;

/**
 * The first rows of an import whose others were carried to this unit. They stand in the logs of
 * earlier holders of its name, or are lost.
 */
final class InheritedRows {
  private final ImportEntry entry;
  private final List<OwnHistory.Saved> logs = new ArrayList<>();
  private long count;

  InheritedRows(Imports imports, ImportEntry entry) throws IOException {
    this.entry = entry;
    long first = imports.traceOf(entry).firstIndex();
    for (OwnHistory.Saved log : imports.history().earlierHolders()) {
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
}
