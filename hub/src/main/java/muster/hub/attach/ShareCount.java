package muster.hub.attach;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * How many shares a hub has at least, kept in a file so that a start can tell that some have gone.
 * The file may say too few and never too many. So it is raised with no sync, and is durably removed
 * before a share is.
 */
final class ShareCount {
  private static final String NAME = "count";

  private final Path root;
  private final ShareFiles.Folders folders;
  private long shares;
  private long written;

  ShareCount(Path root, ShareFiles.Folders folders) {
    this.root = root;
    this.folders = folders;
    try {
      shares = Long.parseLong(Files.readString(root.resolve(NAME), ISO_8859_1));
    } catch (IOException | NumberFormatException _) {
      shares = 0;
    }
    written = shares;
  }

  /** Takes a true count, and says whether that is too low. */
  boolean recount(long found) {
    boolean fewer = found < shares;
    shares = found;
    return fewer;
  }

  void afterAdding() {
    shares++;
  }

  void beforeDeleting() throws IOException {
    shares = Math.max(0, shares - 1);
    if (written > shares) {
      Files.deleteIfExists(root.resolve(NAME));
      folders.at(root).syncFolder();
      written = 0;
    }
  }

  void save() throws IOException {
    if (written != shares) {
      Files.writeString(root.resolve(NAME), Long.toString(shares), ISO_8859_1);
      written = shares;
    }
  }
}
