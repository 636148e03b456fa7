package muster.proof.merge;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import muster.proof.log.RecordId;

/** The ids that counted records supersede. */
final class Supersessions {
  private final Map<RecordId, Fate> fates = new HashMap<>();

  /** What a thief may have superseded. It has no fate by that. */
  private final Set<RecordId> suspect = new HashSet<>();

  void addSuspect(RecordId id) {
    suspect.add(id);
  }

  /** Whether any record supersedes it, suspect or not. */
  boolean anyNames(RecordId id) {
    return contains(id) || suspect.contains(id);
  }

  void add(RecordId id, Fate fate) {
    fates.merge(id, fate, Fate::and);
  }

  Fate fateOf(RecordId id) {
    return fates.getOrDefault(id, Fate.STANDS);
  }

  boolean contains(RecordId id) {
    return fates.containsKey(id);
  }
}
