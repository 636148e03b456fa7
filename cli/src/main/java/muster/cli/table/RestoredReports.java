package muster.cli.table;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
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
  private static final Comparator<Word> PREFERRED =
      Comparator.comparingLong((Word word) -> word.timeMillis).thenComparing(word -> word.id);

  /** A record of one of the keys. */
  private static final class Word {
    private final RecordId id;
    private final UnitBranch branch;
    private final long timeMillis;
    private final long hash;

    /** Where it is held, unless it is a row that is taken back. */
    private long offset;

    /** Whether it is, or restates, a row of an import that no longer counts. */
    private boolean takenBack;

    private boolean superseded;
    private boolean repeat;

    /** Whether it may be a retry of a record that another copy of the unit wrote. */
    private boolean mayBeRepeat;

    Word(FieldRecord record, RecordId id, UnitBranch branch) {
      this.id = id;
      this.branch = branch;
      this.timeMillis = record.timeMillis();
      this.hash = Restatements.hashOf(record);
    }

    boolean isOn(UnitBranch tip) {
      return tip.has(branch, id.position());
    }

    boolean comesBefore(Word other) {
      return id.position() < other.id.position() && isOn(other.branch);
    }
  }

  private final Imports imports;
  private final ImportEntry withdrawn;

  /** Hashes of the keys that the import had, and its successor lacks. */
  private final Set<Long> orphans = new HashSet<>();

  private final Set<String> voidImports = new HashSet<>();

  /** Imports whose rows, where the outbox has them, only repeat ones that it lacks. */
  private final Set<String> firstUsedInHole = new HashSet<>();

  private final Branches branches = new Branches();
  private final Restatements ofVoid;
  private final VoidReports voids = new VoidReports();
  private final Map<String, Word> firstUses = new HashMap<>();
  private final Map<Long, List<Word>> wordsByKey = new LinkedHashMap<>();
  private final Map<RecordId, Word> heldById = new HashMap<>();

  RestoredReports(Imports imports, ImportEntry withdrawn, @Nullable Sheet successor)
      throws IOException {
    this.imports = imports;
    this.withdrawn = withdrawn;
    this.ofVoid = new Restatements(withdrawn.kind(), branches);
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
      long seenFrom = read(held).from();
      long sure =
          wordsByKey.values().stream()
              .map(words -> lastOn(branches.own(), words, false))
              .filter(word -> word != null && word.id.position() >= seenFrom && !word.mayBeRepeat)
              .count();
      if (seenFrom > 0 && sure < orphans.size()) {
        throw OwnHistory.hubNeeded("what it had reported before import " + withdrawn.id());
      }
      for (List<Word> words : wordsByKey.values()) {
        Word word = returning(words);
        if (word != null) {
          out.add(Restatements.of(held.at(word.offset), word.id, withdrawn));
        }
      }
    }
  }

  private OwnHistory.Reach read(Spool held) throws IOException {
    var visitor =
        new OwnHistory.Visitor() {
          @Override
          public void visit(FieldRecord record, RecordId id, boolean superseded)
              throws IOException {
            passOver(record, id);
            voids.noteIfUndo(record);
            note(record, id, superseded, held);
          }

          @Override
          public void passOver(FieldRecord record, RecordId id) {
            if (isOnOrphan(record)) {
              voids.add(record, id);
              if (voidImports.contains(RowId.importOf(record))) {
                voids.takeBack(id);
              }
            }
          }
        };
    OwnHistory.Reach reach = imports.history().visit(branches, visitor);
    heldById.forEach((id, word) -> word.takenBack = voids.contains(id));
    return reach;
  }

  private boolean isOnOrphan(FieldRecord record) {
    return record.op() == Op.SET
        && record.kind().equals(withdrawn.kind())
        && orphans.contains(CheckedRows.keyHash(record));
  }

  /**
   * Of the reports that would be candidates but for the rows, the one that readers would prefer.
   * Only this folder's branch can be written to, and it has room for one.
   */
  private @Nullable Word returning(List<Word> words) {
    List<Word> hidden = new ArrayList<>();
    List<Word> standing = new ArrayList<>();
    Word own = null;
    for (UnitBranch tip : branches.all()) {
      Word word = lastOn(tip, words, false);
      if (word != null && !isSuperseded(word, words)) {
        boolean stands = word.equals(lastOn(tip, words, true));
        (stands ? standing : hidden).add(word);
        own = stands && tip.equals(branches.own()) ? word : own;
      }
    }
    hidden.removeIf(word -> standing.stream().anyMatch(other -> other.hash == word.hash));
    Word best = hidden.stream().max(PREFERRED).orElse(null);
    return best == null || (own != null && own.timeMillis >= best.timeMillis) ? null : best;
  }

  private static @Nullable Word lastOn(UnitBranch tip, List<Word> words, boolean evenTakenBack) {
    return words.reversed().stream()
        .filter(word -> word.isOn(tip) && !word.repeat && (evenTakenBack || !word.takenBack))
        .findFirst()
        .orElse(null);
  }

  /** A report goes with its restatement, which may be on another branch. */
  private static boolean isSuperseded(Word word, List<Word> words) {
    return words.stream()
        .anyMatch(other ->
            other.superseded
                && !other.takenBack
                && other.hash == word.hash
                && !other.comesBefore(word));
  }

  private void note(FieldRecord record, RecordId id, boolean superseded, Spool held)
      throws IOException {
    for (RecordId target : record.supersedes()) {
      Word word = heldById.get(target);
      if (word != null) {
        word.superseded = true;
      }
    }
    if (!isOnOrphan(record)) {
      return;
    }
    String origin = RowId.importOf(record);
    boolean hasAppsId =
        origin.isEmpty() && !record.requestId().isEmpty() && !Restatements.mayBeOne(record);
    if ((firstUsedInHole.contains(origin) && id.position() >= imports.reach().holeEnd())
        || (hasAppsId && imports.reach().from() > 0 && imports.history().isRepeat(record, id))) {
      return;
    }
    Word word = new Word(record, id, branches.ofLast());
    word.superseded = superseded;
    word.mayBeRepeat = hasAppsId && imports.reach().holeEnd() > 0;
    word.takenBack = voidImports.contains(origin);
    wordsByKey.computeIfAbsent(CheckedRows.keyHash(record), _ -> new ArrayList<>(2)).add(word);
    if (!record.requestId().isEmpty()) {
      firstUses.merge(record.requestId(), word, RestoredReports::firstOf);
    }
    if (!word.takenBack) {
      word.offset = held.add(record);
      heldById.put(id, word);
    }
    ofVoid.shownBy(record, id, word.takenBack).forEach(voids::takeBack);
  }

  /** A record that no hub has yet may take a request id from one that counts for now. */
  private static Word firstOf(Word one, Word other) {
    boolean inOrder = one.id.compareTo(other.id) < 0;
    (inOrder ? other : one).repeat = true;
    return inOrder ? one : other;
  }
}
