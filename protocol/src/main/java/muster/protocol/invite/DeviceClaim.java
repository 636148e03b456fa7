package muster.protocol.invite;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Domain;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;

/**
 * A device's claim to an invited unit. Every copy of the invitation has the unit's key and can make
 * one, so it is the device's own key that tells them apart.
 *
 * @param signature by the unit's key
 */
public record DeviceClaim(long unit, VerifyingKey device, Signature signature) {
  public static DeviceClaim sign(Hash cluster, long unit, SigningKey unitKey, VerifyingKey device) {
    return new DeviceClaim(unit, device, unitKey.sign(message(cluster, unit, device)));
  }

  /** What a device signs to show that it is the one that speaks to that hub. */
  public static byte[] greeting(Hash cluster, VerifyingKey hub) {
    return Domain.DEVICE.begin(cluster).raw(hub.toArray()).toByteArray();
  }

  /** Whether it is signed by a unit that this roster has invited. */
  public boolean holdsIn(Roster roster) {
    UnitInfo invited = roster.invitedUntil(unit) == null ? null : roster.unit(unit);
    return invited != null
        && invited.key().verifies(message(roster.cluster(), unit, device), signature);
  }

  public void write(Encoder out) {
    device.write(out.i64(unit));
    signature.write(out);
  }

  public static DeviceClaim read(Decoder in) {
    return new DeviceClaim(in.i64(), VerifyingKey.read(in), Signature.read(in));
  }

  private static byte[] message(Hash cluster, long unit, VerifyingKey device) {
    return Domain.CLAIM.begin(cluster).i64(unit).raw(device.toArray()).toByteArray();
  }
}
