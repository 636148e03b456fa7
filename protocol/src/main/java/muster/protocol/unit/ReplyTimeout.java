package muster.protocol.unit;

/**
 * How long to wait for a batch to be accepted before trying another hub. It follows the usual time
 * and its spread, and grows while waiting elsewhere proves no better.
 */
final class ReplyTimeout {
  private static final long MIN_MILLIS = 350;
  private static final long MAX_LEARNED_MILLIS = 10_000;
  private static final long MAX_MILLIS = 30_000;
  private static final int MAX_MISSES = 10;

  private double usualMillis;
  private double spreadMillis;
  private boolean measured;
  private int misses;

  /** Until the first reply, it waits three times its minimum. */
  long millis() {
    double learned = measured ? 2 * usualMillis + 4 * spreadMillis : 3 * MIN_MILLIS;
    // One bad hub says nothing about the next, so the first miss costs no patience.
    long waited = Math.clamp((long) learned, MIN_MILLIS, MAX_LEARNED_MILLIS);
    return Math.min(waited << Math.max(0, misses - 1), MAX_MILLIS);
  }

  void replied(long tookMillis) {
    // A reply that sat out a partition says little about the usual time.
    double sample = Math.min(tookMillis, Math.min(2 * millis(), MAX_LEARNED_MILLIS));
    if (measured) {
      spreadMillis += (Math.abs(sample - usualMillis) - spreadMillis) / 4;
      usualMillis += (sample - usualMillis) / 8;
    } else {
      usualMillis = sample;
      spreadMillis = sample / 4;
      measured = true;
    }
    misses = 0;
  }

  void missed() {
    misses = Math.min(misses + 1, MAX_MISSES);
  }
}
