package muster.proof.roster;

import java.util.HashSet;
import java.util.Set;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.roster.RosterChange.RevokeTokens;

/**
 * The cluster tokens that one branch of the roster has withdrawn.
 *
 * @param generation all tokens of an earlier one are revoked
 */
public record RevokedTokens(Set<Long> ids, long generation) {
  static final RevokedTokens NONE = new RevokedTokens(Set.of(), 0);

  public boolean includes(long id, String name, long tokenGeneration) {
    return tokenGeneration < generation
        || ids.contains(id)
        || ids.contains(idOfAll(name, tokenGeneration));
  }

  /** The id that stands for every token with that name and generation, whoever made it. */
  public static long idOfAll(String name, long tokenGeneration) {
    return Hash.of(new Encoder().text(name).i64(tokenGeneration)).w0();
  }

  /** That of a new token, which is higher by one for each time that its name has been revoked. */
  public long generationFor(String name) {
    long next = generation;
    while (ids.contains(idOfAll(name, next))) {
      next++;
    }
    return next;
  }

  /** One that is above that of every token so far. */
  public long generationAfterAll() {
    return generation + ids.size() + 1;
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
