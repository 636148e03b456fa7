package muster.protocol.repair;

import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import muster.protocol.link.LinkMonitor;
import muster.transport.flow.HubLoad;

/** The order in which donors are asked, drawn anew for each round. */
final class DonorOrder {
  /** A donor is slow if it takes this long, and so many times what the quickest takes on top. */
  private static final long SLOW_MILLIS = 1_000;

  private static final int SLOW_TIMES = 4;

  /** A donor that has given nothing for this long may have nothing to give. */
  private static final long GIVING_MILLIS = 10_000;

  private DonorOrder() {}

  /**
   * The more room and the fewer open pulls a donor has, and the sooner it answers, the likelier it
   * is to come first. Those that rest or are slow come last, since one late answer holds up all
   * that follows it in a log.
   */
  static void sort(
      List<PullSource> donors, LinkMonitor monitor, RandomGenerator random, long nowMillis) {
    double quickestMillis = Double.POSITIVE_INFINITY;
    for (PullSource donor : donors) {
      if (nowMillis - donor.servedAtMillis() < GIVING_MILLIS) {
        quickestMillis = Math.min(quickestMillis, donor.expectedMillis(nowMillis));
      }
    }
    for (PullSource donor : donors) {
      double millis = donor.expectedMillis(nowMillis);
      double slowness = 1 + millis / PullTimeout.LEAST_MILLIS;
      HubLoad load = monitor.loadOf(donor.peer);
      donor.reserve =
          donor.isResting(nowMillis) || millis > SLOW_MILLIS + SLOW_TIMES * quickestMillis;
      donor.rank =
          random.nextExponential()
              * (slowness * slowness)
              * (1 + donor.pulls * donor.pulls)
              / (load == null ? 1 : load.roomBytesPerSecond());
    }
    donors.sort(
        Comparator.<PullSource, Boolean>comparing(donor -> donor.reserve)
            .thenComparingDouble(donor -> donor.rank));
  }
}
