package muster.io.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.KeySlot;

/**
 * Overwrites {@link KeySlot}s with zeros, in place. Half a slot would fail the checksums around it,
 * so the work is noted first, and {@link #finish} ends it after a power cut.
 */
public final class SlotWiper {
  private static final String NOTE = "wiping";
  private static final int VERSION = 1;
  private static final int MAX_NAME_BYTES = 255;

  private SlotWiper() {}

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
   * Durably wipes the slots at these offsets of a file, which must be synced up to them. Any
   * earlier wipe must have been {@linkplain #finish finished}.
   */
  public static void wipe(Disk disk, String name, List<Long> offsets) throws IOException {
    if (offsets.isEmpty()) {
      return;
    }
    List<Target> targets = new ArrayList<>();
    try (DiskFile file = disk.openExisting(name)) {
      for (long offset : offsets) {
        targets.add(new Target(offset, before(file, offset)));
      }
    }
    Encoder note = new Encoder().u8(VERSION).text(name).list(targets, Target::write);
    disk.replace(NOTE, note.toByteArray());
    carryOut(disk, new Work(name, targets));
    disk.delete(NOTE);
  }

  /** Ends a wipe that was cut short, if there is one. Call it before the files are trusted. */
  public static void finish(Disk disk) throws IOException {
    if (disk.list().contains(NOTE)) {
      try {
        carryOut(disk, Decoder.whole(disk.readAll(NOTE), Work::read));
      } catch (MalformedException | NoSuchFileException _) {
        // Whatever key is left is found again.
      }
      disk.delete(NOTE);
    }
  }

  private static void carryOut(Disk disk, Work work) throws IOException {
    try (DiskFile file = disk.openExisting(work.fileName)) {
      for (Target target : work.targets) {
        if (target.offset >= Long.BYTES
            && target.offset <= file.size() - KeySlot.BYTES
            && before(file, target.offset) == target.before) {
          file.write(target.offset, KeySlot.of(null));
        }
      }
      file.sync();
    }
  }

  private static long before(DiskFile file, long offset) throws IOException {
    return ByteBuffer.wrap(file.read(offset - Long.BYTES, Long.BYTES)).getLong();
  }
}
