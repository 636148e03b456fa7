package muster.lab.wait;

import static muster.lab.wait.FluidSchedule.TICK_MILLIS;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Finds what may put a cluster behind, and how long the fluid scheduler takes to get over each. */
final class Backlogs {
  /**
   * One change of the network, or one time that the fluid scheduler fell behind. All are ticks.
   *
   * @param peak from when its backlog shrank
   * @param cleared from when it had none
   */
  record Backlog(int start, int peak, int cleared) {
    double idealMillis() {
      return (double) (cleared - peak) * TICK_MILLIS;
    }

    double limitMillis() {
      return WaitLimits.hangover(idealMillis());
    }

    long peakMillis() {
      return (long) peak * TICK_MILLIS;
    }

    double deadlineMillis() {
      return (double) peakMillis() + limitMillis();
    }
  }

  private Backlogs() {}

  /** In the order of their starts. The first is the start of the run. */
  static List<Backlog> of(SteadyPeriods periods, FluidSchedule ideal) {
    NavigableSet<Integer> starts = new TreeSet<>();
    periods.changeMillis.forEach(millis -> starts.add((int) (millis / TICK_MILLIS)));
    for (int tick = 1; tick < ideal.ticks(); tick++) {
      if (ideal.isBehind(tick) && !ideal.isBehind(tick - 1)) {
        starts.add(tick);
      }
    }
    List<Backlog> backlogs = new ArrayList<>();
    for (int start : starts.headSet(ideal.ticks())) {
      int peak = start;
      int tick = start;
      for (; tick < ideal.ticks() && ideal.isBehind(tick); tick++) {
        peak = ideal.backlogBytes(tick) > ideal.backlogBytes(peak) ? tick : peak;
      }
      backlogs.add(new Backlog(start, peak, tick));
    }
    return backlogs;
  }
}
