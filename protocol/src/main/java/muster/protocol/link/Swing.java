package muster.protocol.link;

/** How much longer a report took to reach one peer in a forward {@link Train} than in the next. */
final class Swing {
  private long counter = Long.MAX_VALUE;
  private long apparentMillis;
  private double millis = Double.NaN;

  void sample(long newCounter, long newApparentMillis) {
    if (newCounter > counter && Train.isReversed(newCounter) != Train.isReversed(counter)) {
      double rise = (double) newApparentMillis - (double) apparentMillis;
      millis = Train.isReversed(newCounter) ? -rise : rise;
    }
    counter = newCounter;
    apparentMillis = newApparentMillis;
  }

  /** Gives each swing once, and otherwise NaN. */
  double takeMillis() {
    double taken = millis;
    millis = Double.NaN;
    return taken;
  }
}
