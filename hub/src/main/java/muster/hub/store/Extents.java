package muster.hub.store;

import java.util.Arrays;
import java.util.List;
import muster.proof.codec.Bytes;
import muster.protocol.replica.Extent;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that stay on disk only. Each extent is a note with no name in a batch's table, which is
 * never loaded, and is found by the batch's address and its offset in that table.
 */
record Extents(Parts parts, WriteQueue queue) {
  Extent write(byte[] content) {
    Bytes block = Bytes.of(Checksum.block(content, 0));
    return queue
        .add(new Write.Note(Write.EXTENT_NAME, block), List.of(), _ -> _ -> {})
        .lastExtent();
  }

  byte @Nullable [] read(Extent extent) {
    Bytes recent = parts.cache.find(extent);
    byte[] block = recent == null ? readBlock(extent) : recent.toArray();
    return block != null && Checksum.isBlock(block, 0, block.length, 0)
        ? Arrays.copyOf(block, block.length - Checksum.BYTES)
        : null;
  }

  private byte @Nullable [] readBlock(Extent extent) {
    BatchHeader frame = parts.segments.frameAt(extent.batch());
    return frame == null
        ? null
        : parts.segments.read(
            frame.dataAddress() + frame.dataBytes() + extent.offset(), extent.length());
  }
}
