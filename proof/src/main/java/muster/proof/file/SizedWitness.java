package muster.proof.file;

import java.util.List;
import muster.proof.claim.Inventory;
import muster.proof.claim.Standing;
import muster.proof.crypto.Hash;
import muster.proof.log.Frontier;
import muster.proof.log.Sizes;

/**
 * A {@link Witness} as a writer takes it. A proof carries no root of a witness's prefixes, so most
 * logs need only a size.
 *
 * @param sizes by ordinal, its prefixes of the proof's entries, for logs that are not spelled out
 * @param spelled all of its entries for the other logs, which must include those that have forked
 */
public record SizedWitness(
    Inventory inventory,
    Standing standing,
    Sizes sizes,
    Frontier spelled,
    long echoedCounter,
    List<Hash> echoPath) {}
