package muster.proof.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what {@link Encoder} writes, and refuses every other spelling. Not thread-safe. */
public final class Decoder {
  /** The one problem that more input could mend. */
  public static final String ENDS_EARLY = "the data ends too early";

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] source;
  private final int limit;
  private int position;

  public Decoder(byte[] source) {
    this(source, 0, source.length);
  }

  public Decoder(byte[] source, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, source.length);
    this.source = source;
    this.position = offset;
    this.limit = offset + length;
  }

  /** Reads one value that must fill {@code source} exactly. */
  public static <T> T whole(byte[] source, Function<Decoder, T> reader) {
    Decoder in = new Decoder(source);
    T value = reader.apply(in);
    in.end();
    return value;
  }

  public int u8() {
    return source[skip(1)] & 0xff;
  }

  /** Reads a format's version byte, and refuses any but {@code known}. */
  public void version(int known, String format) {
    int found = u8();
    if (found != known) {
      throw new MalformedException(
          "%s has format version %d, and this program reads version %d"
              .formatted(format, found, known));
    }
  }

  public long varint() {
    long value = 0;
    for (int shift = 0; shift < 63; shift += 7) {
      int next = u8();
      value |= (long) (next & 0x7f) << shift;
      if (next < 0x80) {
        MalformedException.require(next != 0 || shift == 0, "a number is padded with zeros");
        return value;
      }
    }
    throw new MalformedException("a number has more than 63 bits");
  }

  /** A varint that is at most {@code max}. */
  public int count(int max) {
    long value = varint();
    if (value > max) {
      throw new MalformedException("a count of " + value + " is past its limit of " + max);
    }
    return (int) value;
  }

  public long i64() {
    return (long) LONGS.get(source, skip(Long.BYTES));
  }

  /** The next eight bytes, with zeros for any past the end. They are not taken. */
  long peek() {
    if (remaining() >= Long.BYTES) {
      return (long) LONGS.get(source, position);
    }
    long word = 0;
    for (int i = 0; i < remaining(); i++) {
      word |= (source[position + i] & 0xffL) << (Long.SIZE - Byte.SIZE * (i + 1));
    }
    return word;
  }

  public byte[] raw(int length) {
    int start = skip(length);
    return Arrays.copyOfRange(source, start, start + length);
  }

  public byte[] bytes(int maxBytes) {
    return raw(count(maxBytes));
  }

  /** The array that is read, which must not be changed. */
  public byte[] source() {
    return source;
  }

  public String text(int maxBytes) {
    int length = count(maxBytes);
    if (length == 0) {
      return "";
    }
    int start = skip(length);
    String text = new String(source, start, length, StandardCharsets.UTF_8);
    // Decoding turns each invalid sequence into U+FFFD, so only such text needs a second look.
    if (text.indexOf(0xfffd) >= 0) {
      byte[] again = text.getBytes(StandardCharsets.UTF_8);
      MalformedException.require(
          Arrays.equals(again, 0, again.length, source, start, position), "text is not UTF-8");
    }
    return text;
  }

  /** Checks a text as {@link #text} does, without making it. */
  public void skipText(int maxBytes) {
    int start = position;
    int bits = 0;
    for (int at = skip(count(maxBytes)); at < position; at++) {
      bits |= source[at];
    }
    if (bits < 0) {
      position = start;
      text(maxBytes);
    }
  }

  public boolean bool() {
    int value = u8();
    MalformedException.require(value <= 1, "a flag is neither 0 nor 1");
    return value == 1;
  }

  /** A count of at most {@code max}, then that many items. The result is unmodifiable. */
  public <T> List<T> list(int max, Function<Decoder, T> reader) {
    return repeat(count(max), reader);
  }

  /** Exactly {@code count} items. The result is unmodifiable. */
  public <T> List<T> repeat(int count, Function<Decoder, T> reader) {
    if (count <= 1) {
      return count == 1 ? List.of(reader.apply(this)) : List.of();
    }
    // A claimed count must not reserve memory that the input does not pay for.
    List<T> items = new ArrayList<>(Math.min(count, 64));
    for (int i = 0; i < count; i++) {
      items.add(reader.apply(this));
    }
    return List.copyOf(items);
  }

  public <T> @Nullable T optional(Function<Decoder, T> reader) {
    return bool() ? reader.apply(this) : null;
  }

  /** Passes over {@code length} bytes and returns the offset at which they start. */
  public int skip(int length) {
    MalformedException.require(length >= 0 && length <= remaining(), ENDS_EARLY);
    int start = position;
    position += length;
    return start;
  }

  /** The offset of the next byte in the source array. */
  public int position() {
    return position;
  }

  public int remaining() {
    return limit - position;
  }

  public void end() {
    MalformedException.require(remaining() == 0, "there are extra bytes after the data");
  }
}
