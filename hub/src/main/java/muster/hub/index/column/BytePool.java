package muster.hub.index.column;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.Objects;

/** Short byte strings, each at a positive address. One thread adds while any number read. */
final class BytePool {
  /** Addresses count these, so a pool can have 8 GiB. */
  private static final int UNIT_BYTES = 4;

  private static final int UNITS = ColumnSpace.CHUNK_BYTES / UNIT_BYTES;

  private final ChunkList chunks;
  private int end = 1;

  BytePool(ColumnSpace space) {
    chunks = new ChunkList(space);
  }

  int add(byte[] bytes) {
    int units = Math.ceilDiv(Short.BYTES + bytes.length, UNIT_BYTES);
    if (end > Integer.MAX_VALUE - 2 * UNITS) {
      throw new UncheckedIOException(new IOException("a kind has over 8 GiB of keys or values"));
    }
    int address = end % UNITS + units > UNITS ? Math.ceilDiv(end, UNITS) * UNITS : end;
    MemorySegment chunk = chunks.made(address / UNITS);
    chunk.set(JAVA_SHORT_UNALIGNED, offset(address), (short) bytes.length);
    MemorySegment.copy(bytes, 0, chunk, JAVA_BYTE, offset(address) + Short.BYTES, bytes.length);
    end = address + units;
    return address;
  }

  byte[] get(int address) {
    MemorySegment chunk = Objects.requireNonNull(chunks.get(address / UNITS));
    byte[] bytes = new byte[chunk.get(JAVA_SHORT_UNALIGNED, offset(address))];
    MemorySegment.copy(chunk, JAVA_BYTE, offset(address) + Short.BYTES, bytes, 0, bytes.length);
    return bytes;
  }

  private static long offset(int address) {
    return (long) (address % UNITS) * UNIT_BYTES;
  }
}
