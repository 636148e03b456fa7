package muster.protocol.attach;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Domain;
import muster.proof.crypto.Signature;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;

/** One hub's word on the hand-over of shares. It is signed, so that others can pass it on. */
record HandOverNotice(Claim claim, Signature signature) {
  /**
   * What a hub says.
   *
   * @param lineage that of its roster's last epoch
   * @param allSaved whether it has seen its files saved by that epoch's hubs
   * @param unheard what that leaves open
   * @param emptied whether it may have lost files, of which it then says nothing
   * @param notedEpoch the last hand-over that its disk has as done
   */
  record Claim(
      int hub, long lineage, boolean allSaved, Unheard unheard, boolean emptied, int notedEpoch) {
    Claim withAllHeard() {
      return new Claim(hub, lineage, allSaved, Unheard.NOBODY, emptied, notedEpoch);
    }

    HandOverNotice sign(SigningKey key, Roster roster) {
      return new HandOverNotice(this, key.sign(message(roster)));
    }

    private byte[] message(Roster roster) {
      return write(Domain.HAND_OVER.begin(roster.cluster())).toByteArray();
    }

    private Encoder write(Encoder out) {
      return unheard
          .write(out.varint(hub).i64(lineage).bool(allSaved))
          .bool(emptied)
          .varint(notedEpoch);
    }
  }

  static HandOverNotice read(Decoder in) {
    return new HandOverNotice(
        new Claim(
            in.count(Integer.MAX_VALUE),
            in.i64(),
            in.bool(),
            Unheard.read(in),
            in.bool(),
            in.count(Integer.MAX_VALUE)),
        Signature.read(in));
  }

  void write(Encoder out) {
    signature.write(claim.write(out));
  }

  boolean verifies(Roster roster) {
    HubInfo signer = roster.hub(claim.hub);
    return signer != null && signer.key().verifies(claim.message(roster), signature);
  }
}
