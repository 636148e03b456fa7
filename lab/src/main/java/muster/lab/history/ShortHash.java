package muster.lab.history;

import muster.proof.crypto.Hash;

/** The first 64 bits of a hash: enough to catch a mistake, at a quarter of the size. */
public final class ShortHash {
  /** Stands where the checker can tell without a hash, because the log has only one branch. */
  public static final long NONE = 0;

  private ShortHash() {}

  public static long of(Hash hash) {
    return hash.w0() == NONE ? 1 : hash.w0();
  }
}
