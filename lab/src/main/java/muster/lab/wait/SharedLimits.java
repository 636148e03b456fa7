package muster.lab.wait;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * What units share at one moment, in bytes a second. Each unit has a limit of its own, is at one
 * hub, and shares that hub's group with the units of other hubs.
 *
 * @param hubOfUnit {@link #NOWHERE} for a unit that cannot be served
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record SharedLimits(
    double[] ofUnit, int[] hubOfUnit, double[] ofHub, int[] groupOfHub, double[] ofGroup) {
  static final int NOWHERE = -1;

  /** The max-min fair rates of units that want these. */
  double[] share(double[] wanted) {
    double[] rates = new double[wanted.length];
    Arrays.setAll(rates, unit -> serves(unit) ? Math.min(wanted[unit], ofUnit[unit]) : 0);
    fit(rates, ofHub, unit -> hubOfUnit[unit]);
    fit(rates, ofGroup, unit -> groupOfHub[hubOfUnit[unit]]);
    return rates;
  }

  boolean serves(int unit) {
    return hubOfUnit[unit] != NOWHERE;
  }

  /** Cuts the highest rates of each set of units to one level, at which their sum fits. */
  private static void fit(double[] rates, double[] limits, IntUnaryOperator setOfUnit) {
    int[] counts = new int[limits.length];
    double[] sums = new double[limits.length];
    for (int unit = 0; unit < rates.length; unit++) {
      if (rates[unit] > 0) {
        counts[setOfUnit.applyAsInt(unit)]++;
        sums[setOfUnit.applyAsInt(unit)] += rates[unit];
      }
    }
    double[][] members = new double[limits.length][];
    Arrays.setAll(members, set -> new double[sums[set] > limits[set] ? counts[set] : 0]);
    for (int unit = 0; unit < rates.length; unit++) {
      if (rates[unit] > 0 && members[setOfUnit.applyAsInt(unit)].length > 0) {
        int set = setOfUnit.applyAsInt(unit);
        members[set][--counts[set]] = rates[unit];
      }
    }
    double[] levels = new double[limits.length];
    Arrays.setAll(levels, set -> level(members[set], limits[set]));
    for (int unit = 0; unit < rates.length; unit++) {
      if (rates[unit] > 0) {
        rates[unit] = Math.min(rates[unit], levels[setOfUnit.applyAsInt(unit)]);
      }
    }
  }

  private static double level(double[] rates, double limit) {
    Arrays.sort(rates);
    double left = limit;
    for (int i = 0; i < rates.length; i++) {
      double even = left / (rates.length - i);
      if (rates[i] > even) {
        return even;
      }
      left -= rates[i];
    }
    return Double.POSITIVE_INFINITY;
  }
}
