package muster.proof.log;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import muster.proof.codec.Decoder;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that follow a protected record: its key and a check, or zeros once it is erased.
 *
 * <p>The check makes the slot a multiple of the CRC-32C polynomial. So a file can have a slot
 * overwritten with zeros, and every CRC-32C that covers it stays right (journal/erasure.md).
 */
public final class KeySlot {
  public static final int BYTES = RecordKey.BYTES + Integer.BYTES;

  private static final int CRC_OF_ZEROS = crc(new byte[RecordKey.BYTES], 0);

  private KeySlot() {}

  public static byte[] of(@Nullable RecordKey key) {
    ByteBuffer slot = ByteBuffer.allocate(BYTES);
    if (key != null) {
      slot.putLong(key.high()).putLong(key.low()).putInt(check(slot.array(), 0));
    }
    return slot.array();
  }

  public static @Nullable RecordKey read(Decoder in) {
    int start = in.position();
    long high = in.i64();
    long low = in.i64();
    int found = ByteBuffer.wrap(in.source()).getInt(in.skip(Integer.BYTES));
    MalformedException.require(found == check(in.source(), start), "a record's key is damaged");
    return (high | low) == 0 ? null : new RecordKey(high, low);
  }

  private static int check(byte[] bytes, int keyStart) {
    return Integer.reverseBytes(crc(bytes, keyStart) ^ CRC_OF_ZEROS);
  }

  private static int crc(byte[] bytes, int keyStart) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, keyStart, RecordKey.BYTES);
    return (int) crc.getValue();
  }
}
