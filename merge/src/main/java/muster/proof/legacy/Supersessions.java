package muster.proof.legacy;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import muster.proof.log.RecordId;
import muster.proof.merge.Fate;
import muster.proof.merge.Originals;

/** The ids that counted records supersede. Ask only once all have been added. */
final class Supersessions {
  private final Map<RecordId, Fate> fates = new HashMap<>();

  /** What a thief may have superseded. It has no fate by that. */
  private final Set<RecordId> suspect = new HashSet<>();

  private final Map<RecordId, RecordId> originals = new HashMap<>();
  private final Predicate<RecordId> isSuperseded = orAnOriginal(fates::containsKey);
  private final Predicate<RecordId> isSettled = orAnOriginal(id -> fates.get(id) == Fate.SETTLED);
  private final Predicate<RecordId> isSuspect = orAnOriginal(suspect::contains);

  void addRestatement(RecordId id, RecordId original) {
    originals.put(id, original);
  }

  /** Whether a record passes the test, or a report that it says again does. */
  Predicate<RecordId> orAnOriginal(Predicate<RecordId> test) {
    return new Originals(id -> new Originals.Link(test.test(id), originals.get(id)))::anyPasses;
  }

  void addSuspect(RecordId id) {
    suspect.add(id);
  }

  /** Whether any record supersedes it, suspect or not. */
  boolean anyNames(RecordId id) {
    return contains(id) || isSuspect.test(id);
  }

  void add(RecordId id, Fate fate) {
    fates.merge(id, fate, Fate::and);
  }

  Fate fateOf(RecordId id) {
    if (!contains(id)) {
      return Fate.STANDS;
    }
    return isSettled.test(id) ? Fate.SETTLED : Fate.WITHDRAWN;
  }

  boolean contains(RecordId id) {
    return isSuperseded.test(id);
  }
}
