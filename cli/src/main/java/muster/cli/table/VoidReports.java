package muster.cli.table;

import java.util.HashMap;
import java.util.Map;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.merge.Originals;
import muster.proof.merge.Restatement;

/** Which of some {@code set} records are rows that are taken back, or say such rows again. */
final class VoidReports {
  private final Map<RecordId, Boolean> takenBack = new HashMap<>();
  private final Map<RecordId, RecordId> originals = new HashMap<>();
  private final Originals chains =
      new Originals(id -> new Originals.Link(takenBack.getOrDefault(id, false), originals.get(id)));

  void add(FieldRecord report, RecordId id) {
    takenBack.putIfAbsent(id, false);
    RecordId original = Restatement.originalOf(report);
    if (original != null) {
      originals.put(id, original);
      takenBack.putIfAbsent(original, false);
    }
  }

  void takeBack(RecordId id) {
    takenBack.put(id, true);
  }

  /** Takes any record. An earlier undo also shows what became of rows that are out of sight. */
  void noteIfUndo(FieldRecord record) {
    RowId id = record.supersedes().isEmpty() ? null : RowId.of(record);
    if (id != null && id.undoes()) {
      record.supersedes().forEach(row -> takenBack.replace(row, true));
    }
  }

  /** Ask only once all have been added. */
  boolean contains(RecordId id) {
    return chains.anyPasses(id);
  }
}
