package muster.protocol.view;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.StateTree;
import org.jspecify.annotations.Nullable;

/** The state tree of one holdings after another, hashing only the logs that differ. */
public final class RunningTree {
  private record Last(Holdings held, StateTree tree) {}

  private @Nullable Last last;

  /** The caller must not change the tree, and may use it until the next call. */
  public StateTree of(Holdings held) {
    Last before = last;
    last = null;
    StateTree tree =
        before != null && update(before.tree, before.held, held) ? before.tree : whole(held);
    last = new Last(held, tree);
    return tree;
  }

  private static StateTree whole(Holdings held) {
    List<Entry> entries = new ArrayList<>(held.count());
    for (int ordinal = 0; ordinal < held.count(); ordinal++) {
      entries.addAll(held.entriesAt(ordinal));
    }
    return new StateTree(Frontier.of(entries));
  }

  /** Returns false, with the tree spoilt, if entries have come or gone. */
  private static boolean update(StateTree tree, Holdings before, Holdings after) {
    if (!before.roster().equals(after.roster())) {
      return false;
    }
    BitSet changed = after.changedSince(before);
    for (int at = changed.nextSetBit(0); at >= 0; at = changed.nextSetBit(at + 1)) {
      List<Entry> entries = after.entriesAt(at);
      if (entries.size() != (before.forked().isEmpty() ? 1 : before.entryCountAt(at))) {
        return false;
      }
      int place = tree.placeOf(entries.getFirst().unit());
      for (Entry entry : entries.size() == 1 ? entries : entries.stream().sorted().toList()) {
        tree.set(place++, entry);
      }
    }
    return true;
  }
}
