package muster.hub.index.column;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;

/** Short byte strings, each at a positive address. One thread adds while any number read. */
final class BytePool {
  /** Addresses count words, so a pool can have 8 GiB. */
  private static final int UNITS = ColumnChunk.WORDS;

  private final ChunkList chunks;
  private int end = 1;

  BytePool(ColumnSpace space) {
    chunks = new ChunkList(space);
  }

  int add(byte[] bytes) {
    int units = ColumnChunk.wordsFor(bytes);
    if (end > Integer.MAX_VALUE - 2 * UNITS) {
      throw new UncheckedIOException(new IOException("a kind has over 8 GiB of keys or values"));
    }
    int address = end % UNITS + units > UNITS ? Math.ceilDiv(end, UNITS) * UNITS : end;
    chunks.made(address / UNITS).setBytes(address % UNITS, bytes);
    end = address + units;
    return address;
  }

  byte[] get(int address) {
    return Objects.requireNonNull(chunks.get(address / UNITS)).getBytes(address % UNITS);
  }

  void save(ColumnFile.Saving out) {
    out.head().varint(end);
    chunks.save(out);
  }

  void load(ColumnFile.Loading in) {
    end = in.head().count(Integer.MAX_VALUE);
    chunks.load(in);
  }
}
