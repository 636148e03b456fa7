package muster.proof.merge;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A record that a query selects, with what its unit's log says of it.
 *
 * @param branches the indexes of the unit's entries on which it stands
 * @param forked whether the unit has several branches that stand
 * @param afterCarry whether its branch starts with a {@link Carry}
 * @param clashes whether it loses its request id to a different record; for doubts only
 * @param outranked whether it loses its request id to another branch, and not to its own
 * @param start what it would start, if it is in a batch; for doubts only, unless it is an old take
 */
record Selected(
    Report report,
    List<Integer> branches,
    boolean forked,
    boolean afterCarry,
    boolean clashes,
    boolean outranked,
    @Nullable BatchStart start) {
  boolean isOldTake() {
    return start != null && start.batch().equals(BatchName.OLD_TAKES);
  }
}
