package muster.protocol.sample;

import muster.proof.log.Entry;
import muster.protocol.replica.Branch;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/** Whether two prefixes of a log are on one branch, as far as a hub's own trees can tell. */
enum BranchRelation {
  ONE_BRANCH,
  UNKNOWN,
  FORKED;

  /** Null stands for whichever branch the other is on. */
  static BranchRelation of(@Nullable Entry one, @Nullable Entry other, Holdings held) {
    if (one == null || other == null || one.equals(other)) {
      return ONE_BRANCH;
    }
    if (one.size() < other.size()) {
      return of(other, one, held);
    }
    Branch longer = held.branchWith(one);
    if (longer == null) {
      return one.size() == other.size() ? FORKED : UNKNOWN;
    }
    return longer.holds(other.size(), other.root()) ? ONE_BRANCH : FORKED;
  }
}
