package muster.proof.file;

import java.util.List;
import muster.proof.claim.Inventory;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.roster.Roster;

/**
 * Ties a proof to checkers' challenges.
 *
 * @param nonceParts what the nonce of the chain's first inventory was made from
 * @param chain the proving hub's own inventories, each naming the one before it
 */
public record Anchor(List<Hash> nonceParts, List<Inventory> chain) {
  public static final int MAX_NONCE_PARTS = 4096;
  public static final int MAX_CHAIN = 4096;

  public Anchor {
    nonceParts = List.copyOf(nonceParts);
    chain = List.copyOf(chain);
    MalformedException.require(
        !chain.isEmpty() && chain.size() <= MAX_CHAIN && nonceParts.size() <= MAX_NONCE_PARTS,
        "an anchor is empty or too long");
  }

  public static Anchor read(Decoder in) {
    return new Anchor(in.list(MAX_NONCE_PARTS, Hash::read), in.list(MAX_CHAIN, Inventory::read));
  }

  public void write(Encoder out) {
    out.list(nonceParts, Hash::write).list(chain, Inventory::write);
  }

  /** Whether the witness is one of the chain, follows one, or echoes one, and so is no older. */
  public boolean precedes(Witness witness) {
    Inventory later = witness.inventory();
    return placeEchoedBy(witness) >= 0
        || chain.stream()
            .map(Inventory::hash)
            .anyMatch(link -> later.hash().equals(link) || later.previous().equals(link));
  }

  /** The place in the chain to which the witness has an echo path, or -1. */
  int placeEchoedBy(Witness witness) {
    for (int place = 0; place < chain.size(); place++) {
      Inventory link = chain.get(place);
      if (link.counter() == witness.echoedCounter()
          && witness.inventory().echoes(link.hub(), link.hash(), witness.echoPath())) {
        return place;
      }
    }
    return -1;
  }

  /** That of the chain's first inventory. */
  public Hash nonce() {
    return chain.getFirst().nonce();
  }

  /** Throws {@link MalformedException} unless one hub of that roster made it from its parts. */
  public void requireChained(Roster roster) {
    Inventory first = chain.getFirst();
    MalformedException.require(
        nonce().equals(Inventory.nonceOf(nonceParts)),
        "the anchor's nonce is not made of its parts");
    Hash previous = first.previous();
    for (Inventory link : chain) {
      MalformedException.require(
          link.hub() == first.hub() && link.previous().equals(previous),
          "the anchor's inventories do not form a chain");
      link.requireSigned(roster);
      previous = link.hash();
    }
  }
}
