package muster.hub.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.io.disk.DiskFile;
import muster.proof.codec.Encoder;
import muster.proof.roster.ReleaseLevel;

/**
 * Gives back the space of what a replay has had to skip, which the hub is about to fetch again. One
 * lost table strands every later run of its logs, so that may be nearly all of the store.
 *
 * <p>It goes a file at a time, and writes again only what the replay applied. The file comes out
 * shorter, and the hole after it keeps the store in doubt as the skipped bytes did.
 */
final class Compaction implements Replay.Skips {
  private static final String TEMPORARY = "compaction.tmp";

  /** Skipped records are intact, and stay while they are less than this part of the free space. */
  private static final int FREE_BYTES_PER_SKIPPED_BYTE = 4;

  /** More than the one empty batch that may have to be added, to keep the last mark. */
  private static final int MIN_GAIN_BYTES = 1024;

  private final Parts parts;
  private final SegmentFiles segments;

  /** Of the file under way: the writes skipped in each batch, by its address. */
  private final Map<Long, BitSet> skippedWrites = new HashMap<>();

  private long firstSkipped = Long.MAX_VALUE;
  private long skippedBytesInFile;
  private long skippedBytes;
  private int version = BatchHeader.versionAt(ReleaseLevel.V0_3);
  private boolean moved;

  Compaction(Parts parts) {
    this.parts = parts;
    this.segments = parts.segments;
  }

  @Override
  public void span(long from, long to) throws IOException {
    count(from, segments.bytesWithin(from, to));
  }

  @Override
  public void write(BatchHeader batch, int index, Write write) {
    skippedWrites.computeIfAbsent(batch.address(), _ -> new BitSet()).set(index);
    Encoder entry = new Encoder();
    write.write(entry);
    count(batch.address(), entry.size() + write.dataBytes());
  }

  /** Whether records have moved, so that what the replay has made of them is out of date. */
  boolean hasMoved() {
    return moved;
  }

  /** The replay has come to the end of a file, at this address and mark. */
  void endFile(long end, long mark) throws IOException {
    if (skippedBytesInFile >= MIN_GAIN_BYTES
        && skippedBytes > parts.disk.freeBytes() / FREE_BYTES_PER_SKIPPED_BYTE
        && copied(end, mark)) {
      // Without a file after it, the last would have no hole.
      segments.begin(end);
      segments.replaceFrom(firstSkipped, TEMPORARY);
      moved = true;
    }
    skippedWrites.clear();
    firstSkipped = Long.MAX_VALUE;
    skippedBytesInFile = 0;
  }

  /** Gives back the space that an interrupted start has left. The folder must be synced first. */
  void finishEarlier() throws IOException {
    segments.cutOverlaps();
    if (parts.disk.list().contains(TEMPORARY)) {
      parts.disk.delete(TEMPORARY);
    }
  }

  private void count(long address, long bytes) {
    if (bytes > 0) {
      firstSkipped = Math.min(firstSkipped, address);
      skippedBytesInFile += bytes;
      skippedBytes += bytes;
    }
  }

  /** False if the disk will not take even what is kept. Other files may still give some room. */
  private boolean copied(long end, long mark) throws IOException {
    parts.disk.delete(TEMPORARY);
    try (DiskFile file = parts.disk.open(TEMPORARY)) {
      copyApplied(file, end, mark);
      file.sync();
      return true;
    } catch (IOException _) {
      parts.disk.delete(TEMPORARY);
      return false;
    }
  }

  private void copyApplied(DiskFile file, long end, long mark) throws IOException {
    for (long at = firstSkipped; at < end; ) {
      BatchHeader frame = segments.frameAt(at);
      if (frame == null || frame.end() > end) {
        break;
      }
      version = Math.max(version, frame.version());
      List<Write> writes = Replay.table(segments, frame);
      if (writes != null) {
        copyApplied(file, frame, writes);
      }
      at = frame.end();
    }
    append(file, mark, List.of(), List.of());
  }

  private void copyApplied(DiskFile file, BatchHeader frame, List<Write> writes)
      throws IOException {
    BitSet skipped = skippedWrites.getOrDefault(frame.address(), new BitSet());
    List<Write> kept = new ArrayList<>();
    List<Long> locations = new ArrayList<>();
    long address = frame.dataAddress();
    for (int index = 0; index < writes.size(); index++) {
      Write write = writes.get(index);
      // Only its old address leads to an extent.
      if (!skipped.get(index) && !write.isExtent()) {
        kept.add(write);
        if (write instanceof Write.Append append) {
          long next = address;
          for (Write.Leaf leaf : append.leaves()) {
            locations.add(Location.of(next, leaf.recordBytes()));
            next = Location.end(locations.getLast());
          }
        }
      }
      address += write.dataBytes();
    }
    if (!kept.isEmpty()) {
      append(file, frame.mark(), kept, locations);
    }
  }

  /** A record that is damaged stays so, and spoils the batch's checksum so that it is found. */
  private void append(DiskFile file, long mark, List<Write> writes, List<Long> locations)
      throws IOException {
    long address = firstSkipped + file.size();
    Encoder table = new Encoder();
    writes.forEach(write -> write.write(table));
    table.u8(Write.END);
    int dataBytes = locations.stream().mapToInt(Location::blockBytes).sum();
    ByteBuffer batch = ByteBuffer.allocate(BatchHeader.HEADER_BYTES + dataBytes + table.size());
    batch.position(BatchHeader.HEADER_BYTES);
    boolean intact = true;
    for (long location : locations) {
      int length = Location.blockBytes(location);
      int at = batch.position();
      byte[] block = segments.read(Location.address(location), length);
      if (block != null && Checksum.isBlock(block, 0, length, Location.address(location))) {
        batch.put(at, block);
        Checksum.endBlock(batch.array(), at, length - Checksum.BYTES, address + at);
      } else {
        intact = false;
      }
      batch.position(at + length);
    }
    int dataChecksum =
        Checksum.of(batch.array(), BatchHeader.HEADER_BYTES, dataBytes) ^ (intact ? 0 : 1);
    int tableChecksum = Checksum.of(table.toByteArray(), 0, table.size());
    byte[] header =
        new BatchHeader(
                version, address, mark, dataBytes, table.size(), dataChecksum, tableChecksum)
            .toCopy();
    file.append(batch.put(table.toByteArray()).position(0).put(header).put(header).array());
  }
}
