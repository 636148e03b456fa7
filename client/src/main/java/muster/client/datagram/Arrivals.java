package muster.client.datagram;

import org.jspecify.annotations.Nullable;

/** Which packets have come, and when the other end must be told. */
final class Arrivals {
  /** Long enough that in a busy cluster some other packet carries the acknowledgment. */
  static final long ACK_DELAY_MILLIS = 45;

  /** Acknowledgments overlap, so that losing one or two leaves no packet unreported. */
  private static final int MAX_UNREPORTED = 20;

  private long newest;
  private long gaps;
  private long newestAtMillis;
  private int unreported;
  private long dueAtMillis = Long.MAX_VALUE;

  /** False for a packet that has come before, or is too old to tell. */
  boolean admit(long number, long nowMillis) {
    long ahead = number - newest;
    if (ahead > 0) {
      gaps = ahead >= Long.SIZE ? ~1L : gaps << ahead | ((1L << ahead) - 2);
      newest = number;
      newestAtMillis = nowMillis;
      if (ahead > 1 || ++unreported >= MAX_UNREPORTED) {
        reportBy(nowMillis);
      }
      return true;
    }
    boolean fresh = ahead > -Long.SIZE && (gaps >>> -ahead & 1) != 0;
    if (fresh) {
      gaps &= ~(1L << -ahead);
      reportBy(nowMillis);
    }
    return fresh;
  }

  boolean isNewest(long number) {
    return number == newest;
  }

  void reportBy(long millis) {
    dueAtMillis = Math.min(dueAtMillis, millis);
  }

  boolean isFull() {
    return unreported >= MAX_UNREPORTED;
  }

  long dueAtMillis() {
    return dueAtMillis;
  }

  /** For a packet that is about to leave. Null until one has come. */
  @Nullable Ack report(long nowMillis) {
    unreported = 0;
    dueAtMillis = Long.MAX_VALUE;
    int heldMillis = (int) Math.min(Ack.MAX_HELD_MILLIS, nowMillis - newestAtMillis);
    return newest == 0 ? null : new Ack(newest, gaps, (short) newestAtMillis, heldMillis);
  }
}
