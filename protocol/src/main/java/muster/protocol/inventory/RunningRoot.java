package muster.protocol.inventory;

import java.util.List;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.StateTree;
import muster.protocol.replica.Branch;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/** The state root of one holdings after another, hashing only the logs that differ. */
final class RunningRoot {
  private record Last(Holdings held, StateTree tree) {}

  private @Nullable Last last;

  Hash of(Holdings held) {
    StateTree tree =
        last != null && update(last.tree, last.held, held)
            ? last.tree
            : new StateTree(held.frontier());
    last = new Last(held, tree);
    return tree.root();
  }

  /** Returns false, with the tree spoilt, if entries have come or gone. */
  @SuppressWarnings("ReferenceEquality") // Holdings share whatever has not changed.
  private static boolean update(StateTree tree, Holdings before, Holdings after) {
    if (before.roster() != after.roster()) {
      return false;
    }
    for (int ordinal = 0; ordinal < after.count(); ordinal++) {
      List<Branch> branches = after.branchesAt(ordinal);
      if (branches != before.branchesAt(ordinal)) {
        List<Entry> entries = after.entriesAt(ordinal);
        if (entries.size() != before.entryCountAt(ordinal)) {
          return false;
        }
        int index = placeOf(after, ordinal);
        for (Entry entry : entries.size() == 1 ? entries : entries.stream().sorted().toList()) {
          tree.set(index++, entry);
        }
      }
    }
    return true;
  }

  /** Unit ids rise with their ordinals, so only forks put a log later in the frontier. */
  private static int placeOf(Holdings held, int ordinal) {
    int index = ordinal;
    for (int forked : held.forked()) {
      index += forked < ordinal ? held.entryCountAt(forked) - 1 : 0;
    }
    return index;
  }
}
