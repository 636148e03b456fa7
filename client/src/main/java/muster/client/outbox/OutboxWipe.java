package muster.client.outbox;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import muster.io.disk.Attempts;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;
import muster.io.disk.SlotWiper;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.KeySlot;
import muster.proof.roster.ErasedKey;
import muster.proof.roster.Erasures;
import muster.proof.roster.SlotsToWipe;

/** Passes over an outbox's files until it has wiped the keys that some orders erase. */
final class OutboxWipe {
  /** Lists the full files that need not be read again for the same orders. */
  private static final String DONE = "wiped";

  private static final int PAGE_BYTES = 4096;

  private final Disk disk;
  private final SlotWiper wiper;
  private final Erasures orders;
  private final long size;
  private final Deque<Long> starts;
  private final Set<Hash> doneBefore;
  private final Set<Hash> done = new LinkedHashSet<>();
  private final Attempts attempts = new Attempts();

  /** The files of the next pass: those that have failed, and always the last. */
  private final SequencedSet<Long> unwiped;

  /** The first {@code size} records must be queued, and no later one may have a key to wipe. */
  OutboxWipe(Disk disk, Erasures orders, long size) throws IOException {
    this.disk = disk;
    this.orders = orders;
    this.size = size;
    this.doneBefore = fingerprintsOn(disk);
    this.starts = new ArrayDeque<>(Segment.starts(disk));
    starts.removeIf(start -> start > size);
    this.unwiped = new LinkedHashSet<>(starts);
    this.wiper = new SlotWiper(disk);
  }

  boolean isOf(Erasures other) {
    return orders.equals(other);
  }

  boolean isOver() {
    return starts.isEmpty();
  }

  /** Wipes one file. If any has failed, a pass throws at its end, and another begins. */
  void step() throws IOException {
    long start = starts.removeFirst();
    attempts.run(() -> wipeFile(start));
    if (!starts.isEmpty()) {
      return;
    }
    // A power cut could otherwise bring back a trimmed file, with its keys.
    attempts.run(disk::syncFolder);
    noteDone();
    try {
      attempts.close();
    } catch (IOException failure) {
      starts.addAll(unwiped);
      throw failure;
    }
  }

  private void wipeFile(long start) throws IOException {
    try {
      if (!doneBefore.contains(fingerprintOf(start))) {
        SlotsToWipe slots = new SlotsToWipe(orders, _ -> {});
        try (Attempts parts = new Attempts()) {
          parts.run(wiper::finish);
          parts.run(() -> search(start, slots));
          parts.run(() -> wipe(Segment.name(start), slots.offsetsFrom(0)));
        }
      }
      if (start != unwiped.getLast()) {
        done.add(fingerprintOf(start));
        unwiped.remove(start);
      }
    } catch (NoSuchFileException trimmed) {
      // Its keys have gone with it.
    } catch (IOException e) {
      throw new IOException(Segment.name(start) + ": " + e.getMessage(), e);
    }
  }

  private void wipe(String name, List<Long> offsets) throws IOException {
    try {
      wiper.wipe(name, offsets);
    } catch (IOException diskMayBeFull) {
      SpareRoom.release(disk);
      try {
        wiper.wipe(name, offsets);
      } finally {
        SpareRoom.hold(disk);
      }
    }
  }

  private void noteDone() {
    try {
      if (!doneBefore.containsAll(done)) {
        disk.replace(
            DONE,
            new Encoder()
                .list(List.copyOf(done), (fingerprint, out) -> out.hash(fingerprint))
                .toByteArray());
      }
    } catch (IOException _) {
      // Those files are read again when the outbox is next open.
    }
  }

  /** It searches all that can be read before it throws. */
  private void search(long start, SlotsToWipe slots) throws IOException {
    try (Segment segment = Segment.open(disk, start)) {
      ReadAhead pass = segment.upTo(segment.file().size());
      long offset = 0;
      try {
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
      } catch (IOException unreadable) {
        // A key whose record cannot be read is spared, since that record may be sound and unsaved.
        byte[] bytes = whatIsLeftOf(segment.file());
        KeySlot.search(
            bytes,
            Math.toIntExact(offset),
            bytes.length,
            0,
            (record, at) -> slots.found(record, at));
        throw unreadable;
      }
    }
  }

  private static byte[] whatIsLeftOf(DiskFile file) throws IOException {
    byte[] bytes = new byte[Math.toIntExact(file.size())];
    for (int at = 0; at < bytes.length; at += PAGE_BYTES) {
      try {
        byte[] page = file.read(at, Math.min(PAGE_BYTES, bytes.length - at));
        System.arraycopy(page, 0, bytes, at, page.length);
      } catch (IOException _) {
        // It stays zeros.
      }
    }
    return bytes;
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
