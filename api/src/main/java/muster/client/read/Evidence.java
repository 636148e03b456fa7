package muster.client.read;

import java.util.List;
import java.util.Objects;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.MalformedException;
import muster.proof.file.Attestation;
import muster.proof.file.Attested;
import muster.proof.file.Proof;
import muster.proof.file.ProofFile;
import muster.proof.merge.Answer;
import org.jspecify.annotations.Nullable;

/**
 * The signed form of an answer. With the proof that it cites, it makes a proof file.
 *
 * @param proofHash names the proof, for {@link HubClient#proof}
 * @param proofBytes the size of that proof
 * @param attestation the hub's signature over its claim, the query and the answer
 * @param query the canonical query; null for a proof alone
 * @param answer the canonical answer, of which {@link Reading#results()} is a rendering
 * @param proof the proof itself, if it was asked for
 * @param unitProof on the first page of one unit's records, that unit's entries under the state
 *     root
 */
@SuppressWarnings("ArrayRecordComponent") // Jackson writes arrays as base64; never compared.
public record Evidence(
    String proofHash,
    int proofBytes,
    byte[] attestation,
    byte @Nullable [] query,
    byte @Nullable [] answer,
    byte @Nullable [] proof,
    byte @Nullable [] unitProof) {

  /**
   * Joins readings that cite one proof, which at least one of them must include.
   *
   * @throws MalformedException if none does, or an attestation does not parse
   */
  public static ProofFile toFile(List<Evidence> readings) {
    byte[] proof =
        readings.stream()
            .map(Evidence::proof)
            .filter(Objects::nonNull)
            .findFirst()
            .orElseThrow(() -> new MalformedException("no reading includes the proof"));
    return new ProofFile(
        Proof.fromBytes(proof), readings.stream().map(Evidence::attested).toList());
  }

  public Evidence withProof(byte @Nullable [] other) {
    return new Evidence(proofHash, proofBytes, attestation, query, answer, other, unitProof);
  }

  /** The signed answer to a query. */
  public Answer decoded() {
    return Answer.decode(attested().answer().toArray());
  }

  /** The attestation with its answer, as a proof file holds them. */
  public Attested attested() {
    return new Attested(
        Decoder.whole(attestation, Attestation::read),
        answer == null ? Bytes.EMPTY : Bytes.of(answer));
  }
}
