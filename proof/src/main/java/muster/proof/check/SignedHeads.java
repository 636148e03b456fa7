package muster.proof.check;

import java.util.concurrent.atomic.AtomicReferenceArray;
import muster.proof.crypto.Hash;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Head;
import muster.proof.log.UnitId;

/**
 * Verifies heads, and remembers the last few of each log that passed. A busy log cannot push out a
 * quiet one's. Thread-safe.
 */
final class SignedHeads {
  private static final int LOGS = 1 << 15;

  /** Proofs of several hubs show a log at several sizes in turn. */
  private static final int HEADS_OF_A_LOG = 4;

  private record Signed(Head head, VerifyingKey key) {}

  private final Hash cluster;
  private final AtomicReferenceArray<Signed> passed =
      new AtomicReferenceArray<>(LOGS * HEADS_OF_A_LOG);

  SignedHeads(Hash cluster) {
    this.cluster = cluster;
  }

  boolean verifies(Head head, VerifyingKey key) {
    int slot =
        Math.floorMod(UnitId.ordinal(head.unit()), LOGS) * HEADS_OF_A_LOG
            + Math.floorMod(head.size(), HEADS_OF_A_LOG);
    Signed known = passed.get(slot);
    if (known != null && known.head.equals(head) && known.key.equals(key)) {
      return true;
    }
    boolean signed = head.verifies(cluster, key);
    if (signed) {
      passed.set(slot, new Signed(head, key));
    }
    return signed;
  }
}
