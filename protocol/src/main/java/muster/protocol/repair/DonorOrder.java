package muster.protocol.repair;

import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import muster.protocol.link.LinkMonitor;
import muster.transport.flow.HubLoad;

/** The order in which donors are asked, drawn anew for each round. */
final class DonorOrder {
  private DonorOrder() {}

  /**
   * The more room and the fewer open pulls a donor has, and the sooner it answers, the likelier it
   * is to come first. Those that rest come last, since one late answer holds up all that follows it
   * in a log.
   */
  static void sort(
      List<PullSource> donors, LinkMonitor monitor, RandomGenerator random, long nowMillis) {
    for (PullSource donor : donors) {
      double slowness = 1 + donor.expectedMillis(nowMillis) / PullTimeout.LEAST_MILLIS;
      HubLoad load = monitor.loadOf(donor.peer);
      donor.rank =
          random.nextExponential()
              * (slowness * slowness)
              * (1 + donor.pulls * donor.pulls)
              / (load == null ? 1 : load.roomBytesPerSecond());
    }
    donors.sort(
        Comparator.<PullSource, Boolean>comparing(donor -> donor.isResting(nowMillis))
            .thenComparingDouble(donor -> donor.rank));
  }
}
