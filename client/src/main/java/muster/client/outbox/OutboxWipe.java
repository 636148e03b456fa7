package muster.client.outbox;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import muster.io.disk.Disk;
import muster.io.disk.SlotWiper;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.KeySlot;
import muster.proof.roster.ErasedKey;
import muster.proof.roster.Erasures;
import muster.proof.roster.SlotsToWipe;

/** One pass over an outbox's files, which wipes the keys that some orders erase. */
final class OutboxWipe {
  /** Lists the full files that need not be read again for the same orders. */
  private static final String DONE = "wiped";

  private final Disk disk;
  private final Erasures orders;
  private final long size;
  private final Deque<Long> starts;
  private final Set<Hash> doneBefore;
  private final List<Hash> done = new ArrayList<>();

  /** The first {@code size} records must be queued, and no later one may have a key to wipe. */
  OutboxWipe(Disk disk, Erasures orders, long size) throws IOException {
    this.disk = disk;
    this.orders = orders;
    this.size = size;
    this.doneBefore = fingerprintsOn(disk);
    this.starts = new ArrayDeque<>(Segment.starts(disk));
    starts.removeIf(start -> start > size);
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
    boolean last = starts.size() == 1;
    try {
      if (!doneBefore.contains(fingerprintOf(start))) {
        SlotWiper.finish(disk);
        SlotWiper.wipe(disk, Segment.name(start), slotsIn(start));
      }
      if (!last) {
        done.add(fingerprintOf(start));
      }
    } catch (NoSuchFileException trimmed) {
      // Its keys have gone with it.
    }
    if (last) {
      // A power cut could otherwise bring back a trimmed file, with its keys.
      disk.syncFolder();
    }
    if (last && !doneBefore.containsAll(done)) {
      disk.replace(
          DONE,
          new Encoder().list(done, (fingerprint, out) -> out.hash(fingerprint)).toByteArray());
    }
    starts.removeFirst();
  }

  private List<Long> slotsIn(long start) throws IOException {
    SlotsToWipe slots = new SlotsToWipe(orders, _ -> {});
    try (Segment segment = Segment.open(disk, start)) {
      ReadAhead pass = segment.upTo(segment.file().size());
      long offset = 0;
      for (long position = start; position < size && offset < pass.limit(); ) {
        Segment.Found found = segment.read(offset, pass);
        if (found == null || found.frame() == null) {
          // Nothing after damage is ever sent, but its keys are still on the disk.
          byte[] rest = pass.read(offset, Math.toIntExact(pass.limit() - offset));
          KeySlot.search(rest, 0, rest.length, offset, slots);
          break;
        }
        if (found.frame() instanceof Frame.Body body) {
          KeySlot.locate(body.records(), found.end(), slots);
          position += body.records().size();
        }
        offset = found.end();
      }
    }
    return slots.offsetsFrom(0);
  }

  /** Stands for one file as it is now, and these orders. */
  private Hash fingerprintOf(long start) throws IOException {
    Encoder all =
        new Encoder()
            .hash(disk.stampOf(Segment.name(start)))
            .i64(orders.keys().stream().mapToLong(ErasedKey::high).sum());
    new TreeMap<>(orders.expiries()).forEach((kind, millis) -> all.text(kind).i64(millis));
    return Hash.of(all);
  }

  private static Set<Hash> fingerprintsOn(Disk disk) throws IOException {
    try {
      return disk.list().contains(DONE)
          ? Set.copyOf(Decoder.whole(disk.readAll(DONE), in -> in.list(in.remaining(), Hash::read)))
          : Set.of();
    } catch (MalformedException _) {
      return Set.of();
    }
  }
}
