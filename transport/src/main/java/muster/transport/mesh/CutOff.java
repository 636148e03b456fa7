package muster.transport.mesh;

/**
 * Whether this hub has stopped pushing to a neighbour whose path cannot keep up. All that waited
 * for it is dropped at once, so it has all records up to one point, and pulls from there.
 */
final class CutOff {
  private static final long FIRST_MICROS = 1_000_000;
  private static final long LONGEST_MICROS = 64_000_000;

  /** One that is outrun again within this time, and that of its last cut, is left for longer. */
  private static final long TRIAL_MICROS = 10_000_000;

  private boolean on;
  private long untilMicros = Long.MIN_VALUE / 2;
  private long lengthMicros;

  boolean isOn() {
    return on;
  }

  void begin(long nowMicros) {
    boolean again = nowMicros - untilMicros < TRIAL_MICROS + lengthMicros;
    lengthMicros = again ? Math.min(LONGEST_MICROS, 4 * lengthMicros) : FIRST_MICROS;
    untilMicros = nowMicros + lengthMicros;
    on = true;
  }

  /** It ends once it has had its time and the path is clear. */
  void review(boolean pathIsClear, long nowMicros) {
    if (on && nowMicros >= untilMicros) {
      untilMicros = nowMicros;
      on = !pathIsClear;
    }
  }
}
