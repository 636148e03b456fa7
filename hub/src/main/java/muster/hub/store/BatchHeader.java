package muster.hub.store;

import java.nio.ByteBuffer;
import muster.proof.codec.MalformedException;
import muster.proof.roster.ReleaseLevel;
import org.jspecify.annotations.Nullable;

/**
 * The header of a batch on disk. A batch is this header twice, then its records' blocks (the data),
 * then its table of writes. The second copy is there because the header alone leads to the next
 * batch.
 *
 * @param mark the mark of the batch's last write
 */
record BatchHeader(
    int version,
    long address,
    long mark,
    int dataBytes,
    int tableBytes,
    int dataChecksum,
    int tableChecksum) {
  static final int COPY_BYTES = 40;
  static final int HEADER_BYTES = 2 * COPY_BYTES;
  static final int MAX_BATCH_BYTES = 256 << 20;

  /** No store counts so far, and one that went on from a larger mark could overflow. */
  private static final long MAX_MARK = 1L << 62;

  private static final int MAGIC = 'M' << 16 | 'S' << 8 | 'B';

  /**
   * All versions have one layout. Each keeps out the releases that would take what follows for
   * damage: 1 had fewer kinds of write, and 2 has only records of version 1.
   */
  static int versionAt(ReleaseLevel level) {
    return switch (level) {
      case V0_3 -> 2;
      case V0_4, V0_5, V0_5_1 -> 3;
    };
  }

  /**
   * Reads one copy of the header that belongs at {@code address}, or null if these bytes are none.
   *
   * @throws MalformedException if it is intact but of an unknown version
   */
  static @Nullable BatchHeader parse(byte[] bytes, int offset, long address) {
    ByteBuffer in = ByteBuffer.wrap(bytes, offset, COPY_BYTES);
    int magicAndVersion = in.getInt();
    if (magicAndVersion >>> 8 != MAGIC
        || in.getLong() != address
        || !Checksum.isBlock(bytes, offset, COPY_BYTES, address)) {
      return null;
    }
    int version = magicAndVersion & 0xff;
    if (version < 1 || version > versionAt(ReleaseLevel.NEWEST)) {
      throw new MalformedException("its segments have version " + version);
    }
    BatchHeader frame =
        new BatchHeader(
            version, address, in.getLong(), in.getInt(), in.getInt(), in.getInt(), in.getInt());
    boolean sane =
        frame.mark >= 0 && frame.mark <= MAX_MARK && frame.dataBytes >= 0 && frame.tableBytes > 0;
    return sane && frame.end() - address <= MAX_BATCH_BYTES ? frame : null;
  }

  byte[] toCopy() {
    ByteBuffer out = ByteBuffer.allocate(COPY_BYTES - Checksum.BYTES);
    out.putInt(MAGIC << 8 | version).putLong(address).putLong(mark);
    out.putInt(dataBytes).putInt(tableBytes).putInt(dataChecksum).putInt(tableChecksum);
    return Checksum.block(out.array(), address);
  }

  long dataAddress() {
    return address + HEADER_BYTES;
  }

  long end() {
    return dataAddress() + dataBytes + tableBytes;
  }

  int batchBytes() {
    return (int) (end() - address);
  }

  boolean dataIntact(byte[] batch) {
    return Checksum.of(batch, HEADER_BYTES, dataBytes) == dataChecksum;
  }

  /** For the batch, or any bytes that end as it does. */
  boolean tableIntact(byte[] bytes) {
    return Checksum.of(bytes, bytes.length - tableBytes, tableBytes) == tableChecksum;
  }
}
