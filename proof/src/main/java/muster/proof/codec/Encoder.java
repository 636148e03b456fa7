package muster.proof.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes the canonical encoding into a growing buffer. Not thread-safe. */
public final class Encoder {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private byte[] buffer;
  private int size;

  public Encoder() {
    this(128);
  }

  public Encoder(int expectedBytes) {
    buffer = new byte[expectedBytes];
  }

  /** What a writer puts in an empty encoder. */
  public static byte[] bytesOf(Consumer<Encoder> writer) {
    Encoder out = new Encoder();
    writer.accept(out);
    return out.toByteArray();
  }

  public Encoder u8(int value) {
    if (value < 0 || value > 0xff) {
      throw new IllegalArgumentException(value + " does not fit one byte");
    }
    reserve(1);
    buffer[size++] = (byte) value;
    return this;
  }

  /** A non-negative number, seven bits to a byte, low bits first. */
  public Encoder varint(long value) {
    if (value < 0) {
      throw new IllegalArgumentException("a varint cannot be negative: " + value);
    }
    reserve(9);
    long rest = value;
    for (; rest >= 0x80; rest >>>= 7) {
      buffer[size++] = (byte) (rest | 0x80);
    }
    buffer[size++] = (byte) rest;
    return this;
  }

  /** Eight bytes, big-endian. */
  public Encoder i64(long value) {
    reserve(Long.BYTES);
    LONGS.set(buffer, size, value);
    size += Long.BYTES;
    return this;
  }

  public Encoder raw(byte[] bytes) {
    return raw(bytes, 0, bytes.length);
  }

  public Encoder raw(byte[] bytes, int offset, int length) {
    reserve(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
    return this;
  }

  /** The length, then the bytes. */
  public Encoder bytes(byte[] bytes) {
    return varint(bytes.length).raw(bytes);
  }

  public Encoder text(String text) {
    return bytes(text.getBytes(StandardCharsets.UTF_8));
  }

  public Encoder bool(boolean value) {
    return u8(value ? 1 : 0);
  }

  public Encoder hash(Digest hash) {
    reserve(Digest.BYTES);
    hash.copyTo(buffer, size);
    size += Digest.BYTES;
    return this;
  }

  /** The count, then each item. */
  public <T> Encoder list(List<T> items, BiConsumer<T, Encoder> writer) {
    varint(items.size());
    for (T item : items) {
      writer.accept(item, this);
    }
    return this;
  }

  /** A flag, then the item if there is one. */
  public <T> Encoder optional(@Nullable T item, BiConsumer<T, Encoder> writer) {
    bool(item != null);
    if (item != null) {
      writer.accept(item, this);
    }
    return this;
  }

  public int size() {
    return size;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  /** Its first {@link #size} bytes are what has been written. It must not be changed. */
  public byte[] buffer() {
    return buffer;
  }

  /** Copies what {@link #toByteArray} gives, without allocating. */
  public void copyTo(byte[] target, int offset) {
    System.arraycopy(buffer, 0, target, offset, size);
  }

  /** Begins again, in the same buffer. */
  public Encoder clear() {
    size = 0;
    return this;
  }

  /** Returns what has been written, and starts again with nothing. */
  public byte[] take() {
    byte[] written = toByteArray();
    size = 0;
    return written;
  }

  private void reserve(int bytes) {
    if (bytes > buffer.length - size) {
      buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(size, bytes), buffer.length * 2));
    }
  }
}
