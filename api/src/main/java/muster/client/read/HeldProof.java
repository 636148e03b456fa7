package muster.client.read;

import java.io.IOException;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.Proof;
import muster.proof.file.ProofPatch;

/** The last proof that a client got, so that a hub need send only the changes from it. */
@SuppressWarnings("ArrayRecordComponent") // Never changed or compared.
record HeldProof(Hash hash, byte[] bytes) {
  /** Takes over the array. */
  static HeldProof of(byte[] bytes) {
    return new HeldProof(Hash.of(bytes), bytes);
  }

  /** The proof that the patch leads to, which must have that hash. */
  HeldProof patched(byte[] patch, String wantedHash) throws IOException {
    try {
      HeldProof next = of(ProofPatch.apply(patch, bytes));
      MalformedException.require(
          next.bytes.length <= Proof.MAX_BYTES && next.hash.hex().equals(wantedHash),
          "its patch gives another proof");
      return next;
    } catch (MalformedException e) {
      throw HubReplies.willNotDo("proof", e);
    }
  }
}
