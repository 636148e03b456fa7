package muster.proof.file;

import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;

/**
 * An attestation with the answer that it signs.
 *
 * @param answer the answer's canonical bytes; empty if there is no query
 */
public record Attested(Attestation attestation, Bytes answer) {
  public static Attested read(Decoder in) {
    return new Attested(Attestation.read(in), Bytes.read(in, ProofFile.MAX_BYTES));
  }

  public void write(Encoder out) {
    attestation.write(out);
    answer.write(out);
  }
}
