package muster.hub.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.LongStream;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;
import muster.proof.log.KeySlot;
import muster.proof.log.Run;

/**
 * Finds every record key in the segments, also those of records that no log reaches any more: runs
 * that were cut off, given up or kept beyond a gap, and batches that have rotted.
 */
final class KeyFinder {
  private final Parts parts;
  private final KeySlot.Visitor visitor;
  private boolean awaitsRepair;
  private boolean hasReadAll = true;

  /** The visitor's offsets are addresses. */
  KeyFinder(Parts parts, KeySlot.Visitor visitor) {
    this.parts = parts;
    this.visitor = visitor;
  }

  /**
   * Searches synced batches of one file.
   *
   * @return false if a log has a damaged record there, since only a good copy can tell whose it is
   */
  boolean search(long from, long to) throws IOException {
    for (long at = from; at < to; ) {
      BatchHeader frame = parts.segments.frameAt(at);
      long next = frame == null ? to : Math.min(to, frame.end());
      List<Write> writes =
          frame == null || frame.end() > to ? null : Replay.table(parts.segments, frame);
      if (frame == null || writes == null) {
        searchWithNoTable(at, at + parts.segments.bytesWithin(at, next));
      } else {
        searchBatch(frame, writes);
      }
      at = next;
    }
    return !awaitsRepair;
  }

  /** False if a sector could not be read. It may have keys, and be readable another day. */
  boolean hasReadAll() {
    return hasReadAll;
  }

  private void searchBatch(BatchHeader frame, List<Write> writes) {
    long address = frame.dataAddress();
    byte[] data = whatIsLeftOf(address, address + frame.dataBytes());
    List<Long> damaged = new ArrayList<>();
    for (Write write : writes) {
      if (write instanceof Write.Append append) {
        for (Write.Leaf leaf : append.leaves()) {
          long location = Location.of(address, leaf.recordBytes());
          if (!searchBlock(data, frame.dataAddress(), location)) {
            damaged.add(location);
          }
          address = Location.end(location);
        }
      }
    }
    if (!damaged.isEmpty() && damaged.removeAll(liveLocations(frame.address(), frame.end()))) {
      awaitRepair(frame.address(), frame.end());
    }
    for (long location : damaged) {
      long slot = Location.end(location) - Checksum.BYTES - KeySlot.BYTES;
      int offset = (int) (slot - frame.dataAddress());
      if (slot >= Location.address(location)
          && !Arrays.equals(
              data, offset, offset + KeySlot.BYTES, KeySlot.of(null), 0, KeySlot.BYTES)) {
        visitor.ownerless(slot);
      }
    }
    if (writes.stream().anyMatch(Write::isExtent)) {
      searchExtents(writes, address);
    }
  }

  private void searchExtents(List<Write> writes, long tableAddress) {
    Encoder table = new Encoder();
    for (Write write : writes) {
      write.write(table);
      if (write.isExtent() && write instanceof Write.Note(String _, Bytes block) && block != null) {
        try {
          Decoder in = new Decoder(block.toArray(), 0, block.length() - Checksum.BYTES);
          List<FieldRecord> records = Run.read(in).records();
          in.end();
          KeySlot.locate(records, tableAddress + table.size() - Checksum.BYTES, visitor);
        } catch (MalformedException _) {
          // An extent that is no run has no keys.
        }
      }
    }
  }

  /**
   * The trees say where the records of the logs lie. Only what is between those is searched byte by
   * byte, since a record's blob may look like another record.
   */
  private void searchWithNoTable(long from, long to) {
    byte[] bytes = whatIsLeftOf(from, to);
    int offset = 0;
    boolean sound = true;
    for (long location : liveLocations(from, to)) {
      KeySlot.search(bytes, offset, (int) (Location.address(location) - from), from, visitor);
      offset = (int) Math.min(bytes.length, Location.end(location) - from);
      sound &= Location.end(location) <= to && searchBlock(bytes, from, location);
    }
    if (!sound) {
      awaitRepair(from, to);
    }
    KeySlot.search(bytes, offset, bytes.length, from, visitor);
  }

  /** Says whether it is intact. */
  private boolean searchBlock(byte[] bytes, long origin, long location) {
    int start = (int) (Location.address(location) - origin);
    int length = Location.blockBytes(location);
    boolean intact = Checksum.isBlock(bytes, start, length, Location.address(location));
    if (intact) {
      boolean _ = KeySlot.visit(bytes, start, start + length - Checksum.BYTES, origin, visitor);
    }
    return intact;
  }

  private void awaitRepair(long from, long to) {
    awaitsRepair = true;
    parts.reader.probe(parts.live, new SegmentFiles.Span(from, to));
  }

  private NavigableSet<Long> liveLocations(long from, long to) {
    NavigableSet<Long> locations = new TreeSet<>(Long::compareUnsigned);
    for (long unit : parts.live.units()) {
      for (StoredBranch branch : parts.live.log(unit)) {
        Tree tree = branch.tree();
        LongStream.range(tree.firstAtOrAfter(from), tree.firstAtOrAfter(to))
            .forEach(position -> locations.add(tree.location(position)));
      }
    }
    return locations;
  }

  /** With zeros for what cannot be read. */
  private byte[] whatIsLeftOf(long from, long to) {
    byte[] whole = from == to ? null : parts.segments.read(from, Math.toIntExact(to - from));
    if (whole != null) {
      return whole;
    }
    byte[] bytes = new byte[Math.toIntExact(to - from)];
    long fileStart = parts.segments.startOf(from);
    for (long at = from; at < to; ) {
      int length =
          (int)
              Math.min(
                  to - at, BadSectors.SECTOR_BYTES - (at - fileStart) % BadSectors.SECTOR_BYTES);
      byte[] piece = parts.segments.read(at, length);
      hasReadAll &= piece != null;
      if (piece != null) {
        System.arraycopy(piece, 0, bytes, (int) (at - from), length);
      }
      at += length;
    }
    return bytes;
  }
}
