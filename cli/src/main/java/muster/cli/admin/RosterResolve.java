package muster.cli.admin;

import java.io.IOException;
import java.util.List;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.RosterText;
import muster.proof.roster.Roster;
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
    return keeping(named.getFirst(), tips);
  }
}
