package muster.proof.file;

import java.util.Arrays;
import java.util.List;
import muster.proof.codec.MalformedException;

/** The sizes at which one entry's shared prefix proof is cut. Writer and reader must agree. */
final class Cuts {
  static final long[] NONE = {};

  private Cuts() {}

  /**
   * The distinct sizes, ascending, strictly between 0 and the entry's own.
   *
   * @param below how far each witness is below the entry
   * @param listed sizes that are of interest though no witness has them
   */
  static long[] of(long size, long[] below, List<Long> listed) {
    if (below.length == 0 && listed.isEmpty()) {
      return NONE;
    }
    long[] cuts = new long[below.length + listed.size()];
    int count = 0;
    // Most witnesses are a little below, and alike, so those repeats are dropped before sorting.
    long smallSeen = 1;
    for (long delta : below) {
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
