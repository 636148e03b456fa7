package muster.proof.merge;

import java.util.HashMap;
import java.util.Map;
import muster.proof.log.RecordId;

/** The ids that counted records supersede. */
final class Supersessions {
  private final Map<RecordId, Fate> fates = new HashMap<>();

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
