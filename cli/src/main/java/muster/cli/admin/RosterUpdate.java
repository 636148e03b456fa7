package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import muster.api.Words;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.shell.Passphrase;
import muster.cli.shell.RosterText;
import muster.cli.source.Hubs;
import muster.proof.log.Frontier;
import muster.proof.log.UnitId;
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
      Optional<Frontier> proved =
          hub == null
              ? Optional.empty()
              : Hubs.use(hub, client -> Optional.ofNullable(Hubs.currentFrontier(client)));
      List<Roster> tips = Roster.tips(own, sources.rosters(own.cluster()));
      Roster chosen = Roster.choose(tips);
      if (chosen == null) {
        throw RosterText.forked(tips);
      }
      boolean current = hub == null || proved.filter(all -> hasRosterOf(all, tips)).isPresent();
      authority.requireMaySign(chosen, tips);
      authority.adopt(authority.sign(chosen));
      output.result(
          Map.of("roster_size", chosen.size(), "changed", !chosen.equals(own)),
          "The roster in %s has %s; it had %d."
              .formatted(dir, Words.count(chosen.size(), "record"), own.size()));
      if (!current) {
        output.progress(
            "The hub is PROVISIONAL, so a later roster may have been saved, and signing from this"
                + " one would fork it. Update again at a hub that is complete.");
      }
      return current ? Exit.DONE : Exit.NOT_YET;
    }
  }

  private static boolean hasRosterOf(Frontier frontier, List<Roster> tips) {
    return frontier.entriesOf(UnitId.ROSTER).stream()
        .allMatch(entry -> tips.stream().anyMatch(tip -> tip.hasPrefix(entry)));
  }
}
