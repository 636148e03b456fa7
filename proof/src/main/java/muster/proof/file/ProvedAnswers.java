package muster.proof.file;

import java.util.Arrays;
import java.util.List;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;

/** Answers under a proof of either kind. Unchecked. */
public sealed interface ProvedAnswers permits ProofFile, ShortProof {
  /** Reads whichever kind comes next. */
  static ProvedAnswers read(Decoder in) {
    int start = in.position();
    return ShortProof.startsWith(
            Arrays.copyOfRange(in.source(), start, start + ShortProof.MAGIC_BYTES))
        ? ShortProof.read(in)
        : ProofFile.read(in);
  }

  Hash stateRoot();

  List<Bytes> queries();

  /** One for each query. */
  List<Bytes> answers();

  void write(Encoder out);
}
