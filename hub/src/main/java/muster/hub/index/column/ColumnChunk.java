package muster.hub.index.column;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;

/**
 * A stretch of a column. Its pages may go to a disk and come back changed, so the sum of its words
 * stays in the heap, and each question compares the two before it first reads the chunk.
 */
final class ColumnChunk {
  static final int BYTES = 32 << 10;
  static final int WORDS = BYTES / Integer.BYTES;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private final ByteBuffer memory;
  private final ColumnSpace space;
  private int sum;
  private int checkedInRound;

  ColumnChunk(MemorySegment zeros, ColumnSpace space) {
    this.memory = zeros.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
    this.space = space;
  }

  int get(int word) {
    if (checkedInRound != space.round()) {
      check();
    }
    return memory.getInt(word * Integer.BYTES);
  }

  void set(int word, int value) {
    sum += value - memory.getInt(word * Integer.BYTES);
    memory.putInt(word * Integer.BYTES, value);
  }

  /** Reads what {@link #setBytes} wrote there. */
  byte[] getBytes(int word) {
    byte[] bytes = new byte[get(word)];
    memory.get((word + 1) * Integer.BYTES, bytes);
    return bytes;
  }

  /** Writes a length and the bytes, over words that were never written. */
  void setBytes(int word, byte[] bytes) {
    // Through a copy, so that only what was meant to be written is summed.
    byte[] words = new byte[wordsFor(bytes) * Integer.BYTES];
    WORD.set(words, 0, bytes.length);
    System.arraycopy(bytes, 0, words, Integer.BYTES, bytes.length);
    for (int at = 0; at < words.length; at += Integer.BYTES) {
      sum += (int) WORD.get(words, at);
    }
    memory.put(word * Integer.BYTES, words);
  }

  int sum() {
    return sum;
  }

  /** For a chunk that is about to be {@linkplain #copyFrom copied in}. */
  void expect(int savedSum) {
    sum = savedSum;
  }

  void copyTo(byte[] whole) {
    check();
    memory.get(0, whole);
    space.touched(BYTES);
  }

  void copyFrom(byte[] whole) {
    memory.put(0, whole);
    space.touched(BYTES);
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
    IntBuffer words = memory.asIntBuffer();
    int[] some = new int[WORDS / 32];
    int found = 0;
    while (words.hasRemaining()) {
      words.get(some);
      for (int word : some) {
        found += word;
      }
    }
    return found == sum;
  }
}
