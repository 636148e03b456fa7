package muster.hub.read;

import muster.proof.crypto.Hash;
import muster.protocol.Moment;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/**
 * What a reader wants of a proof before calling it complete.
 *
 * @param since the proof must be current as of this moment
 * @param size its frontier must hold this many records of {@code unit}
 * @param challenge its witnesses must follow this nonce
 * @param leanAt unless null, the proof is to be confirmed, and was asked for at this moment. The
 *     hub must then hold those records of the unit, but the frontier need not.
 */
public record Need(
    Moment since, long unit, long size, @Nullable Hash challenge, @Nullable Moment leanAt) {
  public Need(Moment since, long unit, long size, @Nullable Hash challenge) {
    this(since, unit, size, challenge, null);
  }

  /** The same need, of a proof that other hubs can confirm at once. */
  public Need lean(Moment asked) {
    return new Need(since, unit, size, challenge, asked);
  }

  boolean heldIn(Holdings holdings) {
    int ordinal = holdings.ordinalOf(unit);
    return ordinal >= 0 && holdings.sizeAt(ordinal) >= size;
  }

  /** Leaves the challenge aside, since a proof is built for just one. */
  boolean metBy(SharedProof proof) {
    Moment asOf = proof.claim().asOf();
    return asOf != null
        && asOf.monotonicNanos() - since.monotonicNanos() >= 0
        && proof.frontier().sizeOf(unit) >= size;
  }
}
