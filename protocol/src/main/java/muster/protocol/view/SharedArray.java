package muster.protocol.view;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.IntFunction;

/**
 * An immutable list that shares its unchanged chunks with the list that it was made from. So a
 * change, and finding it again, cost about what has changed.
 */
final class SharedArray<T> extends AbstractList<T> implements RandomAccess {
  private static final int CHUNK_ITEMS = 64;

  private final Object[][] chunks;
  private final int size;

  private SharedArray(Object[][] chunks, int size) {
    this.chunks = chunks;
    this.size = size;
  }

  /** Like {@link List#copyOf}, it returns the list itself if that will do. */
  static <T> SharedArray<T> copyOf(List<T> items) {
    if (items instanceof SharedArray<T> shared) {
      return shared;
    }
    Object[] all = items.toArray();
    Object[][] chunks = new Object[Math.ceilDiv(all.length, CHUNK_ITEMS)][];
    Arrays.setAll(
        chunks,
        chunk ->
            Arrays.copyOfRange(
                all, chunk * CHUNK_ITEMS, Math.min(all.length, (chunk + 1) * CHUNK_ITEMS)));
    return new SharedArray<>(chunks, all.length);
  }

  /** The same, but with other items at these indexes. */
  @SuppressWarnings("ReferenceEquality")
  SharedArray<T> with(BitSet indexes, IntFunction<T> itemAt) {
    Object[][] next = chunks.clone();
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      int chunk = index / CHUNK_ITEMS;
      if (next[chunk] == chunks[chunk]) {
        next[chunk] = chunks[chunk].clone();
      }
      next[chunk][index % CHUNK_ITEMS] = itemAt.apply(index);
    }
    return new SharedArray<>(next, size);
  }

  /** The indexes at which a list of the same size has another object. */
  @SuppressWarnings("ReferenceEquality")
  BitSet differences(SharedArray<T> other) {
    BitSet indexes = new BitSet();
    for (int chunk = chunks.length - 1; chunk >= 0; chunk--) {
      Object[] ours = chunks[chunk];
      Object[] theirs = other.chunks[chunk];
      for (int i = 0; ours != theirs && i < ours.length; i++) {
        if (ours[i] != theirs[i]) {
          indexes.set(chunk * CHUNK_ITEMS + i);
        }
      }
    }
    return indexes;
  }

  @Override
  @SuppressWarnings("unchecked")
  public T get(int index) {
    return (T) chunks[index / CHUNK_ITEMS][index % CHUNK_ITEMS];
  }

  @Override
  public int size() {
    return size;
  }
}
