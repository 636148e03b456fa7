package muster.cli.admin;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import muster.cli.shell.CommandFailure;
import muster.io.disk.FolderLock;
import muster.io.folder.NodeFolder;
import muster.io.transfer.SignedRoster;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;

/**
 * The authority's folder, held by one command at a time. Two signatures at one position would fork
 * the roster, so a change is stored here before it is let out.
 */
final class Authority implements Closeable {
  static final String DESCRIPTION = "The authority's folder.";

  private final NodeFolder folder;
  private final Roster roster;
  private final FolderLock lock;

  private Authority(NodeFolder folder, Roster roster, FolderLock lock) {
    this.folder = folder;
    this.roster = roster;
    this.lock = lock;
  }

  static boolean isAt(Path path) throws IOException {
    if (!NodeFolder.hasKey(path) || !NodeFolder.isEnrolled(path)) {
      return false;
    }
    NodeFolder folder = NodeFolder.open(path);
    return folder.roster().authority().equals(folder.key().verifyingKey());
  }

  static Authority open(Path path) throws IOException {
    if (!NodeFolder.hasKey(path) || !NodeFolder.isEnrolled(path)) {
      throw notOne(path);
    }
    FolderLock lock = lock(path);
    try {
      NodeFolder folder = NodeFolder.open(path);
      Roster roster = folder.roster();
      if (!roster.authority().equals(folder.key().verifyingKey())) {
        throw notOne(path);
      }
      return new Authority(folder, roster, lock);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** The roster as it was when the folder was opened. */
  Roster roster() {
    return roster;
  }

  /** The result must not be let out before it is adopted. */
  SignedRoster sign(Roster next) {
    return SignedRoster.sign(next, folder.key(), System.currentTimeMillis());
  }

  /** Durably makes a roster this folder's. */
  void adopt(SignedRoster signed) throws IOException {
    NodeFolder.enrol(folder.path(), folder.key(), folder.cluster(), signed.whole());
  }

  /** The roster with these changes, each of which must apply. Nothing is signed yet. */
  static Roster changed(Roster roster, List<RosterChange> changes) {
    Roster next = roster;
    for (RosterChange change : changes) {
      String objection = next.objection(change);
      if (objection != null) {
        throw CommandFailure.badInput(
            "That change cannot be made: " + objection + ".",
            "Nothing was signed. `muster roster show` lists the roster.");
      }
      next = next.apply(change.toRecord(System.currentTimeMillis()));
    }
    return next;
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private static FolderLock lock(Path path) throws IOException {
    FolderLock lock = FolderLock.tryTake(path);
    if (lock == null) {
      throw CommandFailure.failed("Another process is using " + path + ".", "Let it finish first.");
    }
    return lock;
  }

  private static CommandFailure notOne(Path path) {
    return CommandFailure.badInput(
        path + " is not the authority's folder.",
        "Name DIR/authority from `muster init`, or the folder of `muster roster create`.");
  }
}
