package muster.hub.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** CRC-32C. A <i>block</i> is some bytes and then their checksum, which also binds their place. */
final class Checksum {
  static final int BYTES = Integer.BYTES;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private Checksum() {}

  static int of(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }

  static byte[] block(byte[] content, long place) {
    byte[] block = Arrays.copyOf(content, content.length + BYTES);
    endBlock(block, 0, content.length, place);
    return block;
  }

  /**
   * Makes a block of content that already lies in {@code bytes}, by putting its checksum after it.
   */
  static void endBlock(byte[] bytes, int offset, int contentBytes, long place) {
    INTS.set(bytes, offset + contentBytes, placed(bytes, offset, contentBytes, place));
  }

  /** Whether these bytes are a block that was made for this place. */
  static boolean isBlock(byte[] bytes, int offset, int length, long place) {
    int content = length - BYTES;
    return content >= 0
        && (int) INTS.get(bytes, offset + content) == placed(bytes, offset, content, place);
  }

  private static int placed(byte[] bytes, int offset, int length, long place) {
    return of(bytes, offset, length) ^ Long.hashCode(place);
  }
}
