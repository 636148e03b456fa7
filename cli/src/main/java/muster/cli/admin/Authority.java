package muster.cli.admin;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import muster.cli.cluster.ClusterFolder;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Passphrase;
import muster.cli.shell.RosterText;
import muster.io.disk.FolderLock;
import muster.io.folder.KeyFile;
import muster.io.folder.NodeFolder;
import muster.io.transfer.SignedRoster;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import org.jspecify.annotations.Nullable;

/**
 * The authority's folder, held by one command at a time. Two signatures at one position would fork
 * the roster, so a change is stored here before it is let out.
 */
final class Authority implements Closeable {
  static final String DESCRIPTION = "The authority's folder.";

  private static final String IF_REPLACED =
      "After a rotation, name the folder that its --to made. If a thief has that, use `muster roster recover`.";

  /** The folder that a rotation makes. */
  private record Successor(Path path, SigningKey key, @Nullable String passphrase) {}

  private final Path path;
  private final SigningKey key;
  private final Roster roster;

  /** Null for a recovery key, whose folder is never written. */
  private final @Nullable FolderLock lock;

  private @Nullable Successor successor;

  private Authority(Path path, SigningKey key, Roster roster, @Nullable FolderLock lock) {
    this.path = path;
    this.key = key;
    this.roster = roster;
    this.lock = lock;
  }

  /** It can sign nothing but a rotation, and must then {@link #handOver}. */
  static Authority recovering(Path path, SigningKey recovery, Roster kept) {
    return new Authority(path, recovery, kept, null);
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

  Path path() {
    return path;
  }

  SigningKey key() {
    return key;
  }

  /** The key that will sign the roster. */
  SigningKey signer() {
    return successor == null ? key : successor.key;
  }

  /** Has that key sign, and has {@link #adopt} make its folder. */
  void handOver(Path folder, SigningKey next, @Nullable String passphrase) {
    successor = new Successor(folder, next, passphrase);
  }

  /** Refuses a roster that is not this key's to sign, or that hubs would not take. */
  void requireMaySign(Roster next, List<Roster> tips) {
    if (!next.authority().equals(signer().verifyingKey())) {
      throw CommandFailure.failed(
          "The key in " + path + " has been replaced, so nothing was signed.", IF_REPLACED);
    }
    if (!tips.stream().allMatch(tip -> tip.keyChain().admits(next.keyChain()))) {
      throw CommandFailure.failed(
          "Another branch has a change of keys that this one lacks, so nothing was signed.",
          String.join("\n", RosterText.branches(tips)) + "\nKeep the branch that has it.");
    }
  }

  /** The roster as it was when the folder was opened. */
  Roster roster() {
    return roster;
  }

  /** The result must not be let out before it is adopted. */
  SignedRoster sign(Roster next) {
    return SignedRoster.sign(next, signer(), System.currentTimeMillis());
  }

  /** Durably makes a roster this folder's. */
  void adopt(SignedRoster signed) throws IOException {
    Successor next = successor;
    if (next != null) {
      ClusterFolder.fill(
          next.path,
          () -> {
            KeyFile.create(next.path, next.key, next.passphrase);
            return NodeFolder.enrol(next.path, next.key, roster.cluster(), signed.whole());
          });
    }
    if (lock != null) {
      // A replaced key's folder takes it too, and so signs no more.
      NodeFolder.enrol(path, key, roster.cluster(), signed.whole());
    }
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
    if (lock != null) {
      lock.close();
    }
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
        "Name DIR/authority from `muster init`, or the folder of `muster roster create`. "
            + IF_REPLACED);
  }
}
