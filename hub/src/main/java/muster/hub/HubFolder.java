package muster.hub;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import muster.io.disk.BadFolderException;
import muster.io.folder.NodeFolder;
import muster.proof.roster.HubInfo;

/**
 * A hub's folder. Besides a node's files it holds {@code pid} and {@code api.json} while the hub
 * runs, and its {@link FirstStart} or {@link LastWrite}. All that the hub stores is under {@code
 * data/}.
 *
 * @param enrolled the hub as the roster had it at enrolment
 */
public record HubFolder(NodeFolder node, HubInfo enrolled) {
  /** Reads a hub's folder. */
  public static HubFolder open(Path path) throws IOException {
    NodeFolder node = NodeFolder.open(path);
    HubInfo enrolled = node.roster().hubWithKey(node.key().verifyingKey());
    if (enrolled == null) {
      throw new BadFolderException(
          "The key in " + path + " is not that of a hub on the roster.",
          "Name a hub's folder, such as DIR/hubs/h0, and check that it holds its own key.");
    }
    return new HubFolder(node, enrolled);
  }

  public Path path() {
    return node.path();
  }

  public Path data() {
    return node.data();
  }

  /** By the device, which also tells apart the subvolumes of one file system. */
  boolean hasDataOnItsOwnVolume() throws IOException {
    return !Files.getAttribute(data(), "unix:dev").equals(Files.getAttribute(path(), "unix:dev"));
  }

  /** This hub's columns of stripes, apart from its replica. */
  public Path columns() {
    return data().resolve("columns");
  }

  /** This hub's shares of attachments. */
  public Path shares() {
    return data().resolve("shares");
  }

  /** The count of denied records. It is made again when it is lost. */
  Path denials() {
    return path().resolve("denials");
  }

  /** When the copy was last complete. */
  Path lastComplete() {
    return path().resolve("last-complete");
  }

  /** RocksDB's native code misspells a character beyond U+FFFF, and would never find the index. */
  void requireUsablePath() throws BadFolderException {
    if (index().toString().codePoints().anyMatch(Character::isSupplementaryCodePoint)) {
      throw new BadFolderException(
          "The query index cannot be kept in "
              + path()
              + ", since that path has an emoji or another character beyond U+FFFF.",
          "Move the hub's folder, or rename the folder that has that character.");
    }
  }

  /** The query index. It is derived, and is built again when it is lost. */
  public Path index() {
    return data().resolve("index");
  }
}
