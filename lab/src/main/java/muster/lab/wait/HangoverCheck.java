package muster.lab.wait;

import static muster.lab.wait.FluidSchedule.TICK_MILLIS;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import muster.lab.history.Spans;
import muster.lab.wait.Backlogs.Backlog;

/**
 * Times how long latency stays above normal. Each moment at which it is counts against the earlier
 * backlog that leaves the most time.
 */
final class HangoverCheck {
  private static final int NOBODY = -1;

  private final WorstWait worst = new WorstWait(Waits.Kind.HANGOVER);
  private final Map<Long, Waits.Hangover> byPeak = new LinkedHashMap<>();

  /** By tick, a unit that could be served and had a record that was older than is normal. */
  private final int[] slowUnit;

  HangoverCheck(TimedRecords run, List<Backlog> backlogs) {
    slowUnit = new int[run.endMillis() / TICK_MILLIS + 1];
    Arrays.fill(slowUnit, NOBODY);
    for (int unit = 0; unit < run.units().size(); unit++) {
      markSlow(run, unit);
    }
    Backlog counted = backlogs.getFirst();
    for (int i = 0; i < backlogs.size(); i++) {
      Backlog backlog = backlogs.get(i);
      counted = backlog.deadlineMillis() > counted.deadlineMillis() ? backlog : counted;
      int end = i + 1 < backlogs.size() ? backlogs.get(i + 1).start() : slowUnit.length;
      check(counted, Math.max(backlog.start(), counted.peak()), Math.min(end, slowUnit.length));
    }
  }

  private void markSlow(TimedRecords run, int unit) {
    RecordTimes records = run.units().get(unit);
    long markedMillis = 0;
    for (int record = 0; record < records.count(); record++) {
      int dueMillis = records.dueMillis()[record];
      int savedMillis = run.savedMillis(unit, record);
      double normalMillis =
          run.periods().highest(dueMillis, savedMillis, it -> WaitLimits.normal(it.outlook(unit)));
      long slowMillis = Math.max(markedMillis, dueMillis + (long) normalMillis);
      for (Spans.Span slow : run.savable().get(unit).within(slowMillis, savedMillis)) {
        int from = (int) (slow.fromMillis() / TICK_MILLIS);
        Arrays.fill(slowUnit, from, (int) Math.ceilDiv(slow.toMillis(), TICK_MILLIS), unit);
        markedMillis = slow.toMillis();
      }
    }
  }

  private void check(Backlog backlog, int fromTick, int toTick) {
    int last = toTick - 1;
    while (last >= fromTick && slowUnit[last] == NOBODY) {
      last--;
    }
    if (last >= fromTick) {
      double millis = (double) (last + 1 - backlog.peak()) * TICK_MILLIS;
      worst.note(millis, backlog.limitMillis(), backlog.peakMillis(), slowUnit[last]);
      byPeak.put(
          backlog.peakMillis(),
          new Waits.Hangover(
              backlog.peakMillis() / 1e3, millis / 1e3, backlog.idealMillis() / 1e3));
    }
  }

  Optional<Waits.Worst> worst() {
    return worst.get();
  }

  List<Waits.Hangover> all() {
    return List.copyOf(byPeak.values());
  }
}
