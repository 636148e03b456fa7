package muster.proof.file;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Domain;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;

/** One more hub's signature that it gives the same answers at the same frontier. */
public record Confirmation(int hub, Signature signature) {
  /** Signs the {@link Answers#digest} of answers that this hub has worked out for itself. */
  public static Confirmation sign(Hash cluster, SigningKey key, int hub, Hash digest) {
    return new Confirmation(hub, key.sign(message(cluster, hub, digest)));
  }

  /** How many it takes beside that hub's own word, for one signer to be honest and in service. */
  public static int needed(Roster roster, HubInfo attester) {
    HubInfo enrolled = roster.hubWithKey(attester.key());
    boolean inService = enrolled != null && roster.quorum().contains(enrolled.id());
    return roster.quorum().liars() + (inService ? 0 : 1);
  }

  public static Confirmation read(Decoder in) {
    return new Confirmation(Roster.readHubId(in), Signature.read(in));
  }

  public void write(Encoder out) {
    signature.write(out.varint(hub));
  }

  /** Whether its hub is in service in the roster's last epoch, and signed that digest. */
  public boolean holds(Roster roster, Hash digest) {
    return roster.quorum().contains(hub)
        && roster.hubs().get(hub).key().verifies(message(roster.cluster(), hub, digest), signature);
  }

  private static byte[] message(Hash cluster, int hub, Hash digest) {
    return Domain.CONFIRMATION.begin(cluster).varint(hub).hash(digest).toByteArray();
  }
}
