package muster.cli.admin;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import muster.api.TokenGrant;
import muster.cli.shell.CommandFailure;
import muster.proof.roster.RevokedTokens;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster roster revoke-token}. */
@Command(name = "revoke-token", description = "Withdraw cluster tokens at every hub.")
final class RosterRevokeToken extends SigningCommand {
  @Parameters(
      index = "1..*",
      paramLabel = "NAME",
      description = "A token's name, or NAME@ID from a hub's log if this folder did not make it.")
  private List<String> names = new ArrayList<>();

  @Option(names = "--all", description = "Every cluster token that has been made so far.")
  private boolean all;

  @Override
  Draft draft(Roster own, List<Roster> tips) throws IOException {
    if (all != names.isEmpty()) {
      throw CommandFailure.badInput("It is not clear what to revoke.", "Give names, or --all.");
    }
    List<Long> ids = new ArrayList<>();
    for (String name : names) {
      Long id = TokenGrant.idIn(name);
      ids.addAll(id != null ? List.of(id) : idsOf(name, own.revokedTokens()));
    }
    // The time outranks any generation that another copy of this folder has begun.
    long next = Math.max(own.revokedTokens().generationAfterAll(), System.currentTimeMillis());
    return new Draft(own, new RosterChange.RevokeTokens(ids, all ? next : 0));
  }

  private List<Long> idsOf(String name, RevokedTokens revoked) throws IOException {
    List<TokenGrant> grants = Objects.requireNonNull(IssuedTokens.in(dir)).named(name);
    if (grants.isEmpty()) {
      throw CommandFailure.badInput(
          "No token in force is named " + name + ".",
          "`muster token list " + dir + "` shows them.");
    }
    // A folder that was restored has no note of the tokens that were made after its backup.
    long unnoted = RevokedTokens.idOfAll(name, revoked.generationFor(name));
    return Stream.concat(grants.stream().map(TokenGrant::id), Stream.of(unnoted)).toList();
  }
}
