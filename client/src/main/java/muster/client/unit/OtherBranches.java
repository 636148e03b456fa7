package muster.client.unit;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import muster.io.disk.BadFolderException;
import muster.io.disk.Disk;
import muster.io.disk.FolderDisk;
import muster.io.transfer.SignedRoster;
import muster.io.transfer.TransferReader;
import muster.proof.codec.Decoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;
import muster.proof.roster.Roster;
import muster.protocol.unit.OtherBranch;
import org.jspecify.annotations.Nullable;

/**
 * The file in a node's folder with the branches of the roster that it does not follow and must not
 * forget. It has the form of a change, so that the authority's commands can read it.
 */
public final class OtherBranches {
  private static final String FILE_NAME = "other-branches";

  private OtherBranches() {}

  static List<OtherBranch> read(Path folder) throws IOException {
    Path file = folder.resolve(FILE_NAME);
    if (Files.notExists(file)) {
      return List.of();
    }
    try (TransferReader reader = new TransferReader(Files.newInputStream(file))) {
      return SignedRoster.readFrom(reader).stream()
          .map(one -> new OtherBranch(one.roster(), one.seal()))
          .toList();
    } catch (MalformedException e) {
      throw new BadFolderException(
          file + " is damaged (" + e.getMessage() + ").",
          "Restore it from a backup. Or else remove it, once the roster protects every kind that it should.");
    }
  }

  /**
   * Durably adds branches, and returns all that are kept. It must succeed before {@code followed}
   * is stored in the place of one of them.
   */
  public static List<OtherBranch> add(Path folder, Roster followed, List<OtherBranch> seen)
      throws IOException {
    List<OtherBranch> stored = read(folder);
    List<OtherBranch> kept =
        OtherBranch.toKeep(followed, Stream.concat(stored.stream(), seen.stream()).toList());
    // None is dropped, since the roster that makes it needless may never be stored.
    if (!stored.containsAll(kept)) {
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      SignedRoster.write(
          OtherBranch.ends(Stream.concat(stored.stream(), kept.stream()).toList()).stream()
              .map(one -> new SignedRoster(one.roster(), one.seal()))
              .toList(),
          out);
      FolderDisk.at(folder).replace(FILE_NAME, out.toByteArray());
    }
    return kept;
  }

  /** What the operator must do, if that roster lacks a protection or an order of one of them. */
  public static @Nullable String advice(Path folder, Roster followed, List<OtherBranch> others) {
    return others.stream().anyMatch(one -> one.binds(followed) && followed.overlooks(one.roster()))
        ? "This node has seen a seal or an order to erase that its roster lacks, after a recovery or a fork."
            + " The authority must run `muster roster resolve-fork AUTHDIR --hub HUB --seen "
            + folder.resolve(FILE_NAME)
            + " -o CHANGE`, and submit that."
        : null;
  }

  /** The branches of a fork that release 0.5.0 noted among a unit's data, without signatures. */
  static List<Roster> unsigned(Disk disk, Roster followed) throws IOException {
    try {
      return !disk.list().contains(FILE_NAME)
          ? List.of()
          : Decoder.whole(
                  disk.readAll(FILE_NAME), in -> in.list(in.remaining(), OtherBranches::branchIn))
              .stream()
              .filter(other -> !followed.hasPrefix(other.entry()) && !followed.setsAside(other))
              .toList();
    } catch (MalformedException _) {
      // The next hub that the unit reaches shows them again.
      return List.of();
    }
  }

  private static Roster branchIn(Decoder in) {
    return Roster.of(in.list(in.remaining(), FieldRecord::read));
  }
}
