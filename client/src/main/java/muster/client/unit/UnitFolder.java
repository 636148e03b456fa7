package muster.client.unit;

import java.io.IOException;
import java.nio.file.Path;
import muster.io.disk.BadFolderException;
import muster.io.disk.Disk;
import muster.io.disk.FolderDisk;
import muster.io.folder.NodeFolder;
import muster.io.folder.RosterFile;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.protocol.unit.RosterFollower;
import muster.protocol.unit.SharedChecks;

/**
 * What a unit's folder says: who the unit is, and the newest roster that it has checked. Reading it
 * takes no lock.
 *
 * @param rosterSeal the authority's signature over that roster
 */
public record UnitFolder(
    Path path, SigningKey key, UnitInfo self, Roster roster, Seal rosterSeal, Disk disk) {

  /** Whether it is the folder of an enrolled unit, and not a hub's or anything else. */
  public static boolean isAt(Path path) throws IOException {
    if (!NodeFolder.hasKey(path)) {
      return false;
    }
    NodeFolder node = NodeFolder.open(path);
    return node.roster().unitWithKey(node.key().verifyingKey()) != null;
  }

  public static UnitFolder read(Path path, UnitOptions options) throws IOException {
    NodeFolder folder = NodeFolder.open(path);
    SharedChecks checks = options.checks();
    Roster enrolled = checks.roster(folder.rosterRun().head().entry());
    if (enrolled == null || !enrolled.cluster().equals(folder.cluster())) {
      enrolled = folder.roster();
      checks.remember(enrolled);
    }
    UnitInfo self = find(enrolled, folder);
    Disk disk = options.disk() == null ? FolderDisk.at(folder.data()) : options.disk();
    RosterFollower follower = new RosterFollower(enrolled, checks);
    Seal seal = folder.rosterRun().seal();
    if (disk.list().contains(RosterFile.NAME)) {
      try {
        Run newer = follower.offer(RosterFile.read(disk));
        seal = newer == null ? seal : newer.seal();
        self = find(follower.roster(), folder);
      } catch (MalformedException damaged) {
        // The first hub that the unit reaches sends the changes again.
      }
    }
    return new UnitFolder(path, folder.key(), self, follower.roster(), seal, disk);
  }

  /** With any newer roster that has been stored since. */
  public UnitFolder readAgain() throws IOException {
    return read(path, UnitOptions.defaults().withDisk(disk));
  }

  /** The folder as if it had stored this roster, unless its own is as new or is the chosen one. */
  public UnitFolder following(Run offered) {
    RosterFollower follower = new RosterFollower(roster, new SharedChecks());
    Run newer = follower.offer(offered);
    UnitInfo now = follower.roster().unitWithKey(key.verifyingKey());
    return newer == null || now == null
        ? this
        : new UnitFolder(path, key, now, follower.roster(), newer.seal(), disk);
  }

  void storeRoster(Run whole) {
    try {
      RosterFile.write(disk, whole);
    } catch (IOException diskFull) {
      // It stays in memory, and after a restart a hub sends the changes again.
    }
  }

  private static UnitInfo find(Roster roster, NodeFolder folder) throws BadFolderException {
    UnitInfo self = roster.unitWithKey(folder.key().verifyingKey());
    if (self == null) {
      throw new BadFolderException(
          folder.path() + " is not a unit's folder: no unit on the roster has its key.",
          "Name a unit's folder, such as DIR/units/u0.");
    }
    return self;
  }

  @Override
  public String toString() {
    return path.toString();
  }
}
