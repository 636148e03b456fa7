package muster.proof.claim;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Domain;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Entry;
import muster.proof.roster.Erasures;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * A hub's signed word that its disk has no key and no share that some orders erase.
 *
 * @param orders how many of that roster's orders, from the first
 */
public record ErasureNotice(int hub, Entry roster, int orders, Signature signature) {
  public static ErasureNotice sign(int hub, SigningKey key, Roster roster, int orders, long nonce) {
    return new ErasureNotice(
        hub,
        roster.entry(),
        orders,
        key.sign(message(roster.cluster(), roster.entry(), orders, nonce)));
  }

  public static ErasureNotice read(Decoder in) {
    return new ErasureNotice(
        Roster.readHubId(in), Entry.read(in), in.count(Integer.MAX_VALUE), Signature.read(in));
  }

  public void write(Encoder out) {
    roster.write(out.varint(hub));
    signature.write(out.varint(orders));
  }

  /**
   * What it says is wiped. Null unless it is about this branch, and its hub signed it with this
   * nonce.
   */
  public @Nullable Erasures wiped(Roster branch, long nonce) {
    HubInfo signer = branch.hub(hub);
    return signer != null
            && branch.hasPrefix(roster)
            && signer.key().verifies(message(branch.cluster(), roster, orders, nonce), signature)
        ? Erasures.ordered(branch.at(roster.size()).orders().stream().limit(orders).toList())
        : null;
  }

  private static byte[] message(Hash cluster, Entry roster, int orders, long nonce) {
    Encoder out = Domain.ERASURE.begin(cluster);
    roster.write(out);
    return out.varint(orders).i64(nonce).toByteArray();
  }
}
