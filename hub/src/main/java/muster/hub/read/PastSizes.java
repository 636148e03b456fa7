package muster.hub.read;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import muster.proof.log.Sizes;

/** How long the hub's logs have lately been. Thread-safe. */
final class PastSizes {
  private static final long STEP_MILLIS = 500;

  /** Twice as long as a read can wait. */
  private static final int MAX_KEPT = 240;

  private final NavigableMap<Long, Sizes> byMillis = new TreeMap<>();

  synchronized void note(long nowMillis, Sizes sizes) {
    if (byMillis.isEmpty() || nowMillis - byMillis.lastKey() >= STEP_MILLIS) {
      byMillis.put(nowMillis, sizes);
      if (byMillis.size() > MAX_KEPT) {
        byMillis.pollFirstEntry();
      }
    }
  }

  /** The last that it noted by then. Before the first, any record may be new. */
  synchronized Sizes at(long millis) {
    Map.Entry<Long, Sizes> noted = byMillis.floorEntry(millis);
    return noted == null ? Sizes.of() : noted.getValue();
  }
}
