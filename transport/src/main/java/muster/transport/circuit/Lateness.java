package muster.transport.circuit;

/**
 * How late a node's own thread has lately run. Packets that it has stamped may wait as long to
 * leave the machine, which looks like a queue on every path.
 */
final class Lateness {
  /** Timers, and the rounds in which a node works, are this late on an idle machine too. */
  private static final int USUAL_MILLIS = 15;

  private long dueAtMicros = Long.MAX_VALUE;
  private long worstMicros;
  private long lastRoundsWorstMicros;

  void expect(long atMicros) {
    dueAtMicros = atMicros;
  }

  void ran(long nowMicros) {
    if (nowMicros > dueAtMicros) {
      worstMicros = Math.max(worstMicros, nowMicros - dueAtMicros);
    }
  }

  /** Gives the longest pause of this round and the last in milliseconds, and begins another. */
  long endRound() {
    long millis = Math.max(worstMicros, lastRoundsWorstMicros) / 1000;
    lastRoundsWorstMicros = worstMicros;
    worstMicros = 0;
    return millis > USUAL_MILLIS ? millis : 0;
  }
}
