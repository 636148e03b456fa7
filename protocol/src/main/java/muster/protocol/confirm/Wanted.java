package muster.protocol.confirm;

import muster.proof.file.Answers;
import muster.proof.log.Frontier;
import muster.proof.roster.Roster;

/**
 * Answers that this hub has given, and for which a reader wants other hubs' signatures.
 *
 * @param roster the roster at the frontier
 * @param needed how many hubs must confirm
 */
public record Wanted(
    Roster roster, Frontier frontier, Answers answers, int needed, long waitMillis) {}
