package muster.client.unit;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import muster.io.disk.Disk;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;
import muster.proof.roster.Roster;

/**
 * The branches of a forked roster that a unit has been shown and does not follow. They are kept for
 * an export, which asks no hub.
 */
final class OtherBranches {
  private static final String FILE_NAME = "other-branches";

  private OtherBranches() {}

  /** Those that the authority may yet keep in place of that roster. */
  static List<Roster> read(Disk disk, Roster followed) throws IOException {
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

  /** It may fail unseen, since a unit with a full disk must go on sending. */
  static void add(Disk disk, Roster followed, List<Roster> shown) {
    try {
      Stream<Roster> earlier =
          read(disk, followed).stream()
              .filter(old -> shown.stream().noneMatch(now -> now.hasPrefix(old.entry())));
      Encoder out = new Encoder();
      out.list(
          Stream.concat(earlier, shown.stream()).toList(),
          (branch, to) -> to.list(branch.records(), FieldRecord::write));
      disk.replace(FILE_NAME, out.toByteArray());
    } catch (IOException _) {
      // A running unit still has them in memory.
    }
  }

  private static Roster branchIn(Decoder in) {
    return Roster.of(in.list(in.remaining(), FieldRecord::read));
  }
}
