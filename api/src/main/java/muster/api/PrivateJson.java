package muster.api;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import muster.io.disk.FolderDisk;
import muster.io.disk.NodeOwner;

/** Writes JSON files that hold secrets. */
public final class PrivateJson {
  private PrivateJson() {}

  /**
   * Replaces a file, whole or not at all, with one that only its owner can read. A file that
   * already says the same is left alone, so that a hub can restart on a full disk.
   */
  public static void replace(Path file, Object value) throws IOException {
    replaceBytes(file, ApiJson.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(value));
  }

  /** The same for any content. */
  public static void replaceBytes(Path file, byte[] content) throws IOException {
    Path folder = file.toAbsolutePath().resolveSibling("");
    FolderDisk disk = FolderDisk.at(folder);
    if (holds(file, content)) {
      // Whoever wrote it may have failed, or been killed, just before this.
      disk.syncFolder();
      return;
    }

    // The JDK gives a temporary file mode 0600.
    Path draft = Files.createTempFile(folder, ".", ".draft");
    try {
      Files.write(draft, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      NodeOwner.give(draft);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
    disk.syncFolder();
  }

  private static boolean holds(Path file, byte[] content) {
    try {
      return Files.isRegularFile(file) && Arrays.equals(Files.readAllBytes(file), content);
    } catch (IOException _) {
      return false;
    }
  }
}
