package muster.io.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.OptionalLong;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.KeySlot;

/**
 * Overwrites {@link KeySlot}s with zeros, in place. Half a slot would fail the checksums around it,
 * and after a failed sync a slot may only seem wiped. So the work is noted first, and {@link
 * #finish} ends it.
 */
public final class SlotWiper {
  private static final String NOTE = "wiping";
  private static final int VERSION = 1;
  private static final int MAX_NAME_BYTES = 255;
  private static final long UNREAD = -1;

  /** So that a note fits the room that a full outbox keeps spare. */
  private static final int SLOTS_IN_A_NOTE = 1_000;

  private final Disk disk;
  private final Overwrite overwrite;

  /** How to write into a file. */
  public interface Overwrite {
    void write(DiskFile file, long offset, ByteBuffer bytes) throws IOException;
  }

  public SlotWiper(Disk disk) {
    this(disk, DiskFile::write);
  }

  public SlotWiper(Disk disk, Overwrite overwrite) {
    this.disk = disk;
    this.overwrite = overwrite;
  }

  /** A slot, with the end of its record, which shows that the file is still the same. */
  private record Target(long offset, long before) {
    static Target read(Decoder in) {
      return new Target(in.varint(), in.i64());
    }

    void write(Encoder out) {
      out.varint(offset).i64(before);
    }
  }

  private record Work(String fileName, List<Target> targets) {
    static Work read(Decoder in) {
      in.version(VERSION, "a note of keys to wipe");
      return new Work(in.text(MAX_NAME_BYTES), in.list(in.remaining(), Target::read));
    }
  }

  /**
   * Durably wipes the slots at these offsets of a file, which must be synced up to them. It tries
   * all of them before it throws.
   */
  public void wipe(String name, List<Long> offsets) throws IOException {
    try (Attempts attempts = new Attempts()) {
      for (int from = 0; from < offsets.size(); from += SLOTS_IN_A_NOTE) {
        List<Long> some = offsets.subList(from, Math.min(offsets.size(), from + SLOTS_IN_A_NOTE));
        attempts.run(() -> wipeUnderNote(name, some));
      }
    }
  }

  private void wipeUnderNote(String name, List<Long> offsets) throws IOException {
    String note = NOTE + "-" + name + "-" + offsets.getFirst();
    try (DiskFile file = disk.openExisting(name)) {
      List<Target> targets =
          offsets.stream().map(at -> new Target(at, before(file, at).orElse(UNREAD))).toList();
      disk.replace(
          note, new Encoder().u8(VERSION).text(name).list(targets, Target::write).toByteArray());
      zero(file, offsets);
    }
    disk.delete(note);
  }

  /** Ends the wipes that were cut short, if any. Call it before the files are trusted. */
  public void finish() throws IOException {
    try (Attempts attempts = new Attempts()) {
      for (String name : disk.list()) {
        if (name.startsWith(NOTE) && name.matches(NOTE + "(-.*-[0-9]+)?")) {
          attempts.run(() -> finish(name));
        }
      }
    }
  }

  private void finish(String note) throws IOException {
    try {
      carryOut(Decoder.whole(disk.readAll(note), Work::read));
    } catch (MalformedException | NoSuchFileException _) {
      // Whatever key is left is found again.
    }
    disk.delete(note);
  }

  private void carryOut(Work work) throws IOException {
    try (DiskFile file = disk.openExisting(work.fileName)) {
      long last = file.size() - KeySlot.BYTES;
      zero(
          file,
          work.targets.stream()
              .filter(target -> target.offset >= Long.BYTES && target.offset <= last)
              .filter(target ->
                  target.before == UNREAD
                      || before(file, target.offset).orElse(target.before) == target.before)
              .map(Target::offset)
              .toList());
    }
  }

  private void zero(DiskFile file, List<Long> offsets) throws IOException {
    try (Attempts attempts = new Attempts()) {
      for (long offset : offsets) {
        attempts.run(() -> overwrite.write(file, offset, ByteBuffer.wrap(KeySlot.of(null))));
      }
      attempts.run(file::sync);
    }
  }

  /** Empty if it cannot be read, which is no reason to spare the slot. */
  private static OptionalLong before(DiskFile file, long offset) {
    try {
      return OptionalLong.of(ByteBuffer.wrap(file.read(offset - Long.BYTES, Long.BYTES)).getLong());
    } catch (IOException _) {
      return OptionalLong.empty();
    }
  }
}
