package muster.cli.admin;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Passphrase;
import muster.io.disk.FolderLock;
import muster.io.folder.KeyFile;
import muster.io.folder.NodeFolder;
import muster.io.transfer.SignedRoster;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;

/**
 * The authority's folder, held by one command at a time. Two signatures at one position would fork
 * the roster, so a change is stored here before it is let out.
 */
final class Authority implements Closeable {
  static final String DESCRIPTION = "The authority's folder.";

  private final Path path;
  private final SigningKey key;
  private final Roster roster;
  private final FolderLock lock;

  private Authority(Path path, SigningKey key, Roster roster, FolderLock lock) {
    this.path = path;
    this.key = key;
    this.roster = roster;
    this.lock = lock;
  }

  static boolean isAt(Path path) throws IOException {
    return NodeFolder.hasKey(path)
        && NodeFolder.isEnrolled(path)
        && NodeFolder.rosterIn(path).authority().equals(KeyFile.in(path).verifyingKey());
  }

  static Authority open(Path path, Passphrase passphrase) throws IOException {
    if (!isAt(path)) {
      throw notOne(path);
    }
    FolderLock lock = lock(path);
    try {
      return new Authority(path, passphrase.open(path), NodeFolder.rosterIn(path), lock);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  SigningKey key() {
    return key;
  }

  /** The roster as it was when the folder was opened. */
  Roster roster() {
    return roster;
  }

  /** The result must not be let out before it is adopted. */
  SignedRoster sign(Roster next) {
    return SignedRoster.sign(next, key, System.currentTimeMillis());
  }

  /** Durably makes a roster this folder's. */
  void adopt(SignedRoster signed) throws IOException {
    NodeFolder.enrol(path, key, roster.cluster(), signed.whole());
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
    if (next.quorum().hubs().size() > 1
        && next.quorum().hubs().stream().map(next.hubs()::get).noneMatch(HubInfo::isPublic)) {
      throw CommandFailure.badInput(
          "No hub would have a public address, so none could reach another.",
          "Nothing was signed. Give some an address that all the others can dial.");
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
