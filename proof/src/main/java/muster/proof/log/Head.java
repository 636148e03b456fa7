package muster.proof.log;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Domain;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;

/** A unit's signature over its log so far, which signs every record below it. */
public record Head(long unit, long size, Hash root, long timeMillis, Signature signature) {
  public static Head sign(Hash cluster, SigningKey key, Entry entry, long timeMillis) {
    Signature signature = key.sign(message(cluster, entry, timeMillis));
    return new Head(entry.unit(), entry.size(), entry.root(), timeMillis, signature);
  }

  public static Head read(Decoder in) {
    return new Head(in.i64(), in.varint(), Hash.read(in), in.i64(), Signature.read(in));
  }

  public void write(Encoder out) {
    signature.write(out.i64(unit).varint(size).hash(root).i64(timeMillis));
  }

  public boolean verifies(Hash cluster, VerifyingKey key) {
    return key.verifies(message(cluster, entry(), timeMillis), signature);
  }

  public Entry entry() {
    return new Entry(unit, size, root);
  }

  private static byte[] message(Hash cluster, Entry entry, long timeMillis) {
    Encoder out = Domain.HEAD.begin(cluster);
    entry.write(out);
    return out.i64(timeMillis).toByteArray();
  }
}
