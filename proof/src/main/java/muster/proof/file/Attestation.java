package muster.proof.file;

import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Domain;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * A hub's signature over its claim about a proof, and over a query and its answer if there is one.
 *
 * @param proof the proof's hash
 * @param ageMillis how long before signing the frontier was current. In a provisional read, 0 means
 *     that this is unknown.
 * @param query the query's canonical bytes; empty if there is none
 * @param answer the hash of the answer's canonical bytes; zero if there is no query
 */
public record Attestation(
    int hub,
    Hash proof,
    Hash stateRoot,
    Label label,
    long ageMillis,
    long timeMillis,
    Bytes query,
    Hash answer,
    Signature signature) {
  public static final int MAX_QUERY_BYTES = 1 << 16;

  private static final Signature UNSIGNED = Signature.of(new byte[Signature.BYTES]);

  /** Attests a proof with no query. */
  public static Attestation sign(
      Hash cluster,
      SigningKey key,
      int hub,
      Proof proof,
      Label label,
      long ageMillis,
      long timeMillis) {
    return sign(cluster, key, hub, proof, label, ageMillis, timeMillis, Bytes.EMPTY, Hash.ZERO);
  }

  public static Attestation sign(
      Hash cluster,
      SigningKey key,
      int hub,
      Proof proof,
      Label label,
      long ageMillis,
      long timeMillis,
      Bytes query,
      Hash answer) {
    Hash root = proof.frontier().root();
    Attestation draft =
        new Attestation(
            hub, proof.hash(), root, label, ageMillis, timeMillis, query, answer, UNSIGNED);
    Signature signature = key.sign(draft.message(cluster));
    return new Attestation(
        hub, proof.hash(), root, label, ageMillis, timeMillis, query, answer, signature);
  }

  public static Attestation read(Decoder in) {
    return new Attestation(
        Roster.readHubId(in),
        Hash.read(in),
        Hash.read(in),
        Label.read(in),
        in.i64(),
        in.i64(),
        Bytes.read(in, MAX_QUERY_BYTES),
        Hash.read(in),
        Signature.read(in));
  }

  public void write(Encoder out) {
    signature.write(fields(out));
  }

  public boolean verifies(Hash cluster, VerifyingKey key) {
    return key.verifies(message(cluster), signature);
  }

  /** When the frontier was last current, by the hub's word and clock; null if it does not say. */
  public @Nullable Long completeAsOfMillis() {
    boolean says = label == Label.COMPLETE || (label == Label.PROVISIONAL && ageMillis > 0);
    return says && ageMillis <= timeMillis ? timeMillis - ageMillis : null;
  }

  public boolean hasQuery() {
    return query.length() > 0;
  }

  private byte[] message(Hash cluster) {
    return fields(Domain.ATTESTATION.begin(cluster)).toByteArray();
  }

  private Encoder fields(Encoder out) {
    label.write(out.varint(hub).hash(proof).hash(stateRoot));
    query.write(out.i64(ageMillis).i64(timeMillis));
    return out.hash(answer);
  }
}
