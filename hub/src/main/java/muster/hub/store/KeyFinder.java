package muster.hub.store;

import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.ObjLongConsumer;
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
  private static final int PIECE_BYTES = 4 << 10;

  private final Parts parts;
  private final ObjLongConsumer<FieldRecord> visitor;
  private boolean sound = true;

  /** The visitor gets each record that has its key, and the address of its {@link KeySlot}. */
  KeyFinder(Parts parts, ObjLongConsumer<FieldRecord> visitor) {
    this.parts = parts;
    this.visitor = visitor;
  }

  /** Searches synced batches of one file, and says whether none was damaged. */
  boolean search(long from, long to) throws IOException {
    for (long at = from; at < to; ) {
      BatchHeader frame = parts.segments.frameAt(at);
      long next = frame == null ? to : Math.min(to, frame.end());
      if (frame == null || frame.end() > to || !searchBatch(frame)) {
        sound = false;
        searchDamaged(at, at + parts.segments.bytesWithin(at, next));
      }
      at = next;
    }
    return sound;
  }

  private boolean searchBatch(BatchHeader frame) {
    byte[] batch = parts.segments.read(frame.address(), frame.batchBytes());
    List<Write> writes =
        batch == null || !frame.dataIntact(batch) ? null : Replay.table(frame, batch);
    if (batch == null || writes == null) {
      return false;
    }
    int offset = BatchHeader.HEADER_BYTES;
    for (Write write : writes) {
      if (write instanceof Write.Append append) {
        for (Write.Leaf leaf : append.leaves()) {
          boolean _ =
              KeySlot.visit(batch, offset, offset + leaf.recordBytes(), frame.address(), visitor);
          offset += leaf.recordBytes() + Checksum.BYTES;
        }
      }
    }
    if (writes.stream().anyMatch(Write::isExtent)) {
      searchExtents(writes, frame.dataAddress() + frame.dataBytes());
    }
    return true;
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
  private void searchDamaged(long from, long to) {
    NavigableSet<Long> locations = new TreeSet<>(Long::compareUnsigned);
    for (long unit : parts.live.units()) {
      for (StoredBranch branch : parts.live.log(unit)) {
        Tree tree = branch.tree();
        LongStream.range(tree.firstAtOrAfter(from), tree.firstAtOrAfter(to))
            .forEach(position -> locations.add(tree.location(position)));
      }
    }
    byte[] bytes = whatIsLeftOf(from, to);
    int offset = 0;
    for (long location : locations) {
      int start = (int) (Location.address(location) - from);
      KeySlot.search(bytes, offset, start, from, visitor);
      offset = (int) Math.min(bytes.length, Location.end(location) - from);
      if (offset - start > Checksum.BYTES) {
        boolean _ = KeySlot.visit(bytes, start, offset - Checksum.BYTES, from, visitor);
      }
    }
    KeySlot.search(bytes, offset, bytes.length, from, visitor);
  }

  /** With zeros for what cannot be read. */
  private byte[] whatIsLeftOf(long from, long to) {
    byte[] bytes = new byte[Math.toIntExact(to - from)];
    long fileStart = parts.segments.startOf(from);
    for (long at = from; at < to; ) {
      int length = (int) Math.min(to - at, PIECE_BYTES - (at - fileStart) % PIECE_BYTES);
      byte[] piece = parts.segments.read(at, length);
      if (piece != null) {
        System.arraycopy(piece, 0, bytes, (int) (at - from), length);
      }
      at += length;
    }
    return bytes;
  }
}
