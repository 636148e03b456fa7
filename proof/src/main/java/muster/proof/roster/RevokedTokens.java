package muster.proof.roster;

import java.util.HashSet;
import java.util.Set;
import muster.proof.roster.RosterChange.RevokeTokens;

/**
 * The cluster tokens that one branch of the roster has withdrawn.
 *
 * @param generation that of new tokens; all those of an earlier one are revoked
 */
public record RevokedTokens(Set<Long> ids, long generation) {
  static final RevokedTokens NONE = new RevokedTokens(Set.of(), 0);

  public boolean includes(long id, long tokenGeneration) {
    return tokenGeneration < generation || ids.contains(id);
  }

  /** The change that gives another branch all of these. */
  public RevokeTokens beyond(RevokedTokens other) {
    return new RevokeTokens(
        ids.stream().filter(id -> !other.ids.contains(id)).sorted().toList(),
        generation > other.generation ? generation : 0);
  }

  RevokedTokens with(RevokeTokens change) {
    Set<Long> all = new HashSet<>(ids);
    all.addAll(change.ids());
    return new RevokedTokens(Set.copyOf(all), Math.max(generation, change.generation()));
  }
}
