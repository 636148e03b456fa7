package muster.client.attach;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;
import muster.io.disk.FolderDisk;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;

/**
 * The hashes of the files for which a unit has checked receipts, one after another in one file. A
 * protected file is here only by the hash of its ciphertext, which its record shows to anyone. A
 * mark that is lost or damaged costs a question to a hub. Not thread-safe.
 */
final class SavedMarks {
  private static final String FILE_NAME = "saved-files";
  private static final int BLOCK_BYTES = 2_048 * Hash.BYTES;

  private final Disk disk;

  /** Those for which the disk had no room. */
  private final Set<Hash> unwritten = new HashSet<>();

  SavedMarks(Path unitFolder) throws IOException {
    this.disk = FolderDisk.at(unitFolder);
  }

  void add(Hash saved) {
    try (DiskFile file = disk.open(FILE_NAME)) {
      file.write(endOf(file), new Encoder().hash(saved).toByteArray());
      file.sync();
    } catch (IOException diskFull) {
      unwritten.add(saved);
    }
  }

  /** It reads from the newest back, since those are the ones that writers ask about. */
  boolean has(Hash wanted) {
    try (DiskFile file = disk.openToRead(FILE_NAME)) {
      for (long end = endOf(file); end > 0; end -= BLOCK_BYTES) {
        int length = (int) Math.min(BLOCK_BYTES, end);
        byte[] block = file.read(end - length, length);
        for (int at = 0; at < length; at += Hash.BYTES) {
          if (Hash.fromBytes(block, at).equals(wanted)) {
            return true;
          }
        }
      }
    } catch (IOException _) {
      // A mark that cannot be read is no evidence.
    }
    return unwritten.contains(wanted);
  }

  /** It leaves out a mark that a power cut has torn. */
  private static long endOf(DiskFile file) throws IOException {
    return file.size() / Hash.BYTES * Hash.BYTES;
  }
}
