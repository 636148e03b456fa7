package muster.protocol.repair;

import java.util.BitSet;

/**
 * Has a hub that takes no pushes fetch each log's newest records once in a period. Every run that
 * is pulled costs a head and its signature, so a hub that asked for whatever was new would spend
 * all that it has on runs of one record. A hand goes round the logs, which spreads the work.
 */
final class Sweep {
  /** Longer than a hub that takes pushes leaves between its checks of a log. */
  private static final long LEAST_PERIOD_MILLIS = 1_000;

  /** The period grows by this many times what events wait for the processor. */
  private static final int PERIODS_FOR_LATENESS = 10;

  private final BitSet fetched = new BitSet();

  /** As a share of the logs. */
  private double hand;

  private long movedAtMillis;

  Sweep(long nowMillis) {
    movedAtMillis = nowMillis;
  }

  void advance(int logs, int lateMillis, long nowMillis) {
    double periodMillis = LEAST_PERIOD_MILLIS + (double) PERIODS_FOR_LATENESS * lateMillis;
    double to = hand + Math.min(1, (nowMillis - movedAtMillis) / periodMillis);
    fetched.clear((int) (hand * logs), (int) (to * logs));
    fetched.clear(0, (int) (Math.max(0, to - 1) * logs));
    hand = to % 1;
    movedAtMillis = nowMillis;
  }

  /** All that a donor lists of a log has been asked for. */
  void fetched(int ordinal) {
    fetched.set(ordinal);
  }

  /** Takes out the logs that are to wait for the hand. Those that a save awaits do not. */
  void holdBack(BitSet lacking, BitSet awaited) {
    BitSet waiting = (BitSet) fetched.clone();
    waiting.andNot(awaited);
    lacking.andNot(waiting);
  }
}
