package muster.proof.file;

import java.util.List;
import java.util.function.LongFunction;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.Seal;
import muster.proof.tree.HashTree;
import muster.proof.tree.Merkle;
import muster.proof.tree.TreeNodes;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the frontier, with the means to prove it and its prefixes.
 *
 * @param seal at the entry's size; null if the entry is empty
 * @param rootAt the root at any size from 1 to the entry's
 */
public record ProvedLog(
    Entry entry, @Nullable Seal seal, TreeNodes nodes, LongFunction<Hash> rootAt) {
  public ProvedLog {
    if (entry.size() > 0 && (seal == null || seal.size() != entry.size())) {
      throw new IllegalArgumentException("there is no seal at " + entry);
    }
  }

  /** The log of a unit that has written nothing. */
  public static ProvedLog empty(long unit) {
    return new ProvedLog(Entry.empty(unit), null, HashTree.of(List.of()), _ -> Merkle.EMPTY);
  }

  /** Whether an entry of the same unit is a prefix of this one, by hash. */
  boolean hasPrefix(Entry other) {
    if (other.size() >= entry.size()) {
      return other.equals(entry);
    }
    return other.root().equals(other.size() == 0 ? Merkle.EMPTY : rootAt.apply(other.size()));
  }
}
