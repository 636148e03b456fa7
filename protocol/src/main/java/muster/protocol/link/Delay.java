package muster.protocol.link;

/**
 * Delay over a link, between clocks that need not agree. The least that it has been lately is taken
 * as the empty link, and anything above that as time spent in queues.
 */
public final class Delay {
  private static final long MAX_QUEUED_MILLIS = 30_000;

  private final long memoryMillis;
  private final Plateau plateau = new Plateau();
  private long least = Long.MAX_VALUE;
  private long leastBefore = Long.MAX_VALUE;
  private long spellSinceMillis;
  private long lastMillis;
  private long queuedMillis;

  /** The least delay is remembered for between one and two spells of this length. */
  public Delay(long memoryMillis) {
    this.memoryMillis = memoryMillis;
  }

  public void sample(long apparentMillis, long nowMillis) {
    confirm(apparentMillis, nowMillis);
    plateau.sample(apparentMillis, leastMillis(), nowMillis);
  }

  /** Takes a delay that has been told before, which is no sign that the link holds it. */
  void confirm(long apparentMillis, long nowMillis) {
    if (!isKnown() || nowMillis - spellSinceMillis > memoryMillis) {
      leastBefore = least;
      least = apparentMillis;
      spellSinceMillis = nowMillis;
    }
    least = Math.min(least, apparentMillis);
    lastMillis = apparentMillis;
    queuedMillis = Math.clamp(apparentMillis - leastMillis(), 0, MAX_QUEUED_MILLIS);
  }

  /** Whether what passes for a queue is more likely a longer path. See {@link Plateau}. */
  public boolean seemsLonger() {
    return plateau.isReached();
  }

  /** Forgets all but the last sample, which there must be. */
  public void startAfresh() {
    least = lastMillis;
    leastBefore = lastMillis;
    queuedMillis = 0;
    plateau.discard();
  }

  /** Something other than the link is making messages late, so they say nothing of its length. */
  public void excuse() {
    plateau.discard();
  }

  /** A message that is later than the last sample has taken this long so far. */
  void atLeast(long apparentMillis) {
    queuedMillis = Math.clamp(apparentMillis - leastMillis(), queuedMillis, MAX_QUEUED_MILLIS);
  }

  /** One way, it includes the difference between the clocks, which cancels over a round trip. */
  public long leastMillis() {
    return Math.min(least, leastBefore);
  }

  public boolean isKnown() {
    return least != Long.MAX_VALUE;
  }

  long queuedMillis() {
    return queuedMillis;
  }
}
