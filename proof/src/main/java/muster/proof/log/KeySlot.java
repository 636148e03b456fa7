package muster.proof.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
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

  /** Is told where slots with keys lie. */
  public interface Visitor {
    void found(FieldRecord record, long offset);

    /** Its record is damaged, and will not be mended there. */
    default void ownerless(long offset) {}
  }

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

  /**
   * Gives each record that has its key, and where its slot is, if all were written with keys and
   * end at that offset.
   */
  public static void locate(List<FieldRecord> records, long end, Visitor visitor) {
    long at = end;
    for (FieldRecord record : records.reversed()) {
      if (record.recordKey() != null) {
        visitor.found(record, at - BYTES);
      }
      at -= record.sizeWithKey() + new Encoder(Long.BYTES + 1).varint(record.encodedSize()).size();
    }
  }

  /**
   * The same for damaged bytes, in which nothing says where records lie. It is slow, and would also
   * find a record inside another's blob.
   *
   * @param origin is added to each offset that the visitor gets
   */
  public static void search(byte[] bytes, int from, int to, long origin, Visitor visitor) {
    int earliest = from;
    List<Integer> unowned = new ArrayList<>();
    for (int slot = from; slot <= to - BYTES; slot++) {
      if (slot >= earliest && hasKey(bytes, slot)) {
        int least = Math.max(earliest, slot - FieldRecord.MAX_BYTES);
        int start = slot - 1;
        while (start >= least && !visit(bytes, start, slot + BYTES, origin, visitor)) {
          start--;
        }
        if (start >= least) {
          earliest = slot + BYTES;
          // Also those that are this very slot, shifted over a zero byte.
          int recordStart = start;
          unowned.removeIf(other -> other + BYTES > recordStart);
        } else {
          unowned.add(slot);
        }
      }
    }
    unowned.forEach(slot -> visitor.ownerless(origin + slot));
  }

  /**
   * The same for bytes that may be one record with its slot. It says whether they are, and have a
   * key.
   */
  public static boolean visit(byte[] bytes, int from, int to, long origin, Visitor visitor) {
    FieldRecord record;
    try {
      // Only version 2 can be protected, and a refusal is slow.
      record = bytes[from] == 2 ? FieldRecord.inPlaceWithKey(bytes, from, to - from) : null;
    } catch (MalformedException _) {
      return false;
    }
    if (record == null || record.recordKey() == null) {
      return false;
    }
    visitor.found(record, origin + to - BYTES);
    return true;
  }

  /** Whether the bytes at an offset look like a slot with a key, as few others do. */
  private static boolean hasKey(byte[] bytes, int offset) {
    ByteBuffer slot = ByteBuffer.wrap(bytes, offset, BYTES);
    long high = slot.getLong();
    long low = slot.getLong();
    return (high | low) != 0 && slot.getInt() == check(bytes, offset);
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
