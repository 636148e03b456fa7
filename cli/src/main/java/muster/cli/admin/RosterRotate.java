package muster.cli.admin;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import muster.cli.shell.CommandFailure;
import muster.proof.roster.Roster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code muster roster rotate}. */
@Command(name = "rotate", description = "Hand over to a new key, or name a recovery key.")
final class RosterRotate extends SigningCommand {
  @Mixin private NewKeys keys;

  @Override
  Draft draft(Roster own, List<Roster> tips) throws IOException {
    if (keys.namesRecovery() && own.keyChain().recovery() != null) {
      throw CommandFailure.badInput(
          "The roster has a recovery key, and only that key can name another.",
          "Give --recovery to `muster roster recover`.");
    }
    Draft draft = keys.draft(authority(), own, dryRun);
    List<String> notes = new ArrayList<>(draft.notes());
    IssuedTokens issued = keys.replacesAuthority() ? IssuedTokens.in(dir) : null;
    if (issued != null) {
      issued
          .inForce()
          .forEach(grant -> notes.add("This ends the token " + TokenCommand.text(grant)));
    }
    return new Draft(own, draft.changes(), notes);
  }
}
