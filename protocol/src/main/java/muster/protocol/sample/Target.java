package muster.protocol.sample;

import muster.proof.log.Entry;
import muster.protocol.replica.Branch;
import muster.protocol.stripe.Stripe;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/**
 * A record whose stripe is to be sampled or rebuilt.
 *
 * @param limit where that stripe should end at the latest, if it has yet to be coded
 * @param missing whether this hub lacks the record, or cannot read it
 * @param certain whether the record must have existed; a few liars can list what never did
 * @param branch the id of the branch whose record is damaged; null for any other
 */
record Target(
    long unit,
    long position,
    long limit,
    boolean missing,
    boolean certain,
    @Nullable Integer branch) {
  /** The record at that position of whichever branch is coded. */
  Target(long unit, long position, long limit, boolean missing, boolean certain) {
    this(unit, position, limit, missing, certain, null);
  }

  /** Whether the stripe has this very record, as far as the hub's own trees can tell. */
  boolean isIn(Stripe stripe, Holdings held) {
    if (stripe.unit() != unit || !stripe.covers(position)) {
      return false;
    }
    Branch own =
        held.branches(unit).stream()
            .filter(each -> branch != null && each.id() == branch)
            .findAny()
            .orElse(null);
    if (own == null) {
      return true;
    }
    Branch coded = held.branchWith(new Entry(unit, stripe.to(), stripe.root()));
    return coded == null
        ? stripe.to() > own.size()
        : own.sharedSize(coded, position + 1) > position;
  }
}
