package muster.lab.report;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Measurements of one thing. */
public final class Samples {
  /** Stands for work that never finished. */
  static final double NEVER = 1e12;

  private double[] values = new double[16];
  private int count;
  private boolean sorted;

  public void add(double value) {
    if (count == values.length) {
      values = Arrays.copyOf(values, 2 * count);
    }
    values[count++] = value;
    sorted = false;
  }

  public void addAll(Samples others) {
    for (int i = 0; i < others.count; i++) {
      add(others.values[i]);
    }
  }

  /** The smallest value that at least this percentage do not exceed; null if there are none. */
  public @Nullable Double percentile(int percent) {
    if (count == 0) {
      return null;
    }
    if (!sorted) {
      Arrays.parallelSort(values, 0, count);
      sorted = true;
    }
    return values[(int) Math.ceilDiv((long) count * percent, 100) - 1];
  }

  public int count() {
    return count;
  }

  @Nullable Double mean() {
    return count == 0 ? null : Arrays.stream(values, 0, count).sum() / count;
  }

  public RunReport.Quantiles quantiles() {
    return new RunReport.Quantiles(percentile(50), percentile(99), percentile(100), count);
  }

  /** Null if the whole is nothing. */
  static @Nullable Double ratio(long part, long whole) {
    return whole == 0 ? null : (double) part / whole;
  }
}
