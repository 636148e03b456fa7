package muster.protocol.prove;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.Predicate;
import muster.protocol.Moment;
import muster.protocol.view.HubView;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.WitnessLog;

/**
 * A decision takes the latest clock among its witnesses for the present, so one that is fast makes
 * every report look old. A hub hears more clocks than a proof holds, and can tell which is the odd
 * one. This only chooses among sound proofs.
 */
final class FastClocks {
  private static final long TOLERANCE_MILLIS = 30_000;

  /** After this long, the other hubs have turned out not to be enough. */
  private static final long PATIENCE_MILLIS = 2_000;

  private FastClocks() {}

  /**
   * Admits no inventory that is dated ahead of most hubs', if the others are enough for a proof.
   */
  static Predicate<ReceivedInventory> leftOut(HubView view, Moment asked, Moment now) {
    long[] leads =
        new Spread(view)
            .ownAndReached()
            .map(WitnessLog::newest)
            .filter(Objects::nonNull)
            .mapToLong(FastClocks::leadMillis)
            .sorted()
            .toArray();
    if (leads.length == 0 || now.millis() - asked.millis() > PATIENCE_MILLIS) {
      return _ -> true;
    }
    long mostMillis = leads[leads.length / 2] + TOLERANCE_MILLIS;
    boolean enough =
        Arrays.stream(leads).filter(lead -> lead <= mostMillis).count()
            >= view.roster().quorum().witnesses();
    return received -> !enough || leadMillis(received) <= mostMillis;
  }

  private static long leadMillis(ReceivedInventory received) {
    return received.inventory().timeMillis() - received.arrivedAt().wallMillis();
  }
}
