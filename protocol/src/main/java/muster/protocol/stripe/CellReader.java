package muster.protocol.stripe;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import muster.proof.codec.Encoder;
import muster.proof.log.FieldRecord;
import muster.proof.tree.Peaks;
import muster.protocol.replica.Branch;
import org.jspecify.annotations.Nullable;

/**
 * Reads a stripe's cells from a branch, in the order in which they fill the data columns. The bytes
 * are a version, the log's peaks before the stripe, and the records; so a rebuilt stripe can be
 * checked with nothing but a signed head.
 */
final class CellReader {
  static final int VERSION = 1;

  /** Records are used while they are still in the processor's cache. */
  private static final int READ_BYTES = 32 << 10;

  private final Branch branch;
  private final long to;
  private final Queue<FieldRecord> records = new ArrayDeque<>();
  private long position;
  private byte[] buffer;

  /** The next cell begins here in the buffer. */
  private int start;

  private int end;

  private CellReader(Branch branch, long from, long to, byte[] header, int skippedBytes) {
    this.branch = branch;
    this.position = from;
    this.to = to;
    this.buffer = header;
    this.end = header.length;
    this.start = skippedBytes;
  }

  /** The stripe that starts at {@code from}, and ends when it is full or at {@code limit}. */
  static Stripe measure(Branch branch, long from, long limit, int needed) {
    int bytes = header(branch, from).length;
    long to = from;
    while (to < limit && bytes < Stripe.FULL_BYTES) {
      bytes += writtenBytes(branch, to++);
    }
    return new Stripe(branch.unit(), from, to, branch.rootAt(to), bytes, needed);
  }

  /** A reader of all of a stripe that was {@linkplain #measure measured} on this branch. */
  static CellReader ofAll(Branch branch, Stripe stripe) {
    return new CellReader(branch, stripe.from(), stripe.to(), header(branch, stripe.from()), 0);
  }

  /** A reader of the data columns {@code [first, past)}. Null if the branch has no such stripe. */
  static @Nullable CellReader ofColumns(Branch branch, Stripe stripe, int first, int past) {
    int columnBytes = stripe.rows() * stripe.cellBytes();
    byte[] header = header(branch, stripe.from());
    int offset = header.length;
    long from = stripe.from();
    int fromOffset = 0;
    long to = stripe.from();
    for (long position = from; position < stripe.to(); position++) {
      if (offset <= first * columnBytes) {
        from = position;
        fromOffset = offset;
      }
      to = offset < past * columnBytes ? position + 1 : to;
      offset += writtenBytes(branch, position);
      if (offset > stripe.bytes()) {
        return null;
      }
    }
    byte[] before = fromOffset == 0 ? header : new byte[0];
    return offset == stripe.bytes()
        ? new CellReader(branch, from, to, before, first * columnBytes - fromOffset)
        : null;
  }

  /**
   * Fills a shard with the next cell. Past the last record there are zeros.
   *
   * @throws muster.protocol.replica.DamagedException if a record cannot be read
   */
  void next(int[] cell) {
    int cellBytes = cell.length * Integer.BYTES;
    while (end - start < cellBytes) {
      if (records.isEmpty() && position < to) {
        records.addAll(branch.read(position, to, READ_BYTES));
        position += records.size();
      }
      if (records.isEmpty()) {
        int zeros = reserve(cellBytes);
        Arrays.fill(buffer, zeros, end, (byte) 0);
      } else {
        append(records.remove());
      }
    }
    Shards.load(cell, buffer, start);
    start += cellBytes;
  }

  private void append(FieldRecord record) {
    byte[] length = new Encoder(9).varint(record.sizeWithKey()).toByteArray();
    int at = reserve(length.length + record.sizeWithKey());
    System.arraycopy(length, 0, buffer, at, length.length);
    // Columns never change, so a key's slot is empty in them.
    record.withRecordKey(null).copyWithKeyTo(buffer, at + length.length);
  }

  /** Lengthens the buffer's content by so many bytes, and says where they go. */
  private int reserve(int bytes) {
    if (end + bytes > buffer.length) {
      int used = Math.min(start, end);
      int size = end - used + bytes;
      byte[] target = size > buffer.length / 2 ? new byte[2 * size] : buffer;
      System.arraycopy(buffer, used, target, 0, end - used);
      buffer = target;
      start -= used;
      end -= used;
    }
    end += bytes;
    return end - bytes;
  }

  private static byte[] header(Branch branch, long from) {
    Encoder header = new Encoder().u8(VERSION);
    Peaks.of(branch, from).write(header);
    return header.toByteArray();
  }

  /** A record's length as a varint, and the record. */
  private static int writtenBytes(Branch branch, long position) {
    int bytes = branch.recordBytes(position);
    return Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(bytes), 7) + bytes;
  }
}
