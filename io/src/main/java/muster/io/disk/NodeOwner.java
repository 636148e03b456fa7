package muster.io.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileOwnerAttributeView;
import java.nio.file.attribute.UserPrincipal;
import org.jspecify.annotations.Nullable;

/**
 * What root makes in a node's folder goes to the user who owns the node's key. That user could not
 * otherwise write to it. The {@code muster} command takes that user's identity for all its files,
 * so this serves where that cannot: in an app that embeds a unit, and for what a child process
 * makes.
 */
public final class NodeOwner {
  /** The file that makes a folder a node's. */
  public static final String KEY_FILE = "key";

  public static final boolean IS_ROOT = "root".equals(System.getProperty("user.name"));

  private NodeOwner() {}

  /** Hands over a file or folder that was just made. It does nothing outside a node's folder. */
  public static Path give(Path made) throws IOException {
    Path folder = made.toAbsolutePath().getParent();
    UserPrincipal owner = IS_ROOT ? keyOwner(folder) : null;
    // A link that the owner has planted must not win them a file in someone else's folder.
    if (owner != null && folder != null && owner.equals(Files.getOwner(folder))) {
      var view = Files.getFileAttributeView(made, FileOwnerAttributeView.class, NOFOLLOW_LINKS);
      try {
        if (!view.getOwner().equals(owner)) {
          view.setOwner(owner);
        }
      } catch (NoSuchFileException deletedMeanwhile) {
        // Nothing is left to stand in the owner's way.
      }
    }
    return made;
  }

  /** Has root make an absent file for the owner. Anyone else makes it by opening it. */
  public static Path createFile(Path file) throws IOException {
    if (IS_ROOT && !Files.exists(file, NOFOLLOW_LINKS)) {
      try {
        give(Files.createFile(file));
      } catch (FileAlreadyExistsException madeMeanwhile) {
        // Its maker has handed it over.
      }
    }
    return file;
  }

  /** Makes a folder and any absent folders above it, and hands each over. */
  public static Path createFolders(Path folder) throws IOException {
    Path parent = folder.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      createFolders(parent);
      give(Files.createDirectories(folder));
    }
    return folder;
  }

  private static @Nullable UserPrincipal keyOwner(@Nullable Path folder) throws IOException {
    for (Path above = folder; above != null; above = above.getParent()) {
      if (Files.isRegularFile(above.resolve(KEY_FILE))) {
        return Files.getOwner(above.resolve(KEY_FILE));
      }
    }
    return null;
  }
}
