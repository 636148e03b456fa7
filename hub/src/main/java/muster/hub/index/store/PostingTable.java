package muster.hub.index.store;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.proof.codec.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Lists of postings by series, in two flat arrays that are used again for each epoch. As objects,
 * they would live just long enough to fill the old generation. Not thread-safe.
 *
 * <p>The arena holds nodes of a link, a length and bytes. A series' node follows the number of its
 * postings and links to the newest, and each posting to the one before. The uses of request ids,
 * and spellings, are kept the same way under their own keys.
 */
final class PostingTable {
  private static final int NONE = 0;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** An epoch stops at a quarter of what this many bits can address. */
  private static final int NODE_BITS = 28;

  private static final int NODE_MASK = (1 << NODE_BITS) - 1;

  /** Names come from units, so the hash is keyed, to keep them from all landing in one place. */
  private final long hashKey = System.identityHashCode(this) * 0x9e3779b97f4a7c15L | 1;

  /** Open addressing. A slot has a series' hash in its high half, and its node in the low half. */
  private long[] slots = new long[256];

  private ByteBuffer arena = ByteBuffer.allocate(4096).position(1);
  private int seriesCount;
  private int longestList;

  boolean isEmpty() {
    return seriesCount == 0;
  }

  int bytes() {
    return arena.position();
  }

  int longestList() {
    return longestList;
  }

  /** Returns whether it is the first posting of its series. */
  boolean add(byte[] series, byte[] posting) {
    int hash = hash(series);
    int slot = slotOf(series, hash);
    int node = (int) slots[slot];
    boolean first = node == NONE;
    if (first) {
      reserve(Integer.BYTES);
      arena.putInt(0);
      node = append(NONE, series);
      slots[slot] = (long) hash << 32 | node;
      if (++seriesCount > slots.length / 2) {
        growSlots();
      }
    }
    int newest = append(arena.getInt(node), posting);
    arena.putInt(node, newest);
    int count = arena.getInt(node - Integer.BYTES) + 1;
    arena.putInt(node - Integer.BYTES, count);
    longestList = Math.max(longestList, count);
    return first;
  }

  /** Writes the postings of a series end to end, newest first. Returns how many there are. */
  int copy(byte[] series, Encoder out) {
    return copy((int) slots[slotOf(series, hash(series))], out);
  }

  /** The same for a {@link Listed#head}. */
  int copy(int head, Encoder out) {
    int count = 0;
    for (int node = head == NONE ? NONE : arena.getInt(head);
        node != NONE;
        node = arena.getInt(node)) {
      out.raw(arena.array(), start(node), end(node) - start(node));
      count++;
    }
    return count;
  }

  /** The last value added under a key, or null if there is none. */
  byte @Nullable [] newest(byte[] key) {
    int head = (int) slots[slotOf(key, hash(key))];
    return head == NONE ? null : newest(head);
  }

  /** The same for a {@link Listed#head}. */
  byte[] newest(int head) {
    return bytesOf(arena.getInt(head));
  }

  /** The series that have postings and start with a prefix, in no order. */
  List<byte[]> seriesStartingWith(byte[] prefix) {
    return seriesNodes()
        .filter(node -> holds(node, Math.min(end(node), start(node) + prefix.length), prefix))
        .mapToObj(this::bytesOf)
        .toList();
  }

  /** A series, and its node, which spares a look-up. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Listed(byte[] key, int head) {}

  /** Every series that has postings, in key order. */
  Stream<Listed> sortedSeries() {
    long[] nodes = seriesNodes().asLongStream().toArray();
    sort(nodes, 0, nodes.length, 0);
    return Arrays.stream(nodes)
        .mapToInt(node -> (int) node & NODE_MASK)
        .mapToObj(head -> new Listed(bytesOf(head), head));
  }

  void clear() {
    Arrays.fill(slots, NONE);
    arena.position(1);
    seriesCount = 0;
    longestList = 0;
  }

  /**
   * Sorts series that agree in their first {@code depth} bytes. The next few go beside each node in
   * a number, since comparing keys where they lie would miss the processor's cache each time.
   */
  private void sort(long[] nodes, int from, int to, int depth) {
    for (int i = from; i < to; i++) {
      int node = (int) nodes[i] & NODE_MASK;
      int at = start(node) + depth;
      int count = Math.min(Integer.BYTES, end(node) - at);
      long next = 0;
      for (int k = 0; k < Integer.BYTES; k++) {
        next = next << Byte.SIZE | (k < count ? arena.get(at + k) & 0xff : 0);
      }
      nodes[i] = (next << 3 | count) << NODE_BITS | node;
    }
    Arrays.sort(nodes, from, to);
    for (int first = from, past = from + 1; first < to; first = past++) {
      while (past < to && nodes[past] >>> NODE_BITS == nodes[first] >>> NODE_BITS) {
        past++;
      }
      if (past - first > 1) {
        sort(nodes, first, past, depth + Integer.BYTES);
      }
    }
  }

  /** The slot that has the series, or the empty one where it belongs. */
  private int slotOf(byte[] series, int hash) {
    for (int slot = hash & (slots.length - 1); ; slot = (slot + 1) & (slots.length - 1)) {
      int node = (int) slots[slot];
      if (node == NONE || ((int) (slots[slot] >>> 32) == hash && holds(node, end(node), series))) {
        return slot;
      }
    }
  }

  private void growSlots() {
    long[] old = slots;
    slots = new long[2 * old.length];
    for (long entry : old) {
      if (entry != NONE) {
        int slot = (int) (entry >>> 32) & (slots.length - 1);
        while (slots[slot] != NONE) {
          slot = (slot + 1) & (slots.length - 1);
        }
        slots[slot] = entry;
      }
    }
  }

  private int append(int link, byte[] bytes) {
    int node = arena.position();
    reserve(HEADER_BYTES + bytes.length);
    arena.putInt(link).putInt(bytes.length).put(bytes);
    return node;
  }

  private void reserve(int bytes) {
    int used = arena.position();
    if (arena.remaining() < bytes) {
      arena = ByteBuffer.wrap(Arrays.copyOf(arena.array(), (used + bytes) / 2 * 3)).position(used);
    }
  }

  private IntStream seriesNodes() {
    return Arrays.stream(slots).mapToInt(slot -> (int) slot).filter(node -> node != NONE);
  }

  private boolean holds(int node, int end, byte[] bytes) {
    return Arrays.equals(arena.array(), start(node), end, bytes, 0, bytes.length);
  }

  private byte[] bytesOf(int node) {
    return Arrays.copyOfRange(arena.array(), start(node), end(node));
  }

  private static int start(int node) {
    return node + HEADER_BYTES;
  }

  private int end(int node) {
    return start(node) + arena.getInt(node + Integer.BYTES);
  }

  private int hash(byte[] series) {
    long hash = 0;
    for (byte b : series) {
      hash = (hash + b + 1) * hashKey;
      hash ^= hash >>> 32;
    }
    return (int) hash;
  }
}
