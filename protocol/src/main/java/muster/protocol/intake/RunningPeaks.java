package muster.protocol.intake;

import java.util.Arrays;
import java.util.List;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.tree.Merkle;
import muster.proof.tree.Peaks;

/** A log's {@link Peaks}, side by side in one array and changed in place. */
final class RunningPeaks {
  /** Largest first, and then room for one pair to be hashed. */
  private byte[] hashes = {};

  private long size;

  /** The log must not be empty. */
  RunningPeaks(Peaks peaks) {
    size = peaks.size();
    makeRoom();
    List<Hash> each = peaks.hashes();
    for (int i = 0; i < each.size(); i++) {
      each.get(i).copyTo(hashes, i * Hash.BYTES);
    }
  }

  void append(List<FieldRecord> records) {
    for (int i = 0; i < records.size(); i++) {
      int at = end();
      records.get(i).leafHash().copyTo(hashes, at);
      for (long bits = size++; (bits & 1) == 1; bits >>>= 1) {
        at -= Hash.BYTES;
        Merkle.node(hashes, at, at);
      }
      makeRoom();
    }
  }

  boolean hasRoot(Hash root) {
    int leftAt = end();
    int rightAt = leftAt + Hash.BYTES;
    System.arraycopy(hashes, leftAt - Hash.BYTES, hashes, rightAt, Hash.BYTES);
    for (int peakAt = leftAt - 2 * Hash.BYTES; peakAt >= 0; peakAt -= Hash.BYTES) {
      System.arraycopy(hashes, peakAt, hashes, leftAt, Hash.BYTES);
      Merkle.node(hashes, leftAt, rightAt);
    }
    return root.isAt(hashes, rightAt);
  }

  private int end() {
    return Long.bitCount(size) * Hash.BYTES;
  }

  private void makeRoom() {
    if (hashes.length < end() + 2 * Hash.BYTES) {
      hashes = Arrays.copyOf(hashes, end() + 4 * Hash.BYTES);
    }
  }
}
