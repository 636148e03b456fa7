package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import muster.cli.shell.CommandFailure;
import muster.cli.source.Replaceable;
import muster.cli.source.TransferFiles;
import muster.client.authority.InterimRoster;
import muster.io.transfer.SignedRoster;
import muster.io.transfer.TransferReader;
import muster.proof.crypto.Hash;
import muster.proof.roster.Roster;

/** A change is a transfer file with the whole roster, so a later one stands for all before it. */
final class ChangeFile {
  private ChangeFile() {}

  static SignedRoster read(Path file) throws IOException {
    return branches(file).getFirst();
  }

  /** The whole roster, and then each {@link InterimRoster} that it has. */
  static List<SignedRoster> branches(Path file) throws IOException {
    try (TransferReader reader = TransferFiles.open(file)) {
      List<SignedRoster> all = reader.isChange() ? TransferFiles.rosters(file) : List.of();
      if (all.isEmpty()
          || !all.stream()
              .skip(1)
              .allMatch(other -> all.getFirst().roster().abandons(other.roster().entry()))) {
        throw CommandFailure.badInput(
            file + " is an export, and not a roster change.", "Name another file.");
      }
      return all;
    }
  }

  /** The roster that writing a change to this path would replace, if any. */
  static List<Roster> replacedAt(Path file, Hash cluster) throws IOException {
    Replaceable.TRANSFER.require(file);
    return TransferFiles.isOne(file)
        ? Sources.within(cluster, file, List.of(read(file)))
        : List.of();
  }
}
