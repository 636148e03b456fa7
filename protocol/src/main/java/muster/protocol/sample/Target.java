package muster.protocol.sample;

import muster.proof.log.Entry;
import muster.protocol.stripe.Stripe;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/**
 * A record whose stripe is to be sampled or rebuilt.
 *
 * @param limit where that stripe should end at the latest, if it has yet to be coded
 * @param missing whether this hub lacks the record, or cannot read it
 * @param certain whether the record ought to exist; a few liars can list what never did, and the
 *     authority can give records up
 * @param branch a prefix of the log that has the record; null if it lies past all that is held
 */
record Target(
    long unit,
    long position,
    long limit,
    boolean missing,
    boolean certain,
    @Nullable Entry branch) {
  /** Whether the stripe is worth examining for this record. */
  boolean mayBeIn(Stripe stripe, Holdings held) {
    return stripe.unit() == unit
        && stripe.covers(position)
        && BranchRelation.of(stripe.entry(), branch, held) != BranchRelation.FORKED;
  }

  /**
   * Whether a verdict on a stripe that ends that prefix stands for this record. Only one that the
   * hub has itself gets the benefit of the doubt.
   */
  boolean isAnsweredBy(@Nullable Entry prefix, Holdings held) {
    BranchRelation kinship = BranchRelation.of(prefix, branch, held);
    return missing ? kinship == BranchRelation.ONE_BRANCH : kinship != BranchRelation.FORKED;
  }

  boolean isAnsweredBy(StripeFinding finding, Holdings held) {
    return finding.unit() == unit
        && finding.from() <= position
        && position < finding.to()
        && isAnsweredBy(finding.branch(), held);
  }
}
