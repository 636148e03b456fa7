package muster.lab.wait;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;

/**
 * When each record is done under a scheduler that has no round trips, no batches and nothing to
 * learn, and that shares every limit by max-min fairness.
 */
final class FluidSchedule {
  static final int TICK_MILLIS = 100;

  /** A shorter wait comes of records that happen to be due together. */
  static final int BEHIND_MILLIS = 500;

  private static final double TICKS_A_SECOND = 1e3 / TICK_MILLIS;
  private static final double ROUNDING_BYTES = 1e-3;

  private final List<RecordTimes> units;
  private final int[][] doneMillis;
  private final double[] backlogBytes;
  private final boolean[] behind;
  private final int[] doneRecords;

  /** By unit: how many records are due, how many are done, and the bytes between those. */
  private final int[] due;

  private final int[] done;
  private final double[] waitingBytes;

  /** By unit, how much of its oldest waiting record is done. */
  private final double[] partBytes;

  /** A record that is not done by {@code endMillis} counts as done then. */
  FluidSchedule(List<RecordTimes> units, LongFunction<SharedLimits> limitsAt, int endMillis) {
    int ticks = endMillis / TICK_MILLIS + 1;
    this.units = units;
    this.doneMillis = units.stream().map(unit -> new int[unit.count()]).toArray(int[][]::new);
    Arrays.stream(doneMillis).forEach(times -> Arrays.fill(times, endMillis));
    this.backlogBytes = new double[ticks];
    this.behind = new boolean[ticks];
    this.doneRecords = new int[ticks];
    this.due = new int[units.size()];
    this.done = new int[units.size()];
    this.waitingBytes = new double[units.size()];
    this.partBytes = new double[units.size()];
    long left = units.stream().mapToLong(RecordTimes::count).sum();
    for (int tick = 0; tick < ticks && left > 0; tick++) {
      play(tick, limitsAt.apply((long) tick * TICK_MILLIS));
      left -= doneRecords[tick];
    }
  }

  private void play(int tick, SharedLimits limits) {
    int startMillis = tick * TICK_MILLIS;
    double[] wanted = new double[units.size()];
    for (int unit = 0; unit < wanted.length; unit++) {
      RecordTimes records = units.get(unit);
      while (due[unit] < records.count()
          && records.dueMillis()[due[unit]] < startMillis + TICK_MILLIS) {
        waitingBytes[unit] += records.wireBytes(due[unit]++);
      }
      wanted[unit] = waitingBytes[unit] * TICKS_A_SECOND;
    }
    double[] rates = limits.share(wanted);
    for (int unit = 0; unit < rates.length; unit++) {
      if (limits.serves(unit)) {
        serve(unit, rates[unit] / TICKS_A_SECOND, tick);
      }
    }
  }

  private void serve(int unit, double bytes, int tick) {
    RecordTimes records = units.get(unit);
    int startMillis = tick * TICK_MILLIS;
    partBytes[unit] += bytes;
    waitingBytes[unit] -= bytes;
    while (done[unit] < due[unit]
        && partBytes[unit] + ROUNDING_BYTES >= records.wireBytes(done[unit])) {
      partBytes[unit] -= records.wireBytes(done[unit]);
      doneMillis[unit][done[unit]] = Math.max(startMillis, records.dueMillis()[done[unit]]);
      done[unit]++;
      doneRecords[tick]++;
    }
    if (done[unit] == due[unit]) {
      partBytes[unit] = 0;
      waitingBytes[unit] = 0;
    } else {
      backlogBytes[tick] += waitingBytes[unit];
      behind[tick] |= startMillis - records.dueMillis()[done[unit]] >= BEHIND_MILLIS;
    }
  }

  int ticks() {
    return behind.length;
  }

  int doneMillis(int unit, int record) {
    return doneMillis[unit][record];
  }

  /** Whether a unit that can be served has a backlog. */
  boolean isBehind(int tick) {
    return behind[tick];
  }

  /** Of the units that can be served. */
  double backlogBytes(int tick) {
    return backlogBytes[tick];
  }

  int doneRecords(int tick) {
    return doneRecords[tick];
  }
}
