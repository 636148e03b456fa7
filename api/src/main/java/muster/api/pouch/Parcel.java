package muster.api.pouch;

import java.util.List;
import muster.api.secret.Envelope;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Domain;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Attachment;
import muster.proof.log.Head;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.protocol.invite.DeviceClaim;
import muster.protocol.share.Attached;
import muster.protocol.share.ShareName;
import org.jspecify.annotations.Nullable;

/**
 * One piece of a pouch, on its way from a unit. Only a hub can open it, and its unit's signature
 * stands in for the handshake of a link.
 *
 * @param claim null unless the unit was invited. That device then signs.
 */
public record Parcel(
    long unit, @Nullable DeviceClaim claim, Label label, Envelope content, Signature signature) {
  /** Of a file's bytes in one parcel, and about that of records. */
  public static final int CONTENT_BYTES = 512 << 10;

  public static final int MAX_BYTES = 4 << 20;
  private static final int VERSION = 1;

  /** All that a courier sees, and needs in order to check a hub's receipts. */
  public sealed interface Label {}

  /** It holds a run of records that ends at this head. */
  public record Records(Head head) implements Label {}

  /**
   * It holds an {@link Attached}, and that file's bytes from an offset on.
   *
   * @param attached the hash of the former, which a hub shows only once an order erases the file
   * @param nonce for which the receipts are to be signed
   */
  public record FilePart(ShareName file, Hash attached, long nonce, long offset) implements Label {
    public FilePart(Attached attached, long nonce, long offset) {
      this(attached.name(0, 0), hashOf(attached), nonce, offset);
    }

    public boolean isOf(Attached other) {
      return attached.equals(hashOf(other));
    }

    private static Hash hashOf(Attached attached) {
      return Hash.of(Encoder.bytesOf(attached::write));
    }
  }

  /** It holds a {@link MirrorOrder}. */
  public record ForMirror() implements Label {}

  /** Seals it to the hubs that are in service. */
  public static Parcel pack(
      Label label,
      Encoder plain,
      long unit,
      @Nullable DeviceClaim claim,
      SigningKey key,
      Roster roster) {
    List<VerifyingKey> hubs =
        roster.quorum().hubs().stream().map(hub -> roster.hubs().get(hub).key()).toList();
    byte[] outside = outside(unit, claim, label);
    Envelope content = Envelope.seal(plain.toByteArray(), outside, hubs);
    return new Parcel(unit, claim, label, content, key.sign(message(roster, outside, content)));
  }

  public static Parcel read(Decoder in) {
    MalformedException.require(in.remaining() <= MAX_BYTES, "it is over 4 MiB");
    in.version(VERSION, "a parcel");
    long unit = in.i64();
    DeviceClaim claim = in.optional(DeviceClaim::read);
    Label label =
        switch (in.u8()) {
          case 0 -> new Records(Head.read(in));
          case 1 ->
              new FilePart(
                  ShareName.read(in), Hash.read(in), in.i64(), in.count(Attachment.MAX_BYTES));
          case 2 -> new ForMirror();
          default -> throw new MalformedException("it has an unknown sort of content");
        };
    return new Parcel(unit, claim, label, Envelope.read(in), Signature.read(in));
  }

  public byte[] toBytes() {
    Encoder out = new Encoder().raw(outside(unit, claim, label));
    content.write(out);
    signature.write(out);
    return out.toByteArray();
  }

  /** The key that has signed it. It throws {@link MalformedException} unless that is its unit's. */
  public VerifyingKey sender(Roster roster) {
    UnitInfo info = roster.unit(unit);
    if (info == null) {
      throw new MalformedException("its unit is not on the hub's roster");
    }
    VerifyingKey key = claim == null ? info.key() : claim.device();
    MalformedException.require(
        (claim == null
                ? roster.invitedUntil(unit) == null
                : claim.unit() == unit && claim.holdsIn(roster))
            && key.verifies(message(roster, outside(unit, claim, label), content), signature),
        "it is not what its unit signed");
    return key;
  }

  /** Throws {@link MalformedException} unless it is sealed to that hub. */
  public byte[] open(SigningKey hub) {
    return content.open(hub, outside(unit, claim, label));
  }

  private static byte[] outside(long unit, @Nullable DeviceClaim claim, Label label) {
    Encoder out = new Encoder().u8(VERSION).i64(unit).optional(claim, DeviceClaim::write);
    switch (label) {
      case Records(Head head) -> head.write(out.u8(0));
      case FilePart(ShareName file, Hash attached, long nonce, long offset) -> {
        file.write(out.u8(1));
        out.hash(attached).i64(nonce).varint(offset);
      }
      case ForMirror() -> out.u8(2);
    }
    return out.toByteArray();
  }

  private static byte[] message(Roster roster, byte[] outside, Envelope content) {
    Encoder all = new Encoder().raw(outside);
    content.write(all);
    return Domain.POUCH.begin(roster.cluster()).hash(Hash.of(all)).toByteArray();
  }
}
