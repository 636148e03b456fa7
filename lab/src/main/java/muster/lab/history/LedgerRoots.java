package muster.lab.history;

import java.util.List;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.StateTree;
import org.jspecify.annotations.Nullable;

/** The state roots of one frontier after another, hashing only the entries that differ. */
final class LedgerRoots {
  private List<Entry> last = List.of();
  private @Nullable StateTree tree;

  Hash of(Frontier frontier) {
    List<Entry> entries = frontier.entries();
    if (tree == null || entries.size() != last.size()) {
      tree = new StateTree(frontier);
      last = entries;
    }
    for (int i = 0; i < entries.size(); i++) {
      if (!entries.get(i).equals(last.get(i))) {
        tree.set(i, entries.get(i));
      }
    }
    last = entries;
    return tree.root();
  }
}
