package muster.io.disk;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;

/** Reads a file that a user named, which may be huge, or a pipe or a device with no end. */
public final class BoundedFile {
  /** Room for any key, certificate, list of hosts or file of settings. */
  public static final int SMALL_BYTES = 1 << 20;

  private BoundedFile() {}

  /** All of the file. Throws {@link BadFolderException} for a folder, or past {@code maxBytes}. */
  public static byte[] read(Path file, int maxBytes) throws IOException {
    if (Files.isDirectory(file)) {
      throw new BadFolderException(file + " is a folder.", "Name a file.");
    }
    if (Files.size(file) <= maxBytes) {
      try (InputStream in = Files.newInputStream(file)) {
        byte[] content = in.readNBytes(maxBytes);
        if (in.read() < 0) {
          return content;
        }
      }
    }
    throw new BadFolderException(
        String.format(
            Locale.ROOT, "%s is too long: such a file has at most %,d bytes.", file, maxBytes),
        "Check that you have named the right one.");
  }
}
