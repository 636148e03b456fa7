package muster.cli.table;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Restatement;

/**
 * Knows a {@code set} row again when an undo of Muster 0.2 has said it a second time: it is the
 * same record, time included, but with no request id, and does not come before the row on its
 * branch. Later restatements name their originals.
 */
final class Restatements {
  private record Placed(RecordId id, UnitBranch branch) {}

  private final String kind;
  private final Branches branches;
  private final Set<Long> rows = new HashSet<>();

  /** Records that may restate a row which lies further along another branch. */
  private final Map<Long, List<Placed>> early = new HashMap<>();

  Restatements(String kind, Branches branches) {
    this.kind = kind;
    this.branches = branches;
  }

  static FieldRecord of(FieldRecord said, RecordId original, ImportEntry undone) {
    return under(Restatement.requestId(undone.id(), original), said);
  }

  static boolean mayBeOne(FieldRecord record) {
    return record.supersedes().isEmpty() && Restatement.mayHaveId(record.requestId());
  }

  static boolean mayBeNameless(FieldRecord record) {
    return record.supersedes().isEmpty() && record.requestId().isEmpty();
  }

  /** The same for a record and its restatements. */
  static long hashOf(FieldRecord said) {
    return under("", said).leafHash().w0();
  }

  private static FieldRecord under(String requestId, FieldRecord said) {
    return FieldRecord.of(
        said.kind(),
        said.key(),
        Op.SET,
        said.timeMillis(),
        requestId,
        List.of(),
        said.value(),
        said.blob());
  }

  /**
   * Takes the record that {@link Branches} took last.
   *
   * @return the rows and restatements that it shows: itself, or earlier ones of other branches
   */
  List<RecordId> shownBy(FieldRecord record, RecordId id, boolean isRow) {
    if (record.op() != Op.SET || !record.kind().equals(kind)) {
      return isRow ? List.of(id) : List.of();
    }
    UnitBranch branch = branches.ofLast();
    if (isRow) {
      long hash = hashOf(record);
      rows.add(hash);
      List<RecordId> shown = new ArrayList<>(List.of(id));
      for (Placed other : early.getOrDefault(hash, List.of())) {
        if (!branch.has(other.branch, other.id.position())) {
          shown.add(other.id);
        }
      }
      return shown;
    }
    long hash = hashOf(record);
    if (mayBeNameless(record) && rows.contains(hash)) {
      return List.of(id);
    }
    if (branches.all().size() == 1) {
      // Whatever came before this record is on every branch.
      early.clear();
    }
    if (mayBeNameless(record)) {
      early.computeIfAbsent(hash, _ -> new ArrayList<>()).add(new Placed(id, branch));
    }
    return List.of();
  }
}
