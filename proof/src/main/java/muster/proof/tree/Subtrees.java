package muster.proof.tree;

import java.util.List;
import muster.proof.crypto.Hash;

/** Every perfect subtree that lies wholly within one range of a log's leaves. Immutable. */
public final class Subtrees implements TreeNodes {
  public static final Subtrees NONE = new Subtrees(0, List.of());

  private final long from;
  private final long to;

  /** By level, from the first node that starts within the range. */
  private final Hash[][] levels;

  public Subtrees(long from, List<Hash> leaves) {
    this.from = from;
    this.to = from + leaves.size();
    this.levels = new Hash[Integer.SIZE - Integer.numberOfLeadingZeros(leaves.size() | 1)][];
    levels[0] = leaves.toArray(new Hash[0]);
    for (int level = 1; level < levels.length; level++) {
      Hash[] below = levels[level - 1];
      int unpaired = (int) (firstIndex(level - 1) & 1);
      Hash[] nodes = new Hash[Math.max(0, below.length - unpaired) / 2];
      for (int i = 0; i < nodes.length; i++) {
        nodes[i] = Merkle.node(below[unpaired + 2 * i], below[unpaired + 2 * i + 1]);
      }
      levels[level] = nodes;
    }
  }

  /** Whether {@link #node} can give this one. */
  public boolean has(int level, long index) {
    return index >= firstIndex(level) && index < to >> level;
  }

  @Override
  public Hash node(int level, long index) {
    return levels[level][Math.toIntExact(index - firstIndex(level))];
  }

  /** The peaks at the range's end, given those at its start. */
  public Peaks after(Peaks atStart) {
    if (atStart.size() != from) {
      throw new IllegalArgumentException(atStart + " are not the peaks at " + from);
    }
    return atStart.extend(to, Tiles.of(this, from, to));
  }

  private long firstIndex(int level) {
    return -(-from >> level);
  }
}
