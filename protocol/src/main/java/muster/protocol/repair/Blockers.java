package muster.protocol.repair;

import java.util.BitSet;
import java.util.Collection;
import muster.protocol.view.Holdings;
import muster.protocol.view.Sighting;

/** Finds the logs that hold up every proof: too few hubs list no more of them than is held. */
final class Blockers {
  private Blockers() {}

  /**
   * @param lists one inventory from each peer
   * @return ordinals
   */
  static BitSet among(Collection<Sighting> lists, Holdings held) {
    long[] ours = held.sizes();
    int[] longer = new int[ours.length];
    for (Sighting list : lists) {
      if (list.comparable(held)) {
        long[] theirs = list.sizes();
        for (int ordinal = 0; ordinal < theirs.length; ordinal++) {
          longer[ordinal] += theirs[ordinal] > ours[ordinal] ? 1 : 0;
        }
      }
    }
    int spare = Math.max(0, lists.size() + 1 - held.roster().quorum().witnesses());
    BitSet blockers = new BitSet();
    for (int ordinal = 0; ordinal < longer.length; ordinal++) {
      if (longer[ordinal] > spare) {
        blockers.set(ordinal);
      }
    }
    return blockers;
  }
}
