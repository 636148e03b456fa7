package muster.cli.table;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import muster.cli.write.Spool;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import org.jspecify.annotations.Nullable;

/**
 * Says again what a unit had reported before a {@code set} import that it takes back. Superseding
 * brings no earlier record back, so those keys would otherwise have no value from this unit.
 */
final class RestoredReports {
  /** A key's last record outside the imports that no longer count. */
  private static final class Word {
    private final long offset;
    private final RecordId id;
    private final long timeMillis;
    private boolean superseded;

    /** Whether it may be a retry of a record that another copy of the unit wrote. */
    private boolean mayBeRepeat;

    /** Whether a row of the import that is being taken back came after it. */
    private boolean hidden;

    Word(long offset, RecordId id, long timeMillis, boolean superseded) {
      this.offset = offset;
      this.timeMillis = timeMillis;
      this.id = id;
      this.superseded = superseded;
    }

    boolean returns() {
      return hidden && !superseded;
    }
  }

  private final Imports imports;
  private final ImportEntry withdrawn;

  /** Hashes of the keys that the import had, and its successor lacks. */
  private final Set<Long> orphans = new HashSet<>();

  private final Set<String> voidImports = new HashSet<>();

  /** Imports whose rows, where the outbox has them, only repeat ones that it lacks. */
  private final Set<String> firstUsedInHole = new HashSet<>();

  private final Restatements ofVoid = new Restatements();
  private final Restatements ofWithdrawn = new Restatements();
  private final Set<String> usedIds = new HashSet<>();
  private final Map<Long, Word> words = new LinkedHashMap<>();
  private final Map<Long, Word> otherBranchesWords = new LinkedHashMap<>();
  private final OwnBranch branch;
  private final Map<RecordId, Word> wordsById = new HashMap<>();

  RestoredReports(Imports imports, ImportEntry withdrawn, @Nullable Sheet successor)
      throws IOException {
    this.imports = imports;
    this.withdrawn = withdrawn;
    this.branch = imports.history().branch();
    imports
        .history()
        .visit((record, _, _) -> {
          if (RowId.importOf(record).equals(withdrawn.id())) {
            orphans.add(CheckedRows.keyHash(record));
          }
        });
    if (successor != null
        && successor.rows().op() == Op.SET
        && successor.rows().kind().equals(withdrawn.kind())) {
      Spool.Source rows = successor.rows().records();
      for (FieldRecord row; (row = rows.next()) != null; ) {
        orphans.remove(CheckedRows.keyHash(row));
      }
    }
    voidImports.add(withdrawn.id());
    for (ImportEntry entry : imports.entries()) {
      if (entry.replacedBy() != null) {
        voidImports.add(entry.id());
      }
      if (entry.from() < imports.reach().holeEnd()) {
        firstUsedInHole.add(entry.id());
      }
    }
  }

  void write(Spool out) throws IOException {
    if (orphans.isEmpty()) {
      return;
    }
    try (Spool held = imports.history().newSpool()) {
      long seenFrom =
          imports
              .history()
              .visit((record, id, superseded) -> note(record, id, superseded, held))
              .from();
      long sure =
          words.values().stream()
              .filter(word -> word.id.position() >= seenFrom && !word.mayBeRepeat)
              .count();
      if (seenFrom > 0 && sure < orphans.size()) {
        throw OwnHistory.hubNeeded("what it had reported before import " + withdrawn.id());
      }
      // Only this branch can be written to. Of two words it says the one that readers would prefer.
      otherBranchesWords.forEach((key, other) -> {
        if (other.returns()) {
          words.merge(
              key,
              other,
              (own, _) -> own.superseded || own.timeMillis < other.timeMillis ? other : own);
        }
      });
      for (Word word : words.values()) {
        if (word.returns()) {
          out.add(Restatements.of(held.at(word.offset)));
        }
      }
    }
  }

  private void note(FieldRecord record, RecordId id, boolean superseded, Spool held)
      throws IOException {
    Map<Long, Word> latest = branch.lacks(id) ? otherBranchesWords : words;
    for (RecordId target : record.supersedes()) {
      Word word = wordsById.get(target);
      if (word != null) {
        word.superseded = true;
      }
    }
    if (record.op() != Op.SET || !record.kind().equals(withdrawn.kind())) {
      return;
    }
    long key = CheckedRows.keyHash(record);
    if (!orphans.contains(key)
        || (!record.requestId().isEmpty() && !usedIds.add(record.requestId()))) {
      return;
    }
    String origin = RowId.importOf(record);
    boolean hasAppsId = origin.isEmpty() && !record.requestId().isEmpty();
    if ((firstUsedInHole.contains(origin) && id.position() >= imports.reach().holeEnd())
        || (hasAppsId && imports.reach().from() > 0 && imports.history().isRepeat(record, id))) {
      return;
    }
    boolean isWithdrawn = ofWithdrawn.isOrRestates(record, origin.equals(withdrawn.id()));
    Word last = latest.get(key);
    if (!ofVoid.isOrRestates(record, voidImports.contains(origin))) {
      if (last != null && record.timeMillis() < last.timeMillis && branch.mayPart(last.id, id)) {
        return;
      }
      Word word = new Word(held.add(record), id, record.timeMillis(), superseded);
      word.mayBeRepeat = hasAppsId && imports.reach().holeEnd() > 0;
      latest.put(key, word);
      wordsById.put(id, word);
      if (last != null) {
        wordsById.remove(last.id);
      }
    } else if (last != null && isWithdrawn) {
      last.hidden = true;
    }
  }
}
