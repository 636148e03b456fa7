package muster.io.transfer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The framing that the reader and the writer of a transfer file share. */
final class TransferFormat {
  static final byte[] MAGIC = "MUSTER-X".getBytes(US_ASCII);
  static final int VERSION = 1;

  /** Room for the largest frontier. A frame with a run is far smaller. */
  static final int MAX_FRAME_BYTES = 16 << 20;

  static final int CHECKSUM_BYTES = Integer.BYTES;

  /** A frame's length and checksum. */
  static final int FRAMING_BYTES = Integer.BYTES + CHECKSUM_BYTES;

  private TransferFormat() {}

  /** It covers the frame's number, so that a missing or misplaced frame is noticed. */
  static int checksum(long frame, byte[] content) {
    CRC32C crc = new CRC32C();
    crc.update(ByteBuffer.allocate(Long.BYTES).putLong(frame).flip());
    crc.update(content);
    return (int) crc.getValue();
  }
}
