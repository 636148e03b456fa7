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
import muster.proof.roster.Roster;
import muster.protocol.share.Attached;
import muster.protocol.share.ShareName;

/**
 * The files for which a unit has checked receipts, as hashes one after another in one file. A mark
 * counts only until the next forced change of hubs, which may have lost the shares. A protected
 * file goes only by the hash of its ciphertext, which its record shows to anyone. A mark that is
 * lost or damaged costs a question to a hub. Not thread-safe.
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

  /** Names the last forced change of hubs, on whichever branch of the roster. */
  static long lastLossIn(Roster roster) {
    return ShareName.lineageOf(roster, roster.lastForcedEpoch());
  }

  /** It marks the file as saved for that kind, and for some kind. */
  void add(Attached saved, long lastLoss) {
    Hash ofKind = markOf(saved.file().hash(), saved.kind(), lastLoss);
    Hash ofAny = markOf(saved.file().hash(), "", lastLoss);
    try (DiskFile file = disk.open(FILE_NAME)) {
      file.write(endOf(file), new Encoder().hash(ofKind).hash(ofAny).toByteArray());
      file.sync();
    } catch (IOException diskFull) {
      unwritten.add(ofKind);
      unwritten.add(ofAny);
    }
  }

  boolean has(Attached attached, long lastLoss) {
    return contains(markOf(attached.file().hash(), attached.kind(), lastLoss));
  }

  boolean hasForSomeKind(Hash file, long lastLoss) {
    return contains(markOf(file, "", lastLoss));
  }

  private static Hash markOf(Hash file, String kind, long lastLoss) {
    return Hash.of(new Encoder().hash(file).text(kind).i64(lastLoss));
  }

  /** It reads from the newest back, since those are the ones that writers ask about. */
  private boolean contains(Hash wanted) {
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
