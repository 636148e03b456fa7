package muster.client.unit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import muster.io.disk.BadFolderException;
import muster.io.disk.Disk;
import muster.io.disk.FolderDisk;
import muster.io.folder.Invitation;
import muster.io.folder.NodeFolder;
import muster.io.folder.RosterFile;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.protocol.invite.DeviceClaim;
import muster.protocol.unit.OtherBranch;
import muster.protocol.unit.RosterFollower;
import muster.protocol.unit.SharedChecks;
import muster.protocol.unit.Signer;
import muster.protocol.wire.InvitationMessage;
import org.jspecify.annotations.Nullable;

/**
 * What a unit's folder says: who the unit is, and the newest roster that it has checked. Reading it
 * takes no lock.
 *
 * @param key the folder's own, which keeps the unit's secrets
 * @param logKey the one on the roster. It is the same, unless the unit was invited
 * @param rosterSeal the authority's signature over that roster; null if it is an excerpt
 * @param others the branches of the roster that it does not follow and must not forget
 */
public record UnitFolder(
    Path path,
    SigningKey key,
    SigningKey logKey,
    UnitInfo self,
    Roster roster,
    @Nullable Seal rosterSeal,
    List<OtherBranch> others,
    Disk disk) {
  /** Whether this is the folder of a unit, and not a hub's or a file. */
  public static boolean isAt(Path path) throws IOException {
    if (Invitation.isIn(path) || !NodeFolder.hasKey(path)) {
      return Invitation.isIn(path);
    }
    NodeFolder folder = NodeFolder.open(path);
    return folder.roster().unitWithKey(folder.key().verifyingKey()) != null;
  }

  public static UnitFolder read(Path path) throws IOException {
    return read(path, UnitOptions.defaults());
  }

  public static UnitFolder read(Path path, UnitOptions options) throws IOException {
    Invitation invitation = Invitation.in(path);
    SharedChecks checks = options.checks();
    Roster enrolled;
    SigningKey key;
    Seal seal = null;
    if (invitation != null && !NodeFolder.isEnrolled(path)) {
      key = NodeFolder.readKey(path);
      enrolled = invitation.excerpt().toRoster();
    } else {
      NodeFolder folder = NodeFolder.open(path);
      key = folder.key();
      seal = folder.rosterRun().seal();
      enrolled = checks.roster(folder.rosterRun().head().entry());
      if (enrolled == null || !enrolled.cluster().equals(folder.cluster())) {
        enrolled = folder.roster();
        checks.remember(enrolled);
      }
    }
    SigningKey logKey = invitation == null ? key : invitation.key();
    UnitInfo self = find(enrolled, logKey, path);
    Disk disk = options.disk() == null ? FolderDisk.at(path.resolve("data")) : options.disk();
    RosterFollower follower = new RosterFollower(enrolled, checks);
    follower.resume(seal, OtherBranches.read(path));
    if (disk.list().contains(RosterFile.NAME)) {
      try {
        Run newer = follower.offer(RosterFile.read(disk));
        seal = newer == null ? seal : newer.seal();
        self = find(follower.roster(), logKey, path);
      } catch (MalformedException damaged) {
        // The first hub that the unit reaches sends the changes again.
      }
    }
    return new UnitFolder(path, key, logKey, self, follower.roster(), seal, follower.kept(), disk);
  }

  /** The name of the hub on this unit's LAN, which readers dial only as their home. */
  public @Nullable String siteHub() {
    return roster.hubs().stream()
        .filter(hub -> hub.isOnLan() && self.homes().contains(hub.id()))
        .filter(hub -> roster.quorum().contains(hub.id()))
        .min(Comparator.comparingInt(hub -> self.homes().indexOf(hub.id())))
        .map(HubInfo::name)
        .orElse(null);
  }

  public Signer signer() {
    return new Signer(roster.cluster(), self.id(), logKey);
  }

  /** Null unless the unit was invited. */
  public @Nullable DeviceClaim claim() {
    return logKey.verifyingKey().equals(key.verifyingKey())
        ? null
        : DeviceClaim.sign(roster.cluster(), self.id(), logKey, key.verifyingKey());
  }

  /** What shows that hub which device this is. Null unless the unit was invited. */
  public InvitationMessage.@Nullable Present presentTo(VerifyingKey hub) {
    DeviceClaim claim = claim();
    return claim == null
        ? null
        : new InvitationMessage.Present(
            claim, key.sign(DeviceClaim.greeting(roster.cluster(), hub)));
  }

  /** With any newer roster that has been stored since. */
  public UnitFolder readAgain() throws IOException {
    return read(path, UnitOptions.defaults().withDisk(disk));
  }

  /** The folder as if it had stored this roster, unless its own is as new or is the chosen one. */
  public UnitFolder following(Run offered) {
    RosterFollower follower = new RosterFollower(roster, new SharedChecks());
    follower.resume(rosterSeal, others);
    Run newer = follower.offer(offered);
    UnitInfo now = follower.roster().unitWithKey(logKey.verifyingKey());
    return newer == null || now == null
        ? this
        : new UnitFolder(
            path, key, logKey, now, follower.roster(), newer.seal(), follower.kept(), disk);
  }

  /** See {@link OtherBranches#advice}. */
  public @Nullable String undoneAdvice() {
    return OtherBranches.advice(path, roster, others);
  }

  private static UnitInfo find(Roster roster, SigningKey key, Path path) throws BadFolderException {
    UnitInfo self = roster.unitWithKey(key.verifyingKey());
    if (self == null) {
      throw new BadFolderException(
          path + " is not a unit's folder: no unit on the roster has its key.",
          "Name a unit's folder, such as DIR/units/u0.");
    }
    return self;
  }

  @Override
  public String toString() {
    return path.toString();
  }
}
