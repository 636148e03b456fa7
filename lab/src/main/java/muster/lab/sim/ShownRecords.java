package muster.lab.sim;

import java.util.HashMap;
import java.util.Map;
import muster.protocol.view.Holdings;
import muster.protocol.view.HubView;
import muster.protocol.view.ReceivedInventory;

/**
 * Checks that a restart takes back nothing that a hub's readers could see. A proof has all that the
 * hub holds, or at the least all in one of its own inventories since it started.
 */
final class ShownRecords {
  private final Map<Long, Long> sizes = new HashMap<>();
  private Map<Long, Long> beforeStart = Map.of();

  void check(HubView view, boolean justStarted) {
    if (justStarted) {
      beforeStart = Map.copyOf(sizes);
    }
    Holdings held = view.holdings();
    ReceivedInventory own = view.witnesses().get(view.hub()).newest();
    for (int ordinal = 1; ordinal < held.count(); ordinal++) {
      long unit = held.unitAt(ordinal);
      long least = held.sizeAt(ordinal);
      if (own != null && own.comparable(held) && ordinal < own.sizes().count()) {
        least = Math.min(least, own.sizeAt(ordinal));
      }
      if (least < beforeStart.getOrDefault(unit, 0L)) {
        throw new BrokenPromise(
            "h" + view.hub() + " shows less of log " + unit + " since it started");
      }
      sizes.put(unit, held.sizeAt(ordinal));
    }
  }
}
