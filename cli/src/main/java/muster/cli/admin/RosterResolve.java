package muster.cli.admin;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.RosterText;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code muster roster resolve-fork}. */
@Command(name = "resolve-fork", description = "Choose one branch of a roster that has forked.")
final class RosterResolve extends ChoosingCommand {
  @Option(
      names = "--keep",
      paramLabel = "ROOT",
      description = "The start of the root of the branch to keep. Without it, they are listed.")
  private @Nullable String keep;

  @Override
  void requireCurrent(Roster own, List<Roster> tips) {
    Roster chosen = Roster.choose(tips);
    if (chosen != null
        && tips.stream().allMatch(tip -> tip.equals(chosen) || chosen.abandons(tip.entry()))) {
      throw CommandFailure.badInput(
          "No fork is in sight.", "Show the other branch with --hub HUB or --seen FILE.");
    }
  }

  @Override
  Draft draft(Roster own, List<Roster> tips) throws IOException {
    Roster chosen = Roster.choose(tips);
    List<Roster> named =
        tips.stream()
            .filter(tip ->
                keep == null ? tip.equals(chosen) : tip.entry().root().hex().startsWith(keep))
            .toList();
    if (named.size() != 1) {
      throw CommandFailure.badInput(
          "--keep must name one of these branches.", String.join("\n", RosterText.branches(tips)));
    }
    Roster branch = named.getFirst();
    List<RosterChange> changes = new ArrayList<>(rotationsLacked(branch, own));
    Draft rest = keeping(Authority.changed(branch, changes), tips, tips);
    changes.addAll(rest.changes());
    return new Draft(branch, changes, rest.notes());
  }

  /**
   * A rotation signs only the keys before it, so it can be repeated on a branch that it set aside.
   * That is how an owner takes back changes of his own that a recovery had not seen.
   */
  private static List<RosterChange> rotationsLacked(Roster branch, Roster own) {
    return own.keyChain().startsWith(branch.keyChain())
        ? own.keyChain().rotations().stream()
            .skip(branch.keyChain().rotations().size())
            .<RosterChange>map(RosterChange.Rotate::new)
            .toList()
        : List.of();
  }

  @Override
  String howToKeep(List<Roster> tips) {
    return String.join("\n", RosterText.branches(tips))
        + "\nIf the branch that has it is all your own, name it with --keep.";
  }
}
