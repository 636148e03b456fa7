package muster.proof.roster;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Domain;
import muster.proof.crypto.Hash;

/** Names one key of one kind in an order, without spelling it out for all who see the roster. */
public record ErasedKey(long high, long low) {
  public static ErasedKey of(String kind, String key) {
    Hash hash = Hash.of(Domain.ERASED_KEY.begin().text(Membership.withoutSlips(kind)).text(key));
    return new ErasedKey(hash.w0(), hash.w1());
  }

  public static ErasedKey read(Decoder in) {
    return new ErasedKey(in.i64(), in.i64());
  }

  public void write(Encoder out) {
    out.i64(high).i64(low);
  }
}
