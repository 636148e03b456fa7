package muster.proof.legacy;

import java.util.List;
import muster.proof.merge.OldTakes;
import muster.proof.merge.Report;
import org.jspecify.annotations.Nullable;

/**
 * A record that a query selects, with what its unit's log says of it.
 *
 * @param branches the indexes of the unit's entries on which it stands
 * @param fork null unless the unit has several branches that stand; for doubts only
 * @param afterCarry whether its branch starts with a {@link Carry}
 * @param clashes whether it loses its request id to a different record; for doubts only
 * @param outranked whether it loses its request id to another branch, and not to its own
 * @param start what it would start, if it is in a batch; for doubts only
 * @param oldTakeId what {@link OldTakes#next} gave for it
 */
record Selected(
    Report report,
    List<Integer> branches,
    @Nullable Fork fork,
    boolean afterCarry,
    boolean clashes,
    boolean outranked,
    @Nullable BatchStart start,
    @Nullable String oldTakeId) {}
