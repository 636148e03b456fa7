package muster.cli.table;

import java.util.HashMap;
import java.util.Map;
import muster.proof.log.RecordId;

/**
 * Tells this folder's records from those of the unit's other branches, which a hub lists among
 * them. It knows a record by its root, as far back as the outbox goes.
 */
final class OwnBranch {
  private final long size;
  private final long othersEnd;
  private final Map<Long, Long> roots = new HashMap<>();
  private long lastPosition = -1;
  private long forkPosition = Long.MAX_VALUE;

  /** No other branch has a record from {@code othersEnd} on. */
  OwnBranch(long size, long othersEnd) {
    this.size = size;
    this.othersEnd = othersEnd;
  }

  void noteKept(RecordId id) {
    if (id.position() < othersEnd) {
      roots.put(id.position(), id.root().w0());
    }
  }

  /** Takes the records of all branches in order. It is false for one that is too old to tell. */
  boolean lacks(RecordId id) {
    if (id.position() == lastPosition) {
      forkPosition = Math.min(forkPosition, id.position());
    }
    lastPosition = id.position();
    Long root = roots.get(id.position());
    return root == null ? size <= lastPosition && lastPosition < othersEnd : root != id.root().w0();
  }

  /** Whether two records are too old to tell, and may be of different branches. */
  boolean mayPart(RecordId first, RecordId second) {
    return forkPosition <= first.position()
        && !roots.containsKey(first.position())
        && first.position() < Math.min(size, othersEnd)
        && second.position() < othersEnd;
  }
}
