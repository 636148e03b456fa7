package muster.proof.check;

import java.util.List;
import muster.proof.file.ProofContents;
import muster.proof.log.StateTrees;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * What a proof's witnesses show of claim 2, whatever the hub's label.
 *
 * @param asOfMillis the frontier holds every record saved before this time, if the witnesses'
 *     clocks are right; null if a log is unaccounted for or the roster is forked
 * @param latestMillis the latest time by the clock of any witness that counts
 * @param afterChallenge whether it holds every record saved before the checker made its challenge;
 *     this trusts no clock
 * @param unaccounted the logs that fewer than {@code needed} witnesses vouch for
 * @param witnesses the hubs whose inventories count
 * @param forced whether the authority ever forced a change of hubs, so that records saved before it
 *     may be missing
 * @param lackedCutOffs the revoked units whose cut-off the frontier is not shown to include, so
 *     that a thief's records may count
 */
public record Currency(
    @Nullable Long asOfMillis,
    long latestMillis,
    boolean afterChallenge,
    List<Long> unaccounted,
    List<Integer> witnesses,
    int needed,
    boolean rosterForked,
    boolean forced,
    List<Long> lackedCutOffs) {

  /**
   * The roll call of a frontier whose claim 1 is known, under a roster that is not forked.
   *
   * @throws muster.proof.codec.MalformedException if a witness or the anchor is forged
   */
  public static Currency of(ProofContents proof, Roster roster, StateTrees trees) {
    return WitnessTally.of(proof, roster, false, trees);
  }

  public boolean isShown() {
    return asOfMillis != null;
  }

  Currency withoutChallenge() {
    return new Currency(
        asOfMillis,
        latestMillis,
        false,
        unaccounted,
        witnesses,
        needed,
        rosterForked,
        forced,
        lackedCutOffs);
  }
}
