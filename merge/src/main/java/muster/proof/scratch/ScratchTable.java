package muster.proof.scratch;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import muster.proof.crypto.Hash;

/**
 * A map from hashes to numbers other than 0, by linear probing. 192 bits of a hash tell it apart.
 */
public final class ScratchTable {
  private static final int SLOT_WORDS = 4;
  private static final int VALUE = 3;

  private final Scratch scratch;
  private MemorySegment words;
  private long slots = 8;
  private long size;

  public ScratchTable(Scratch scratch) {
    this.scratch = scratch;
    words = scratch.allocate(slots * SLOT_WORDS * Long.BYTES);
  }

  public boolean isEmpty() {
    return size == 0;
  }

  /** 0 if it has none. */
  public long get(Hash key) {
    return words.getAtIndex(JAVA_LONG, find(key.w0(), key.w1(), key.w2()) + VALUE);
  }

  public boolean has(Hash key) {
    return get(key) != 0;
  }

  /** Uses the table as a set, and says whether the key is new. */
  public boolean add(Hash key) {
    return put(key, 1) == 0;
  }

  /** Gives the value that it replaces, or 0. */
  public long put(Hash key, long value) {
    long before = put(key.w0(), key.w1(), key.w2(), value);
    if (before == 0 && 4 * ++size > 3 * slots) {
      grow();
    }
    return before;
  }

  private long put(long first, long second, long third, long value) {
    long at = find(first, second, third);
    long before = words.getAtIndex(JAVA_LONG, at + VALUE);
    words.setAtIndex(JAVA_LONG, at, first);
    words.setAtIndex(JAVA_LONG, at + 1, second);
    words.setAtIndex(JAVA_LONG, at + 2, third);
    words.setAtIndex(JAVA_LONG, at + VALUE, value);
    return before;
  }

  /** The first word of the key's slot, or of the empty one where it belongs. */
  private long find(long first, long second, long third) {
    for (long slot = first & (slots - 1); ; slot = (slot + 1) & (slots - 1)) {
      long at = slot * SLOT_WORDS;
      if (words.getAtIndex(JAVA_LONG, at + VALUE) == 0
          || (words.getAtIndex(JAVA_LONG, at) == first
              && words.getAtIndex(JAVA_LONG, at + 1) == second
              && words.getAtIndex(JAVA_LONG, at + 2) == third)) {
        return at;
      }
    }
  }

  private void grow() {
    MemorySegment old = words;
    long oldWords = slots * SLOT_WORDS;
    slots *= 2;
    words = scratch.allocate(slots * SLOT_WORDS * Long.BYTES);
    for (long at = 0; at < oldWords; at += SLOT_WORDS) {
      long value = old.getAtIndex(JAVA_LONG, at + VALUE);
      if (value != 0) {
        put(
            old.getAtIndex(JAVA_LONG, at),
            old.getAtIndex(JAVA_LONG, at + 1),
            old.getAtIndex(JAVA_LONG, at + 2),
            value);
      }
    }
  }
}
