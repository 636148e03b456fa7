package muster.api.pouch;

import java.util.List;
import muster.api.ClusterToken;
import muster.api.mirror.MirrorRequest;
import muster.api.secret.Envelope;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Domain;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;

/**
 * A request for an edition that goes by pouch.
 *
 * @param token a cluster token without its secret, which no hub may learn
 * @param byToken shows the hub that the token's holder asks
 * @param byUnit shows the unit, when the order comes back, that the challenge is its own
 */
public record MirrorOrder(
    MirrorRequest request, String token, Signature byToken, Signature byUnit) {
  private static final byte[] NO_LABEL = {};

  /** An order with the patch that answers it. */
  public record Filled(MirrorOrder order, Bytes patch) {
    public ParcelReply.NewEdition sealedTo(VerifyingKey unit) {
      Encoder out = new Encoder();
      order.write(out);
      patch.write(out);
      return new ParcelReply.NewEdition(Envelope.seal(out.toByteArray(), NO_LABEL, List.of(unit)));
    }

    /** Throws {@link MalformedException} unless it answers an order that this unit has signed. */
    public static Filled open(ParcelReply.NewEdition reply, SigningKey unit, Hash cluster) {
      Filled filled =
          Decoder.whole(
              reply.content().open(unit, NO_LABEL),
              in -> new Filled(read(in), Bytes.read(in, in.remaining())));
      MalformedException.require(
          unit.verifyingKey().verifies(message(filled.order.request, cluster), filled.order.byUnit),
          "this unit did not ask for it");
      return filled;
    }
  }

  public static MirrorOrder sign(
      MirrorRequest request, ClusterToken token, SigningKey secret, SigningKey unit, Hash cluster) {
    byte[] message = message(request, cluster);
    return new MirrorOrder(request, token.text(), secret.sign(message), unit.sign(message));
  }

  public static MirrorOrder read(Decoder in) {
    return new MirrorOrder(
        MirrorRequest.read(in),
        in.text(ClusterToken.MAX_LENGTH),
        Signature.read(in),
        Signature.read(in));
  }

  public void write(Encoder out) {
    request.write(out);
    byToken.write(out.text(token));
    byUnit.write(out);
  }

  /** The token's key. It throws {@link MalformedException} unless that has signed for this unit. */
  public VerifyingKey holderFor(long unit, Hash cluster) {
    ClusterToken shown = ClusterToken.parse(token);
    if (shown == null
        || request.unit() != unit
        || !shown.grant().key().verifies(message(request, cluster), byToken)) {
      throw new MalformedException("its token has not signed for this unit's mirror");
    }
    return shown.grant().key();
  }

  private static byte[] message(MirrorRequest request, Hash cluster) {
    return Domain.POUCH_MIRROR.begin(cluster).raw(request.toBytes()).toByteArray();
  }
}
