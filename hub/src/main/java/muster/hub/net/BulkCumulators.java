package muster.hub.net;

import static io.netty.handler.codec.ByteToMessageDecoder.COMPOSITE_CUMULATOR;
import static io.netty.handler.codec.ByteToMessageDecoder.MERGE_CUMULATOR;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;

/** How a bulk lane joins what it has read to what was left over, with few copies. */
final class BulkCumulators {
  /** Four times the full TLS records of the largest frame. */
  static final int MAX_PARTS = 1_024;

  private BulkCumulators() {}

  /** The JDK decrypts an array where it lies, but anything else through two new arrays. */
  static ByteBuf forTls(ByteBufAllocator allocator, ByteBuf left, ByteBuf read) {
    try {
      int bytes = left.readableBytes() + read.readableBytes();
      return allocator.heapBuffer(bytes).writeBytes(left).writeBytes(read);
    } finally {
      left.release();
      read.release();
    }
  }

  /**
   * A large frame comes in many TLS records, and is copied once, when the last has come. Each part
   * costs memory of its own, so a frame that comes in tiny ones is copied as they come.
   */
  static ByteBuf forFrames(ByteBufAllocator allocator, ByteBuf left, ByteBuf read) {
    boolean many = left instanceof CompositeByteBuf parts && parts.numComponents() >= MAX_PARTS;
    return (many ? MERGE_CUMULATOR : COMPOSITE_CUMULATOR).cumulate(allocator, left, read);
  }
}
