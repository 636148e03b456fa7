package muster.proof.log;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Domain;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;

/**
 * A unit's signature over its log so far, which signs every record below it.
 *
 * @param keyChain empty unless it is the roster's head
 */
public record Head(
    long unit, long size, Hash root, long timeMillis, Signature signature, KeyChain keyChain) {
  public Head(long unit, long size, Hash root, long timeMillis, Signature signature) {
    this(unit, size, root, timeMillis, signature, KeyChain.NONE);
  }

  public static Head sign(Hash cluster, SigningKey key, Entry entry, long timeMillis) {
    return sign(cluster, key, entry, timeMillis, KeyChain.NONE);
  }

  public static Head sign(
      Hash cluster, SigningKey key, Entry entry, long timeMillis, KeyChain keyChain) {
    Signature signature = key.sign(message(cluster, entry, timeMillis, keyChain));
    return new Head(entry.unit(), entry.size(), entry.root(), timeMillis, signature, keyChain);
  }

  public static Head read(Decoder in) {
    long unit = in.i64();
    long size = in.varint();
    Hash root = Hash.read(in);
    KeyChain keyChain = KeyChain.read(in, unit);
    return new Head(unit, size, root, in.i64(), Signature.read(in), keyChain);
  }

  public void write(Encoder out) {
    signature.write(keyChain.write(out.i64(unit).varint(size).hash(root)).i64(timeMillis));
  }

  /** For a head of the roster, ask the roster, which also checks the chain of keys. */
  public boolean verifies(Hash cluster, VerifyingKey key) {
    return key.verifies(message(cluster, entry(), timeMillis, keyChain), signature);
  }

  public Entry entry() {
    return new Entry(unit, size, root);
  }

  private static byte[] message(Hash cluster, Entry entry, long timeMillis, KeyChain keyChain) {
    Encoder out = Domain.HEAD.begin(cluster);
    entry.write(out);
    return keyChain.write(out).i64(timeMillis).toByteArray();
  }
}
