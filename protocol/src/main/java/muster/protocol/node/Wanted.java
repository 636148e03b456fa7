package muster.protocol.node;

import muster.proof.crypto.Hash;
import muster.proof.file.Answers;
import muster.proof.log.Frontier;
import muster.proof.roster.Roster;
import muster.protocol.wire.ConfirmMessage;
import org.jspecify.annotations.Nullable;

/**
 * Answers that this hub has given, and for which a reader wants other hubs' signatures.
 *
 * @param roster the roster at the frontier
 * @param needed how many hubs must confirm
 * @param waitMillis how long to wait, and to wait on after a hub was last taken to be at work
 * @param longestMillis how long to wait in all
 * @param shortening null unless they are for a short proof
 * @param digest what they are to sign
 */
public record Wanted(
    Roster roster,
    Frontier frontier,
    Answers answers,
    int needed,
    long waitMillis,
    long longestMillis,
    ConfirmMessage.@Nullable Shortening shortening,
    Hash digest) {
  /** For a full proof. */
  public Wanted(Roster roster, Frontier frontier, Answers answers, int needed, long waitMillis) {
    this(
        roster,
        frontier,
        answers,
        needed,
        waitMillis,
        waitMillis,
        null,
        answers.digest(frontier.root()));
  }
}
