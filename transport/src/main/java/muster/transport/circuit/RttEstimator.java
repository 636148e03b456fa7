package muster.transport.circuit;

/** The round trip of one path, and the waits that follow from it (RFC 9002, sections 5 and 6.2). */
final class RttEstimator {
  private static final long INITIAL_MICROS = 333_000;

  /** Covers coarse clocks and the rounds in which a node works. */
  private static final long GRANULARITY_MICROS = 10_000;

  private static final long MAX_ACK_DELAY_MICROS = 150_000;

  private long smoothedMicros = INITIAL_MICROS;
  private long variationMicros = INITIAL_MICROS / 2;
  private boolean measured;

  void sample(long micros) {
    // One packet that sat out a pause says little of the path.
    long bounded = Math.min(micros, 2 * smoothedMicros + 4 * INITIAL_MICROS);
    if (!measured) {
      measured = true;
      smoothedMicros = bounded;
      variationMicros = bounded / 2;
    }
    if (4 * micros < smoothedMicros && smoothedMicros > 2 * INITIAL_MICROS) {
      // A long queue has gone. A quiet path would keep a timeout of many seconds for minutes.
      smoothedMicros = Math.max(micros, INITIAL_MICROS);
      variationMicros = smoothedMicros / 2;
    }
    variationMicros += (Math.abs(bounded - smoothedMicros) - variationMicros) / 4;
    smoothedMicros += (bounded - smoothedMicros) / 8;
  }

  boolean isMeasured() {
    return measured;
  }

  long smoothedMicros() {
    return smoothedMicros;
  }

  /** Long enough that under load some other packet carries the acknowledgment. */
  long ackDelayMicros() {
    return measured ? Math.clamp(smoothedMicros / 2, GRANULARITY_MICROS, MAX_ACK_DELAY_MICROS) : 0;
  }

  long probeTimeoutMicros() {
    return smoothedMicros + 4 * variationMicros + GRANULARITY_MICROS + ackDelayMicros();
  }
}
