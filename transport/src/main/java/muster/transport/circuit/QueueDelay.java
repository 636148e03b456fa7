package muster.transport.circuit;

import org.jspecify.annotations.Nullable;

/**
 * One direction of a path, between clocks that need not agree. The least delay lately is taken for
 * the empty path, and anything above it for time in queues, as in LEDBAT (RFC 6817).
 */
final class QueueDelay {
  /** The least delay is remembered for one or two spells. */
  private static final long SPELL_MICROS = 20_000_000;

  private static final int MAX_JITTER_MILLIS = 100;

  /** Less drift than this passes for jitter. */
  private static final int SLACK_MILLIS = 15;

  /** A delay there and back, from which the clocks cancel out, and its time in queues. */
  record RoundTrip(int millis, int queueMillis) {}

  private boolean known;
  private long base;
  private long nextBase;

  /** The least delay, never forgotten, so that a slow drift adds up. */
  private long oldestBase = Long.MAX_VALUE;

  private long spellSinceMicros;
  private long driftedAtMicros = Long.MIN_VALUE / 2;
  private long lastDelay;
  private double jitterMillis;
  private double usualMillis;

  /**
   * Takes a packet's apparent delay, and returns how long it was queued.
   *
   * @param roundTrip one that the packet was part of
   */
  int sample(int apparentMillis, @Nullable RoundTrip roundTrip, long nowMicros) {
    if (!known || nowMicros - spellSinceMicros > SPELL_MICROS) {
      base = known ? nextBase : apparentMillis;
      nextBase = apparentMillis;
      spellSinceMicros = nowMicros;
      known = true;
    }
    long delay = base + Packet.wrap(apparentMillis - base);
    jitterMillis += (Math.min(MAX_JITTER_MILLIS, Math.abs(delay - lastDelay)) - jitterMillis) / 16;
    lastDelay = delay;
    base = Math.min(base, delay);
    oldestBase = Math.min(oldestBase, delay);
    nextBase += Math.min(0, Packet.wrap(apparentMillis - nextBase));
    if (roundTrip != null) {
      discountDrift(delay, roundTrip, nowMicros);
    }
    usualMillis += (delay - base - usualMillis) / 4;
    return (int) (delay - base);
  }

  /**
   * A clock that is being set right may gain or lose a twelfth, which looks like a queue that
   * grows. A rise of more than the whole round trip proves that. The round trip's queue then bounds
   * this one. It does not otherwise, since it is too short until both ways have been empty at once.
   */
  private void discountDrift(long delay, RoundTrip roundTrip, long nowMicros) {
    if (delay - oldestBase > roundTrip.millis() + SLACK_MILLIS) {
      driftedAtMicros = nowMicros;
      oldestBase = delay - roundTrip.millis();
    }
    if (nowMicros - driftedAtMicros < SPELL_MICROS
        && delay - base > roundTrip.queueMillis() + SLACK_MILLIS) {
      base = delay - roundTrip.queueMillis();
      nextBase += Math.max(0, Packet.wrap(base - nextBase));
    }
  }

  /** The mean queue of the last few samples. */
  int usualMillis() {
    return (int) usualMillis;
  }

  /** A queue is known to stand on the path, and is not to be taken for distance. */
  void keepBase(long nowMicros) {
    spellSinceMicros = nowMicros;
  }

  /** The path has grown longer. If it has not, the next short delay puts that right. */
  void forget() {
    known = false;
  }

  /** How much the delay of one sample differs from the last, on average. */
  int jitterMillis() {
    return (int) jitterMillis;
  }
}
