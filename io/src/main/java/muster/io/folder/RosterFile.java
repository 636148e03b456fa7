package muster.io.folder;

import java.io.IOException;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.Run;

/** {@code roster}: a version byte, then the roster log as one run from its first record. */
public final class RosterFile {
  public static final String NAME = "roster";

  /** Several times the roster of the most units, with the longest names, all revoked. */
  static final int MAX_BYTES = 256 << 20;

  private static final int VERSION = 1;

  private RosterFile() {}

  /** Checks the form alone, and no signature. */
  public static Run decode(byte[] content) {
    return Decoder.whole(
        content,
        in -> {
          in.version(VERSION, "a stored roster");
          return Run.read(in);
        });
  }

  /** Reads the copy on a node's disk, which must be there. */
  public static Run read(Disk disk) throws IOException {
    try (DiskFile file = disk.openExisting(NAME)) {
      MalformedException.require(file.size() <= MAX_BYTES, "the roster's file is too long");
      return decode(file.read(0, (int) file.size()));
    }
  }

  /** Durably replaces the file. */
  public static void write(Disk disk, Run whole) throws IOException {
    Encoder out = new Encoder().u8(VERSION);
    whole.write(out);
    disk.replace(NAME, out.toByteArray());
  }
}
