package muster.protocol.view;

import java.util.BitSet;
import java.util.List;
import muster.proof.claim.Inventory;
import muster.proof.crypto.Hash;
import muster.protocol.Moment;

/**
 * One of this hub's inventories, with when it was made and what its nonce was made from.
 *
 * @param shortened the ordinals of the logs of which the hub held more than it listed
 */
public record OwnInventory(
    Inventory inventory, Moment madeAt, List<Hash> nonceParts, BitSet shortened) {}
