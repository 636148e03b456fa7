package muster.proof.merge;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import muster.proof.log.RecordId;

/** The ids that counted records supersede. */
final class Supersessions {
  private final Map<RecordId, Fate> fates = new HashMap<>();

  /** What a thief may have superseded. It has no fate by that. */
  private final Set<RecordId> suspect = new HashSet<>();

  private final Map<RecordId, RecordId> originals = new HashMap<>();

  void addRestatement(RecordId id, RecordId original) {
    originals.put(id, original);
  }

  /** The id, and those of the reports that it says again. */
  Stream<RecordId> withOriginals(RecordId id) {
    return Stream.iterate(id, Objects::nonNull, originals::get)
        .limit(1 + Restatement.MAX_ORIGINALS);
  }

  void addSuspect(RecordId id) {
    suspect.add(id);
  }

  /** Whether any record supersedes it, suspect or not. */
  boolean anyNames(RecordId id) {
    return contains(id) || withOriginals(id).anyMatch(suspect::contains);
  }

  void add(RecordId id, Fate fate) {
    fates.merge(id, fate, Fate::and);
  }

  Fate fateOf(RecordId id) {
    return originals.containsKey(id)
        ? withOriginals(id)
            .map(one -> fates.getOrDefault(one, Fate.STANDS))
            .reduce(Fate.STANDS, Fate::and)
        : fates.getOrDefault(id, Fate.STANDS);
  }

  boolean contains(RecordId id) {
    return fateOf(id) != Fate.STANDS;
  }
}
