package muster.proof.file;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import muster.proof.codec.MalformedException;

/** The sizes at which one entry's shared prefix proof is cut. Writer and reader must agree. */
final class Cuts {
  static final Cuts NO_WITNESSES = new Cuts(new long[0][]);

  private static final long[] NONE = {};

  private final long[][] deltas;
  private final BitSet anyBelow = new BitSet();

  /**
   * @param deltas for each witness, how far it is below each entry
   */
  Cuts(long[][] deltas) {
    this.deltas = deltas;
    for (long[] below : deltas) {
      for (int entry = 0; entry < below.length; entry++) {
        if (below[entry] != 0) {
          anyBelow.set(entry);
        }
      }
    }
  }

  /**
   * The distinct sizes, ascending, strictly between 0 and the entry's own.
   *
   * @param listed sizes that are of interest though no witness has them
   */
  long[] of(int entry, long size, List<Long> listed) {
    if (!anyBelow.get(entry) && listed.isEmpty()) {
      return NONE;
    }
    long[] cuts = new long[deltas.length + listed.size()];
    int count = 0;
    // Most witnesses are a little below, and alike, so those repeats are dropped before sorting.
    long smallSeen = 1;
    for (long[] below : deltas) {
      long delta = below[entry];
      long bit = delta < Long.SIZE ? 1L << delta : 0;
      if ((smallSeen & bit) == 0 && delta < size) {
        smallSeen |= bit;
        cuts[count++] = size - delta;
      }
    }
    for (long cut : listed) {
      MalformedException.require(cut > 0 && cut < size, "a cut lies outside its log");
      cuts[count++] = cut;
    }
    Arrays.sort(cuts, 0, count);
    int distinct = 0;
    for (int i = 0; i < count; i++) {
      if (i == 0 || cuts[i] != cuts[i - 1]) {
        cuts[distinct++] = cuts[i];
      }
    }
    return Arrays.copyOf(cuts, distinct);
  }
}
