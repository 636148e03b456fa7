package muster.cli.table;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import muster.cli.write.Spool;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Report;
import muster.proof.merge.Restatement;
import org.jspecify.annotations.Nullable;

/**
 * What {@link RestoredReports} does, for the reports of earlier holders of a unit's name. Their
 * logs may end in rows that this unit takes back, now or by a correction that was carried to it.
 */
final class InheritedReports {
  private record Word(RecordId id, boolean superseded, boolean restates, long offset) {}

  private final OwnHistory history;
  private final ImportEntry withdrawn;
  private final InheritedRows inherited;

  /** Hashes of the keys that the import had, and its successor lacks. */
  private final Set<Long> orphans = new HashSet<>();

  /** Whether any earlier holder's rows are taken back. */
  private boolean reachesBack;

  private final VoidReports voids = new VoidReports();
  private final Set<Long> rowHashes = new HashSet<>();
  private final Map<Long, List<Word>> wordsByKey = new LinkedHashMap<>();

  InheritedReports(Imports imports, ImportEntry withdrawn) throws IOException {
    this.history = imports.history();
    this.withdrawn = withdrawn;
    this.inherited = new InheritedRows(imports, withdrawn);
  }

  void write(@Nullable Sheet successor, Spool out) throws IOException {
    if (!history.isHeir()) {
      return;
    }
    findOrphans(successor);
    if (!reachesBack || orphans.isEmpty()) {
      return;
    }
    try (Spool held = history.newSpool()) {
      for (OwnHistory.Saved log : history.earlierHolders().reversed()) {
        log.visit(report -> {
          if (report.status() == Report.Status.COUNTED) {
            note(report.toRecord(), report.id(), report.superseded(), held);
          }
        });
      }
      history.visit((record, id, superseded) -> {
        if (isRow(record)) {
          noteRow(record, id);
        }
        note(record, id, superseded, held);
      });
      for (List<Word> words : wordsByKey.values()) {
        Word word = returning(words);
        if (word != null) {
          out.add(Restatements.of(held.at(word.offset), word.id, withdrawn));
        }
      }
    }
  }

  private void findOrphans(@Nullable Sheet successor) throws IOException {
    inherited.visit(row -> {
      reachesBack = true;
      orphans.add(CheckedRows.keyHash(row.toRecord()));
      noteRow(row.toRecord(), row.id());
    });
    history.visit((record, id, _) -> {
      if (isRow(record)) {
        orphans.add(CheckedRows.keyHash(record));
      } else if (RowId.of(record) != null && record.op() == Op.LOG) {
        reachesBack |= record.supersedes().stream().anyMatch(row -> row.unit() != id.unit());
      }
    });
    Spool.Source rows = successor == null ? () -> null : successor.rows().records();
    for (FieldRecord row; (row = rows.next()) != null; ) {
      if (isReport(row)) {
        orphans.remove(CheckedRows.keyHash(row));
      }
    }
  }

  private void noteRow(FieldRecord row, RecordId id) {
    voids.takeBack(id);
    rowHashes.add(Restatements.hashOf(row));
  }

  private void note(FieldRecord record, RecordId id, boolean superseded, Spool held)
      throws IOException {
    voids.noteIfUndo(record);
    long key = CheckedRows.keyHash(record);
    if (!isReport(record) || !orphans.contains(key)) {
      return;
    }
    voids.add(record, id);
    if (id.unit() == history.unit()
        && Restatements.mayBeNameless(record)
        && rowHashes.contains(Restatements.hashOf(record))) {
      voids.takeBack(id);
    }
    wordsByKey
        .computeIfAbsent(key, _ -> new ArrayList<>(2))
        .add(new Word(id, superseded, Restatement.originalOf(record) != null, held.add(record)));
  }

  /** The name's last report, if that is an earlier holder's, and only void ones follow it there. */
  private @Nullable Word returning(List<Word> words) {
    List<Word> left = words.stream().filter(word -> !voids.contains(word.id)).toList();
    if (!history.hasHub() && left.stream().allMatch(Word::restates)) {
      throw OwnHistory.hubNeeded("what the unit before it had reported");
    }
    Word last = left.isEmpty() ? null : left.getLast();
    return last != null
            && last.id.unit() != history.unit()
            && !last.superseded
            && words.stream()
                .anyMatch(other ->
                    other.id.unit() == last.id.unit() && other.id.position() > last.id.position())
        ? last
        : null;
  }

  private boolean isRow(FieldRecord record) {
    return RowId.importOf(record).equals(withdrawn.id());
  }

  private boolean isReport(FieldRecord record) {
    return record.op() == Op.SET && record.kind().equals(withdrawn.kind());
  }
}
