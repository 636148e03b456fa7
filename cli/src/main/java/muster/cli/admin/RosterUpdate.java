package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import muster.api.Finding;
import muster.api.Words;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.shell.Passphrase;
import muster.cli.shell.RosterText;
import muster.cli.source.Hubs;
import muster.cli.source.SavedRosters;
import muster.proof.roster.Roster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code muster roster update}. */
@Command(name = "update", description = "Bring an old copy of the authority's folder up to date.")
final class RosterUpdate implements Callable<Integer> {
  @Parameters(paramLabel = "AUTHDIR", description = Authority.DESCRIPTION)
  private Path dir;

  @Mixin private Sources sources;
  @Mixin private Passphrase passphrase;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    if (sources.isEmpty()) {
      throw CommandFailure.badInput(
          "There is nothing to update from.", "Give --hub HUB or --seen FILE.");
    }
    try (Authority authority = Authority.open(dir, passphrase)) {
      Roster own = authority.roster();
      Path hub = sources.hub();
      Finding<List<Roster>> saved =
          hub == null
              ? new Finding.Found<>(List.of())
              : Hubs.use(hub, client -> SavedRosters.at(client, own, Duration.ZERO));
      List<Roster> seen = new ArrayList<>(sources.rosters(own.cluster()));
      if (saved instanceof Finding.Found<List<Roster>>(List<Roster> branches)) {
        seen.addAll(branches);
      }
      List<Roster> tips = Roster.tips(own, seen);

      Roster chosen = Roster.choose(tips);
      if (chosen == null) {
        throw RosterText.forked(tips);
      }

      authority.requireMaySign(chosen, tips);
      authority.adopt(authority.sign(chosen));
      output.result(
          Map.of("roster_size", chosen.size(), "changed", !chosen.equals(own)),
          "The roster in %s has %s; it had %d."
              .formatted(dir, Words.count(chosen.size(), "record"), own.size()));
      if (saved instanceof Finding.Unknown<?>(String reason)) {
        output.progress(
            "A later roster may have been saved, since "
                + reason
                + ". Signing from this one would fork it. Update again at a hub that is complete.");
        return Exit.NOT_YET;
      }

      return Exit.DONE;
    }
  }
}
