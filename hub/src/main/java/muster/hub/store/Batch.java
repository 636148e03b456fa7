package muster.hub.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import muster.proof.codec.Bytes;
import muster.proof.codec.Encoder;
import muster.proof.log.FieldRecord;
import muster.protocol.replica.Extent;
import org.jspecify.annotations.Nullable;

/**
 * Writes that become durable together. Its place is fixed when it begins, so a record has its
 * address at once, and a commit that fails is repeated byte for byte. Records are copied to their
 * places as they are added, while they are still in the processor's cache.
 */
final class Batch {
  /** The memory of a batch, which a later one may use again. */
  static final class Buffers {
    private final Encoder table = new Encoder();
    private final int usualBytes;
    private byte[] bytes = {};

    /** It grows past {@code usualBytes} only as far as it must. */
    Buffers(int usualBytes) {
      this.usualBytes = usualBytes;
    }

    boolean isOutsize() {
      return bytes.length > usualBytes;
    }

    void reserve(int size) {
      if (size > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(size, Math.min(2 * size, usualBytes)));
      }
    }
  }

  final long address;

  private final Buffers buffers;
  private final List<Consumer<Contents>> effects = new ArrayList<>();
  private final List<Long> restored = new ArrayList<>();
  private final SequencedMap<Extent, Bytes> extents = new LinkedHashMap<>();
  private boolean released;
  private int tableBytes;
  private int dataBytes;
  private int version;
  private long mark;
  private long pageCount;

  Batch(long address, Buffers buffers) {
    this.address = address;
    this.buffers = buffers;
    buffers.table.clear();
  }

  long nextRecordAddress() {
    return address + BatchHeader.HEADER_BYTES + dataBytes;
  }

  synchronized void add(Write write, List<FieldRecord> added, Consumer<Contents> effect) {
    Encoder table = buffers.table;
    write.write(table);
    tableBytes = table.size() + 1;
    if (write instanceof Write.Note(String name, Bytes value)
        && value != null
        && name.equals(Write.EXTENT_NAME)) {
      extents.put(new Extent(address, table.size() - value.length(), value.length()), value);
    }
    effects.add(effect);
    buffers.reserve(byteSize() + (int) write.dataBytes());
    for (int i = 0; i < added.size(); i++) {
      FieldRecord record = added.get(i);
      int offset = BatchHeader.HEADER_BYTES + dataBytes;
      record.copyWithKeyTo(buffers.bytes, offset);
      Checksum.endBlock(buffers.bytes, offset, record.sizeWithKey(), address + offset);
      dataBytes += record.sizeWithKey() + Checksum.BYTES;
    }
  }

  /** Has the good copy of the record at this address written back before the batch is. */
  synchronized void addRestored(long recordAddress) {
    restored.add(recordAddress);
  }

  /** Notes how far the store has come with the last write added. */
  void reach(int lastVersion, long lastMark, long fullPages) {
    version = lastVersion;
    mark = lastMark;
    pageCount = fullPages;
  }

  /** For a location that is not before the batch. */
  synchronized @Nullable FieldRecord recordAt(long location) {
    if (released || Location.end(location) > nextRecordAddress()) {
      return null;
    }
    int offset = (int) (Location.address(location) - address);
    return FieldRecord.fromBytesWithKey(
        buffers.bytes, offset, Location.blockBytes(location) - Checksum.BYTES);
  }

  /** Gives up its records, which are now on the disk. */
  synchronized Buffers release() {
    released = true;
    return buffers;
  }

  synchronized Extent lastExtent() {
    return extents.lastEntry().getKey();
  }

  synchronized @Nullable Bytes extent(Extent extent) {
    return extents.get(extent);
  }

  int byteSize() {
    return BatchHeader.HEADER_BYTES + dataBytes + tableBytes;
  }

  // What follows is for the committer, once the batch takes no more writes. It holds no lock, so
  // that readers of recent records do not wait.

  List<Long> restored() {
    return restored;
  }

  long pageCount() {
    return pageCount;
  }

  void applyTo(Contents contents) {
    effects.forEach(effect -> effect.accept(contents));
  }

  /** It has the batch's {@link #byteSize} bytes at its start, once they are {@link #finish}ed. */
  byte[] bytes() {
    return buffers.bytes;
  }

  /** Puts the header and the table around the records. */
  BatchHeader finish() {
    byte[] bytes = buffers.bytes;
    int tableStart = BatchHeader.HEADER_BYTES + dataBytes;
    buffers.table.copyTo(bytes, tableStart);
    bytes[byteSize() - 1] = (byte) Write.END;
    int dataChecksum = Checksum.of(bytes, BatchHeader.HEADER_BYTES, dataBytes);
    int tableChecksum = Checksum.of(bytes, tableStart, tableBytes);
    BatchHeader frame =
        new BatchHeader(version, address, mark, dataBytes, tableBytes, dataChecksum, tableChecksum);
    byte[] copy = frame.toCopy();
    ByteBuffer.wrap(bytes).put(copy).put(copy);
    return frame;
  }
}
