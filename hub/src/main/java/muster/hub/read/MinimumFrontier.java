package muster.hub.read;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import muster.proof.log.Frontier;
import muster.proof.log.Sizes;
import muster.protocol.Moment;
import muster.protocol.view.Holdings;
import muster.protocol.view.HubView;
import muster.protocol.view.ReceivedInventory;

/**
 * How far a new proof must reach in each log, whatever its witnesses list. A busy hub may leave out
 * what came in the last moment, which makes the proof a fifth smaller.
 */
final class MinimumFrontier {
  private static final long MOMENT_MILLIS = 250;

  /**
   * With fewer records in that moment there is little to gain, and a proof has all that is held.
   */
  private static final long BUSY_RECORDS = 1_000;

  private MinimumFrontier() {}

  /** It is never below the last proof's frontier, nor below what a waiting reader needs. */
  static Sizes of(HubView view, Moment now, Frontier last, List<Need> needs) {
    Holdings held = view.holdings();
    ReceivedInventory own =
        view.witnesses().get(view.hub()).arrivedBy(now.millis() - MOMENT_MILLIS);
    if (own == null || held.records() - own.records() < BUSY_RECORDS) {
      return held.sizes();
    }
    BitSet newer = held.sizes().above(own.sizes());
    // What the hub held a moment ago, and no peer was known to, is in its answers all the same.
    view.own().stream()
        .filter(made -> made.inventory().counter() == own.inventory().counter())
        .forEach(made -> newer.andNot(made.shortened()));
    Map<Long, Long> needed =
        needs.stream().collect(Collectors.toMap(Need::unit, Need::size, Math::max));
    return held.sizes()
        .with(
            newer,
            ordinal -> {
              long unit = held.unitAt(ordinal);
              return Math.max(
                  own.sizeAt(ordinal), Math.max(last.sizeOf(unit), needed.getOrDefault(unit, 0L)));
            });
  }
}
