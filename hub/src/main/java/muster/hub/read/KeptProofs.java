package muster.hub.read;

import muster.proof.cache.BoundedCache;
import org.jspecify.annotations.Nullable;

/**
 * Recent proofs, in about so many bytes. Each is charged only for what it does not share with the
 * one before, so the faster they come, the more of them fit. Thread-safe.
 */
final class KeptProofs<K> {
  private record Kept(SharedProof proof, long addedBytes) {}

  private final BoundedCache<K, Kept> kept;
  private @Nullable SharedProof last;

  KeptProofs(long maxBytes) {
    kept = new BoundedCache<>(maxBytes, Kept::addedBytes);
  }

  @Nullable SharedProof get(K key) {
    Kept known = kept.get(key);
    return known == null ? null : known.proof;
  }

  synchronized void put(K key, SharedProof proof) {
    Kept known = kept.get(key);
    kept.put(key, new Kept(proof, known != null ? known.addedBytes : proof.bytesBeside(last)));
    if (known == null) {
      last = proof;
    }
  }
}
