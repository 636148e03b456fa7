package muster.proof.roster;

import java.util.Collections;
import java.util.List;

/**
 * The hubs and the fault budget of one epoch.
 *
 * @param hubs ids, ascending
 * @param crashes how many hubs may be down or gone (f)
 * @param liars how many more may lie (b)
 * @param forced whether the authority began this epoch with no hand-over from the last
 */
public record Quorum(int epoch, List<Integer> hubs, int crashes, int liars, boolean forced) {
  public Quorum {
    hubs = List.copyOf(hubs);
  }

  /** The default f: the larger of 12 and 35% of the hubs. */
  public static int defaultCrashes(int hubCount) {
    return Math.max(12, Math.ceilDiv(35 * hubCount, 100));
  }

  /** W: the receipts that save a record. */
  public int receipts() {
    return crashes + 2 * liars + 1;
  }

  /** R: the inventories that prove a hub current. */
  public int witnesses() {
    return hubs.size() - crashes - liars;
  }

  public boolean contains(int hub) {
    // Until a hub is retired, each id is its own place in the list.
    return (hub >= 0 && hub < hubs.size() && hubs.get(hub) == hub)
        || Collections.binarySearch(hubs, hub) >= 0;
  }
}
