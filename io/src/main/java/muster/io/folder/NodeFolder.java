package muster.io.folder;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import muster.io.disk.BadFolderException;
import muster.io.disk.BoundedFile;
import muster.io.disk.Disk;
import muster.io.disk.FolderDisk;
import muster.io.disk.NodeOwner;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Run;
import muster.proof.roster.Roster;

/**
 * The folder of a hub, a unit or the authority: {@code key}, {@code trust.json}, {@code roster} and
 * {@code data/}. It is all that the node needs.
 *
 * @param path the folder
 * @param key the node's private key
 * @param cluster the cluster id
 * @param rosterRun the roster log from its first record, as it was when the node was enrolled
 */
public record NodeFolder(Path path, SigningKey key, Hash cluster, Run rosterRun) {
  /** A key has this name until it is whole. */
  public static final String KEY_DRAFT = "key.draft";

  private static final String KEY = NodeOwner.KEY_FILE;

  /** Reads a node's folder. */
  public static NodeFolder open(Path path) throws IOException {
    requireEnrolled(path);
    return new NodeFolder(
        path, readKey(path), TrustFile.read(path.resolve(TrustFile.NAME)), readRoster(path));
  }

  private static void requireEnrolled(Path path) throws BadFolderException {
    if (!hasKey(path)) {
      throw new BadFolderException(
          path
              + (Files.exists(path)
                  ? " is not a node's folder: it has no key."
                  : " does not exist."),
          "Name a folder that `muster init` made, such as DIR/units/u0 or DIR/hubs/h0.");
    }
    if (!isEnrolled(path)) {
      throw new BadFolderException(
          path + " has a key and no roster.",
          "Have the authority enrol the key, and then run `muster join`.");
    }
  }

  /** Durably writes a new node's folder. It never overwrites a key. */
  public static NodeFolder create(Path path, SigningKey key, Hash cluster, Run rosterRun)
      throws IOException {
    writeKey(path, key);
    return enrol(path, key, cluster, rosterRun);
  }

  /**
   * Durably writes another node's folder, whose roster is a hard link to this one's. A node only
   * ever replaces that file whole, so neither changes the other's.
   */
  public void createSibling(Path other, SigningKey otherKey) throws IOException {
    writeKey(other, otherKey);
    Files.createLink(other.resolve(RosterFile.NAME), path.resolve(RosterFile.NAME));
    FolderDisk.at(other).replace(TrustFile.NAME, TrustFile.encode(cluster));
  }

  /** Durably writes, or replaces, the cluster id and the roster beside a key. A pin is kept. */
  public static NodeFolder enrol(Path path, SigningKey key, Hash cluster, Run rosterRun)
      throws IOException {
    Disk disk = FolderDisk.at(path);
    if (!TrustFile.names(path.resolve(TrustFile.NAME), cluster)) {
      disk.replace(TrustFile.NAME, TrustFile.encode(cluster));
    }
    RosterFile.write(disk, rosterRun);
    return new NodeFolder(path, key, cluster, rosterRun);
  }

  /** Whether the folder has a key. */
  public static boolean hasKey(Path path) {
    return Files.isRegularFile(path.resolve(KEY));
  }

  /** Whether the folder has a roster, which a key alone has not. */
  public static boolean isEnrolled(Path path) {
    return Files.exists(path.resolve(RosterFile.NAME));
  }

  /** Where the node keeps all that it stores. */
  public Path data() {
    return path.resolve("data");
  }

  /**
   * Checks the roster at enrolment against the cluster id, and folds it. The result is not kept.
   */
  public Roster roster() throws BadFolderException {
    return checked(path, cluster, rosterRun);
  }

  /** The same of any folder, without opening its key. */
  public static Roster rosterIn(Path path) throws IOException {
    requireEnrolled(path);
    return checked(path, TrustFile.read(path.resolve(TrustFile.NAME)), readRoster(path));
  }

  private static Roster checked(Path path, Hash cluster, Run rosterRun) throws BadFolderException {
    try {
      Roster roster = Roster.of(rosterRun.records());
      if (roster.cluster().equals(cluster)
          && rosterRun.seal().seals(roster.peaks())
          && roster.signed(rosterRun.head())) {
        return roster;
      }
    } catch (MalformedException e) {
      throw damaged(path.resolve(RosterFile.NAME), "is damaged (" + e.getMessage() + ")");
    }
    throw damaged(path.resolve(RosterFile.NAME), "is not the roster of the cluster in trust.json");
  }

  /** Reads the key in a folder, which must have no passphrase. */
  public static SigningKey readKey(Path folder) throws IOException {
    return KeyFile.in(folder).open(null);
  }

  /** See {@link KeyFile#create}. */
  public static void writeKey(Path folder, SigningKey key) throws IOException {
    KeyFile.create(folder, key, null);
  }

  /** The roster in a folder, unchecked. */
  public static Run readRoster(Path folder) throws IOException {
    Path file = folder.resolve(RosterFile.NAME);
    try {
      return RosterFile.decode(BoundedFile.read(file, RosterFile.MAX_BYTES));
    } catch (MalformedException e) {
      throw damaged(file, "is damaged (" + e.getMessage() + ")");
    }
  }

  private static BadFolderException damaged(Path file, String problem) {
    return new BadFolderException(
        file + " " + problem + ".",
        "At a hub or a unit, run `muster join` again, which keeps its data. Or restore that file from a backup.");
  }

  @Override
  public String toString() {
    return path.toString();
  }
}
