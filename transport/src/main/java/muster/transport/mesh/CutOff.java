package muster.transport.mesh;

/**
 * Whether this hub has stopped pushing to a neighbour whose path cannot keep up. All that waited
 * for it is dropped at once, so it has all records up to one point, and pulls from there.
 */
final class CutOff {
  private static final long LEAST_MICROS = 1_000_000;

  private boolean on;
  private long untilMicros;

  boolean isOn() {
    return on;
  }

  void begin(long nowMicros) {
    untilMicros = nowMicros + LEAST_MICROS;
    on = true;
  }

  /** It ends once it has had its time and the path is clear. */
  void review(boolean pathIsClear, long nowMicros) {
    on &= nowMicros < untilMicros || !pathIsClear;
  }
}
