package muster.hub.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import muster.proof.codec.Bytes;
import muster.proof.codec.Encoder;
import muster.proof.log.FieldRecord;
import muster.protocol.replica.Extent;
import org.jspecify.annotations.Nullable;

/**
 * Writes that become durable together. Its place is fixed when it begins, so a record has its
 * address at once, and a commit that fails is repeated byte for byte.
 */
final class Batch {
  final long address;

  private final Encoder table = new Encoder(2048);
  private final List<FieldRecord> records = new ArrayList<>();
  private final List<Consumer<Contents>> effects = new ArrayList<>();
  private final List<Long> restored = new ArrayList<>();
  private final SequencedMap<Extent, Bytes> extents = new LinkedHashMap<>();
  private int[] offsets = new int[16];
  private int dataBytes;
  private int version;
  private long mark;
  private long pageCount;

  Batch(long address) {
    this.address = address;
  }

  synchronized long nextRecordAddress() {
    return address + BatchHeader.HEADER_BYTES + dataBytes;
  }

  synchronized void add(Write write, List<FieldRecord> added, Consumer<Contents> effect) {
    write.write(table);
    if (write instanceof Write.Note(String name, Bytes value)
        && value != null
        && name.equals(Write.EXTENT_NAME)) {
      extents.put(new Extent(address, table.size() - value.length(), value.length()), value);
    }
    effects.add(effect);
    for (FieldRecord record : added) {
      if (records.size() == offsets.length) {
        offsets = Arrays.copyOf(offsets, 2 * offsets.length);
      }
      offsets[records.size()] = BatchHeader.HEADER_BYTES + dataBytes;
      records.add(record);
      dataBytes += record.encodedSize() + Checksum.BYTES;
    }
  }

  /** Has the good copy of the record at this address written back before the batch is. */
  synchronized void addRestored(long recordAddress) {
    restored.add(recordAddress);
  }

  /** Notes how far the store has come with the last write added. */
  synchronized void reach(int lastVersion, long lastMark, long fullPages) {
    version = lastVersion;
    mark = lastMark;
    pageCount = fullPages;
  }

  synchronized @Nullable FieldRecord recordAt(long recordAddress) {
    if (recordAddress >= nextRecordAddress()) {
      return null;
    }
    int index = Arrays.binarySearch(offsets, 0, records.size(), (int) (recordAddress - address));
    return index < 0 ? null : records.get(index);
  }

  synchronized Extent lastExtent() {
    return extents.lastEntry().getKey();
  }

  synchronized @Nullable Bytes extent(Extent extent) {
    return extents.get(extent);
  }

  synchronized int byteSize() {
    return BatchHeader.HEADER_BYTES + dataBytes + table.size() + 1;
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

  /** Puts the batch's {@link #byteSize} bytes at the start of {@code bytes}. */
  BatchHeader encode(byte[] bytes) {
    // Each block is added to the sum of all while it is still in the processor's cache.
    CRC32C data = new CRC32C();
    for (int i = 0; i < records.size(); i++) {
      records.get(i).copyTo(bytes, offsets[i]);
      Checksum.endBlock(bytes, offsets[i], records.get(i).encodedSize(), address + offsets[i]);
      data.update(bytes, offsets[i], records.get(i).encodedSize() + Checksum.BYTES);
    }
    int tableStart = BatchHeader.HEADER_BYTES + dataBytes;
    ByteBuffer out = ByteBuffer.wrap(bytes).position(tableStart);
    int tableBytes = out.put(table.toByteArray()).put((byte) Write.END).position() - tableStart;
    int dataChecksum = (int) data.getValue();
    int tableChecksum = Checksum.of(bytes, tableStart, tableBytes);
    BatchHeader frame =
        new BatchHeader(version, address, mark, dataBytes, tableBytes, dataChecksum, tableChecksum);
    byte[] copy = frame.toCopy();
    out.position(0).put(copy).put(copy);
    return frame;
  }
}
