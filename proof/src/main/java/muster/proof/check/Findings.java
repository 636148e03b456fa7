package muster.proof.check;

import java.util.Set;
import muster.proof.crypto.Hash;

/** What a passed audit shows. */
public sealed interface Findings {

  /**
   * Records picked at random were all there.
   *
   * @param caughtShare had this share of the records or more been missing, the audit would have
   *     failed with a chance of {@link Audit#CONFIDENCE}; 0 if it asked for every record
   */
  record Spot(long records, double caughtShare) implements Findings {}

  /**
   * Every record was there, but for those that an earlier audit covered.
   *
   * @param skipped how many the earlier audit covered
   * @param answersRecomputed those of the audited file; no record is skipped if it has any
   * @param lackedRoots the state roots of enclosed files that could not be recomputed, since they
   *     have records that neither the audited file nor the hub has
   */
  record Full(long records, long skipped, int answersRecomputed, Set<Hash> lackedRoots)
      implements Findings {}
}
