package muster.proof.check;

import java.util.concurrent.atomic.AtomicReferenceArray;
import muster.proof.crypto.Hash;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Head;
import muster.proof.log.UnitId;
import org.jspecify.annotations.Nullable;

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

  boolean hasPassed(Head head, @Nullable VerifyingKey key) {
    Signed known = passed.get(slotOf(head));
    return known != null && known.head.equals(head) && known.key.equals(key);
  }

  boolean verifies(Head head, VerifyingKey key) {
    if (hasPassed(head, key)) {
      return true;
    }
    boolean signed = head.verifies(cluster, key);
    if (signed) {
      passed.set(slotOf(head), new Signed(head, key));
    }
    return signed;
  }

  private static int slotOf(Head head) {
    return Math.floorMod(UnitId.ordinal(head.unit()), LOGS) * HEADS_OF_A_LOG
        + Math.floorMod(head.size(), HEADS_OF_A_LOG);
  }
}
