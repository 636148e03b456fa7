package muster.transport.circuit;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A sum of multiples of packets. Each eight bytes, and the length, are an element of the field
 * GF(2^64), in which addition is exclusive or, and a product with x is a shift.
 */
final class ParityRow {
  /** The modulus is x^64 + x^4 + x^3 + x + 1. */
  private static final long MODULUS = 0x1b;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** The same sum of the packets' lengths. */
  long lengths;

  private long[] words = new long[0];
  private int longestBytes;

  /** x to that power, which is under 64. */
  static long power(long exponent) {
    return 1L << exponent;
  }

  /** The element to the power of 2^64 - 2. */
  static long inverse(long nonZero) {
    long inverse = 1;
    long square = nonZero;
    for (int bit = 1; bit < Long.SIZE; bit++) {
      square = product(square, square);
      inverse = product(inverse, square);
    }
    return inverse;
  }

  int longestBytes() {
    return longestBytes;
  }

  /** Adds the bytes between two positions of a buffer, and what stands for their length. */
  void add(ByteBuffer packet, int from, int to, long length) {
    int bytes = to - from;
    widen(bytes);
    byte[] source = packet.array();
    int start = packet.arrayOffset() + from;
    long[] sum = words;
    int whole = bytes / Long.BYTES;
    for (int word = 0; word < whole; word++) {
      sum[word] ^= (long) WORDS.get(source, start + word * Long.BYTES);
    }
    for (int at = whole * Long.BYTES; at < bytes; at++) {
      sum[whole] ^= Byte.toUnsignedLong(source[start + at]) << (at % Long.BYTES * Byte.SIZE);
    }
    lengths ^= length;
  }

  void add(ParityRow other, long factor) {
    widen(other.longestBytes);
    for (int word = other.usedWords() - 1; word >= 0; word--) {
      words[word] ^= product(other.words[word], factor);
    }
    lengths ^= product(other.lengths, factor);
  }

  void multiply(long factor) {
    for (int word = usedWords() - 1; word >= 0; word--) {
      words[word] = product(words[word], factor);
    }
    lengths = product(lengths, factor);
  }

  void multiplyByX() {
    long[] sum = words;
    int used = usedWords();
    for (int word = 0; word < used; word++) {
      sum[word] = timesX(sum[word]);
    }
    lengths = timesX(lengths);
  }

  /** Writes its first bytes. The buffer needs room for all of the last word. */
  void write(ByteBuffer out, int bytes) {
    byte[] target = out.array();
    int start = out.arrayOffset() + out.position();
    int count = Math.ceilDiv(bytes, Long.BYTES);
    for (int word = 0; word < count; word++) {
      WORDS.set(target, start + word * Long.BYTES, words[word]);
    }
    out.position(out.position() + bytes);
  }

  /** The one packet that it has been reduced to; null if it cannot be one. */
  @Nullable ByteBuffer packet() {
    if (lengths < 0 || lengths > longestBytes) {
      return null;
    }
    ByteBuffer packet = ByteBuffer.allocate((int) lengths + Long.BYTES);
    write(packet, (int) lengths);
    return packet.flip();
  }

  void clear() {
    Arrays.fill(words, 0, usedWords(), 0);
    longestBytes = 0;
    lengths = 0;
  }

  private void widen(int bytes) {
    longestBytes = Math.max(longestBytes, bytes);
    if (usedWords() > words.length) {
      words = Arrays.copyOf(words, usedWords());
    }
  }

  private int usedWords() {
    return (longestBytes + Long.BYTES - 1) / Long.BYTES;
  }

  private static long timesX(long element) {
    return (element << 1) ^ ((element >> (Long.SIZE - 1)) & MODULUS);
  }

  private static long product(long element, long factor) {
    long product = 0;
    long multiple = element;
    for (long bits = factor; bits != 0; bits >>>= 1) {
      product ^= multiple & -(bits & 1);
      multiple = timesX(multiple);
    }
    return product;
  }
}
