package muster.hub.index.column;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;

/**
 * A stretch of a column. Its pages may go to a disk and come back changed, so the sum of its words
 * stays in the heap, and each question compares the two before it first reads the chunk.
 */
final class ColumnChunk {
  static final int BYTES = 32 << 10;
  static final int WORDS = BYTES / Integer.BYTES;

  private final MemorySegment memory;
  private final ColumnSpace space;
  private int sum;
  private int checkedInRound;

  ColumnChunk(MemorySegment zeros, ColumnSpace space) {
    this.memory = zeros;
    this.space = space;
  }

  int get(int word) {
    if (checkedInRound != space.round()) {
      check();
    }
    return memory.getAtIndex(JAVA_INT_UNALIGNED, word);
  }

  void set(int word, int value) {
    sum += value - memory.getAtIndex(JAVA_INT_UNALIGNED, word);
    memory.setAtIndex(JAVA_INT_UNALIGNED, word, value);
  }

  /** Reads what {@link #setBytes} wrote there. */
  byte[] getBytes(int word) {
    byte[] bytes = new byte[get(word)];
    MemorySegment.copy(memory, JAVA_BYTE, (word + 1L) * Integer.BYTES, bytes, 0, bytes.length);
    return bytes;
  }

  /** Writes a length and the bytes, over words that were never written. */
  void setBytes(int word, byte[] bytes) {
    set(word, bytes.length);
    // Through a copy, so that only what was meant to be written is summed.
    int[] words = new int[wordsFor(bytes) - 1];
    MemorySegment.copy(bytes, 0, MemorySegment.ofArray(words), JAVA_BYTE, 0, bytes.length);
    for (int i = 0; i < words.length; i++) {
      set(word + 1 + i, words[i]);
    }
  }

  static int wordsFor(byte[] bytes) {
    return 1 + Math.ceilDiv(bytes.length, Integer.BYTES);
  }

  private void check() {
    int round = space.round();
    if (!addsUp() && !space.betweenWrites(this::addsUp)) {
      throw new UncheckedIOException(new IOException("the disk has changed a column"));
    }
    checkedInRound = round;
  }

  private boolean addsUp() {
    int found = 0;
    for (int word = 0; word < WORDS; word++) {
      found += memory.getAtIndex(JAVA_INT_UNALIGNED, word);
    }
    return found == sum;
  }
}
