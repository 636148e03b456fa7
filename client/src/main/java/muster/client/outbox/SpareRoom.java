package muster.client.outbox;

import java.io.IOException;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;

/**
 * A small file of zeros. No segment is deleted until the disk says that its records are saved, so a
 * full disk needs this room to become less full.
 */
final class SpareRoom {
  private static final String FILE_NAME = "spare-room";
  private static final int BYTES = 16 << 10;

  private SpareRoom() {}

  static void hold(Disk disk) {
    try (DiskFile file = disk.open(FILE_NAME)) {
      if (file.size() < BYTES) {
        file.write(0, new byte[BYTES]);
      }
    } catch (IOException diskFull) {
      // It is tried again whenever a segment is begun or deleted.
    }
  }

  static void release(Disk disk) throws IOException {
    disk.delete(FILE_NAME);
  }
}
