package muster.client.outbox;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import muster.io.disk.Disk;
import muster.io.disk.SlotWiper;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.KeySlot;
import muster.proof.roster.ErasedKey;
import muster.proof.roster.Erasures;

/** One pass over an outbox's files, which wipes the keys that some orders erase. */
final class OutboxWipe {
  /**
   * Says which orders are done in all files before one. It counts for nothing in a copy of the
   * folder.
   */
  private static final String DONE = "wiped";

  private final Disk disk;
  private final Erasures orders;
  private final long size;
  private final Deque<Long> starts;
  private final long lastStart;
  private final long doneBefore;

  /** The first {@code size} records must be queued, and no later one may have a key to wipe. */
  OutboxWipe(Disk disk, Erasures orders, long size) throws IOException {
    this.disk = disk;
    this.orders = orders;
    this.size = size;
    this.starts = new ArrayDeque<>(Segment.starts(disk));
    starts.removeIf(start -> start > size);
    this.lastStart = starts.isEmpty() ? 0 : starts.getLast();
    this.doneBefore = doneBefore();
    starts.removeIf(start -> start < doneBefore);
  }

  boolean isOf(Erasures other) {
    return orders.equals(other);
  }

  boolean isOver() {
    return starts.isEmpty();
  }

  /** Wipes one file. A step that throws is taken again. */
  void step() throws IOException {
    long start = starts.getFirst();
    try {
      SlotWiper.wipe(disk, Segment.name(start), slotsIn(start));
      if (start == lastStart) {
        SlotWiper.finish(disk);
      }
      if (start == lastStart && start > doneBefore) {
        disk.replace(DONE, note(start));
      }
    } catch (NoSuchFileException trimmed) {
      // Its keys have gone with it.
    }
    starts.removeFirst();
  }

  private List<Long> slotsIn(long start) throws IOException {
    List<Long> slots = new ArrayList<>();
    ObjLongConsumer<FieldRecord> collect =
        (record, slot) -> {
          if (orders.covers(record)) {
            slots.add(slot);
          }
        };
    try (Segment segment = Segment.open(disk, start)) {
      ReadAhead pass = segment.upTo(segment.file().size());
      long offset = 0;
      for (long position = start; position < size && offset < pass.limit(); ) {
        Segment.Found found = segment.read(offset, pass);
        if (found == null || found.frame() == null) {
          // Nothing after damage is ever sent, but its keys are still on the disk.
          byte[] rest = pass.read(offset, Math.toIntExact(pass.limit() - offset));
          KeySlot.search(rest, 0, rest.length, offset, collect);
          break;
        }
        if (found.frame() instanceof Frame.Body body) {
          KeySlot.locate(body.records(), found.end(), collect);
          position += body.records().size();
        }
        offset = found.end();
      }
    }
    return slots;
  }

  private long doneBefore() throws IOException {
    byte[] note = disk.list().contains(DONE) ? disk.readAll(DONE) : new byte[0];
    long start = note.length < Long.BYTES ? -1 : new Decoder(note).i64();
    return starts.contains(start) && Arrays.equals(note, note(start)) ? start : -1;
  }

  private byte[] note(long start) throws IOException {
    Encoder all =
        new Encoder()
            .varint(orders.keys().size())
            .i64(orders.keys().stream().mapToLong(ErasedKey::high).sum());
    new TreeMap<>(orders.expiries()).forEach((kind, millis) -> all.text(kind).i64(millis));
    return new Encoder()
        .i64(start)
        .i64(disk.createdNanos(Segment.name(start)))
        .hash(Hash.of(all))
        .toByteArray();
  }
}
