package muster.hub.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.tree.Merkle;
import muster.proof.tree.Subtrees;

/**
 * Five levels of a log's tree: up to 32 slots, and the nodes above them. A slot holds a leaf hash
 * and the record's {@link Location}, or the root and the number of a full page.
 *
 * <p>Slots are filled in order and never change, so snapshots of a growing branch share the page
 * and each reads only the slots that it knows of.
 */
final class TreePage {
  static final int LEVELS = 5;
  static final int SLOTS = 1 << LEVELS;
  static final int SLOT_BYTES = Hash.BYTES + Long.BYTES;

  private static final int NODES_AT = SLOTS * Long.BYTES;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  /** The references, and then each level's nodes, which are hashed where they lie. */
  private final byte[] bytes = new byte[NODES_AT + (2 * SLOTS - 1) * Hash.BYTES];

  static TreePage read(Decoder in, int slots) {
    TreePage page = new TreePage();
    for (int slot = 0; slot < slots; slot++) {
      page.fill(0, slot, Hash.read(in), in.i64(), Subtrees.NONE);
    }
    return page;
  }

  void write(Encoder out, int slots) {
    for (int slot = 0; slot < slots; slot++) {
      out.raw(bytes, offset(0, slot), Hash.BYTES).i64(reference(slot));
    }
  }

  /**
   * Fills the next slot, and every node that this completes.
   *
   * @param treeLevel with {@code treeIndex}, the slot's place among the nodes of {@code known}
   * @param known nodes that need not be hashed again
   */
  void fill(int treeLevel, long treeIndex, Hash hash, long reference, Subtrees known) {
    int slot = (int) (treeIndex & (SLOTS - 1));
    LONGS.set(bytes, slot * Long.BYTES, reference);
    hash.copyTo(bytes, offset(0, slot));
    for (int level = 1; ((slot >> (level - 1)) & 1) == 1; level++) {
      int at = offset(level, slot >> level);
      if (known.has(treeLevel + level, treeIndex >> level)) {
        known.node(treeLevel + level, treeIndex >> level).copyTo(bytes, at);
      } else {
        Merkle.node(bytes, offset(level - 1, 2 * (slot >> level)), at);
      }
    }
  }

  TreePage copyOfFirst(int slots) {
    TreePage copy = new TreePage();
    for (int slot = 0; slot < slots; slot++) {
      copy.fill(0, slot, node(0, slot), reference(slot), Subtrees.NONE);
    }
    return copy;
  }

  Hash node(int level, int index) {
    return Hash.fromBytes(bytes, offset(level, index));
  }

  long reference(int slot) {
    return (long) LONGS.get(bytes, slot * Long.BYTES);
  }

  /** Only for a full page. */
  Hash root() {
    return node(LEVELS, 0);
  }

  private static int offset(int level, int index) {
    return NODES_AT + Hash.BYTES * (2 * SLOTS - ((2 * SLOTS) >> level) + index);
  }
}
