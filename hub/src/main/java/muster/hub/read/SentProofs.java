package muster.hub.read;

import muster.proof.cache.BoundedCache;
import muster.proof.crypto.Hash;
import muster.proof.file.Proof;
import muster.proof.file.ProofLayout;
import muster.proof.file.ProofPatch;
import org.jspecify.annotations.Nullable;

/**
 * The proofs that readers have been sent, and may want the changes from. They share most of their
 * bytes, so many fit. Thread-safe.
 */
final class SentProofs {
  private record Sent(ProofLayout layout, long addedBytes) {}

  private final BoundedCache<Hash, Sent> sent = new BoundedCache<>(24 << 20, Sent::addedBytes);
  private @Nullable ProofLayout last;

  synchronized void add(Proof proof) {
    ProofLayout layout = proof.layout();
    if (layout != null && sent.get(proof.hash()) == null) {
      sent.put(proof.hash(), new Sent(layout, layout.bytesBeside(last)));
      last = layout;
    }
  }

  /** Null unless both are still here. */
  byte @Nullable [] patch(Hash base, Hash wanted) {
    Sent from = sent.get(base);
    Sent to = sent.get(wanted);
    return from == null || to == null ? null : ProofPatch.between(from.layout, to.layout);
  }
}
