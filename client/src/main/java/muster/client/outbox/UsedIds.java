package muster.client.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.merge.Retries;
import org.jspecify.annotations.Nullable;

/**
 * The first use of each request id in a unit's log: a hash table in one file, which takes no memory
 * and is synced only when it is closed or records are deleted. The outbox mends it after a crash.
 * Not thread-safe.
 *
 * <p>After a header come levels of buckets, each level eight times the last. An id goes in the
 * first level where its bucket has room, so the table grows without moving anything.
 */
final class UsedIds implements Closeable {
  static final String FILE_NAME = "used-ids";

  private static final long VERSION = 1;

  /** Half the id's hash, the record's digest, and its position plus one. Zeros if it is free. */
  private static final int SLOT_BYTES = 32;

  private static final int DIGEST_AT = 16;
  private static final int POSITION_AT = 24;

  /** A sector, which a power cut does not tear. The header takes one too. */
  private static final int BUCKET_BYTES = 512;

  private static final int FIRST_LEVEL_BUCKETS = 128;
  private static final int GROWTH = 8;
  private static final int SCAN_BYTES = 256 << 10;

  private final DiskFile file;
  private final ByteBuffer bucket = ByteBuffer.allocate(BUCKET_BYTES);
  private long fileBytes;

  /** The file is known to have, durably, the ids of this many first records. */
  private long covered;

  /** No id in the file has a position this high. */
  private long ceiling;

  private boolean changed;

  /** Whether a program that was killed may have left writes that no sync has covered. */
  private boolean leftOpen;

  UsedIds(Disk disk) throws IOException {
    file = disk.open(FILE_NAME);
    try {
      fileBytes = file.size();
      read(0, bucket);
      long version = bucket.getLong(0);
      if (version != 0 && version != VERSION) {
        // It is damaged, and the records that are kept fill it again.
        file.truncate(0);
        fileBytes = 0;
        read(0, bucket);
        version = 0;
      }
      covered = bucket.getLong(Long.BYTES);
      ceiling = version == 0 ? Long.MAX_VALUE : bucket.getLong(2 * Long.BYTES);
      leftOpen = ceiling == Long.MAX_VALUE;
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /** The position from which the log's records must be noted again. */
  long covered() {
    return covered;
  }

  /** Has the next opening note the records from this position on again. */
  void uncoverFrom(long position) throws IOException {
    covered = Math.min(covered, position);
    write(0, VERSION, covered, Long.MAX_VALUE, 0);
    file.sync();
  }

  /** The first use of an id, or null if it has none. */
  OutboxInspector.@Nullable FirstUse find(String requestId) throws IOException {
    return useAt(seek(idOf(requestId)));
  }

  /** Notes a record's id. Returns the position of a different record that has it, or else -1. */
  long note(FieldRecord record, long position) throws IOException {
    Hash id = idOf(record.requestId());
    long digest = Retries.digest(record);
    long offset = seek(id);
    OutboxInspector.FirstUse first = useAt(offset);
    boolean isReplaced = first != null && first.position() == position && first.digest() != digest;
    // A missed record is noted late, and may be an earlier use than the one in the table.
    if (first != null && first.position() <= position && !isReplaced) {
      return first.digest() == digest ? -1 : first.position();
    }
    markChanged();
    ceiling = Math.max(ceiling, position + 1);
    write(offset, id.w0(), id.w1(), digest, position + 1);
    return -1;
  }

  /**
   * Frees the ids of records that were dropped from the log's end. They were the last to be noted,
   * so no other id has passed over their slots.
   */
  void forgetFrom(long size) throws IOException {
    if (ceiling <= size) {
      return;
    }
    ByteBuffer block = ByteBuffer.allocate(SCAN_BYTES);
    for (long offset = BUCKET_BYTES; offset < fileBytes; offset += SCAN_BYTES) {
      read(offset, block);
      for (int slot = 0; slot < SCAN_BYTES; slot += SLOT_BYTES) {
        if (block.getLong(slot + POSITION_AT) > size) {
          changed = true;
          write(offset + slot, 0, 0, 0, 0);
        }
      }
    }
    covered = Math.min(covered, size);
    ceiling = size;
    if (changed) {
      write(0, VERSION, covered, Long.MAX_VALUE, 0);
    }
  }

  /** Whether it has the id of the log's first record, and so was begun before any was deleted. */
  boolean isFromTheStart() throws IOException {
    ByteBuffer block = ByteBuffer.allocate(SCAN_BYTES);
    for (long offset = BUCKET_BYTES; offset < fileBytes; offset += SCAN_BYTES) {
      read(offset, block);
      for (int slot = 0; slot < SCAN_BYTES; slot += SLOT_BYTES) {
        if (block.getLong(slot + POSITION_AT) == 1) {
          return true;
        }
      }
    }
    return false;
  }

  void sync() throws IOException {
    if (changed || leftOpen) {
      file.sync();
      leftOpen = false;
    }
  }

  /** Says that the log ends at {@code size}, and all its ids are noted. */
  void finish(long size) throws IOException {
    sync();
    write(0, VERSION, size, Math.max(size, ceiling), 0);
    changed = false;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private static Hash idOf(String requestId) {
    return Hash.of(requestId.getBytes(UTF_8));
  }

  /** The offset of the id's slot, or of the free one that it would take. Its bucket stays read. */
  private long seek(Hash id) throws IOException {
    long levelStart = 1;
    for (long buckets = FIRST_LEVEL_BUCKETS; ; levelStart += buckets, buckets *= GROWTH) {
      long offset = (levelStart + Long.remainderUnsigned(id.w2(), buckets)) * BUCKET_BYTES;
      read(offset, bucket);
      for (int slot = 0; slot < BUCKET_BYTES; slot += SLOT_BYTES) {
        if (bucket.getLong(slot + POSITION_AT) <= 0
            || (bucket.getLong(slot) == id.w0() && bucket.getLong(slot + Long.BYTES) == id.w1())) {
          return offset + slot;
        }
      }
    }
  }

  private OutboxInspector.@Nullable FirstUse useAt(long offset) {
    int slot = (int) (offset % BUCKET_BYTES);
    long position = bucket.getLong(slot + POSITION_AT) - 1;
    return position < 0
        ? null
        : new OutboxInspector.FirstUse(position, bucket.getLong(slot + DIGEST_AT));
  }

  /** If {@link #finish} never comes, the next opening must look for ids of dropped records. */
  void markChanged() throws IOException {
    if (!changed) {
      write(0, VERSION, covered, Long.MAX_VALUE, 0);
      changed = true;
    }
  }

  /** What lies past the file's end reads as free slots. */
  private void read(long offset, ByteBuffer into) throws IOException {
    int length = Math.clamp(fileBytes - offset, 0, into.capacity());
    if (length > 0) {
      file.read(offset, into.clear().limit(length));
    }
    into.clear().put(length, new byte[into.capacity() - length]);
  }

  private void write(long offset, long a, long b, long c, long d) throws IOException {
    file.write(
        offset, ByteBuffer.allocate(SLOT_BYTES).putLong(a).putLong(b).putLong(c).putLong(d).flip());
    fileBytes = Math.max(fileBytes, offset + SLOT_BYTES);
  }
}
