package muster.proof.tree;

import java.util.List;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Sha256;

/** The RFC 6962 hash functions. */
public final class Merkle {
  /** The root of a tree with no leaves. */
  public static final Hash EMPTY = Hash.of(new byte[0]);

  private Merkle() {}

  public static Hash leaf(byte[] data) {
    return Sha256.begin().u8(0).add(data, 0, data.length).finish();
  }

  /** The leaf of all that has been written. */
  public static Hash leaf(Encoder data) {
    return Sha256.begin().u8(0).add(data.buffer(), 0, data.size()).finish();
  }

  public static Hash node(Hash left, Hash right) {
    return Sha256.begin().u8(1).add(left).add(right).finish();
  }

  /** The same within an array, where the right hash follows the left one. */
  public static void node(byte[] hashes, int leftAt, int parentAt) {
    Sha256.begin().u8(1).add(hashes, leftAt, 2 * Hash.BYTES).finishInto(hashes, parentAt);
  }

  /** The root over adjacent perfect subtrees that are given largest first. */
  static Hash fold(List<Hash> peaks) {
    Hash root = peaks.isEmpty() ? EMPTY : peaks.getLast();
    for (int i = peaks.size() - 2; i >= 0; i--) {
      root = node(peaks.get(i), root);
    }
    return root;
  }
}
