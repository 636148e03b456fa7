package muster.transport.circuit;

import org.jspecify.annotations.Nullable;

/** Which packets have come, and when the other end must be told. It also refuses replays. */
final class Arrivals {
  /** Acknowledgments overlap, so that losing three in a row leaves no packet unreported. */
  private static final int MAX_UNREPORTED = 16;

  /** So that large packets do not use up the sender's window before they are acknowledged. */
  private static final int MAX_UNREPORTED_BYTES = 32 << 10;

  /** A gap in a group is reported this late, since its parity is mostly just behind. */
  private static final long PARITY_WAIT_MICROS = 4_000;

  private long newest;
  private int mends;
  private long gaps;
  private int unreported;
  private int unreportedBytes;
  private int leastDelayMillis;
  private int repeatsLeft;
  private long dueAtMicros = Long.MAX_VALUE;

  long newest() {
    return newest;
  }

  /** False for a packet that has come before, or is too old to tell. */
  boolean admit(long number, int bytes, int delayMillis, boolean guarded, long nowMicros) {
    long ahead = number - newest;
    if (ahead > 0) {
      gaps = ahead >= Long.SIZE ? ~1L : gaps << ahead | ((1L << ahead) - 2);
      newest = number;
    } else if (!fill(number)) {
      return false;
    }
    if (unreported++ == 0 || Packet.wrap(delayMillis - (long) leastDelayMillis) < 0) {
      leastDelayMillis = delayMillis;
    }
    unreportedBytes += bytes;
    repeatsLeft = 2;
    if (isFull() || unreportedBytes >= MAX_UNREPORTED_BYTES) {
      reportBy(nowMicros);
    } else if (ahead != 1) {
      reportBy(nowMicros + (guarded ? PARITY_WAIT_MICROS : 0));
    }
    return true;
  }

  /** Parity has given a packet. False if that has come meanwhile. */
  boolean mended(long number) {
    boolean missing = fill(number);
    mends += missing ? 1 : 0;
    return missing;
  }

  /** Closes the gap of an earlier packet, and says whether there was one. */
  private boolean fill(long number) {
    long behind = newest - number;
    boolean missing = behind >= 0 && behind < Long.SIZE && (gaps >>> behind & 1) != 0;
    if (missing) {
      gaps &= ~(1L << behind);
    }
    return missing;
  }

  /** Whether a report cannot even wait until the packets that came with this one are read. */
  boolean isFull() {
    return unreported >= MAX_UNREPORTED;
  }

  void reportBy(long micros) {
    dueAtMicros = Math.min(dueAtMicros, micros);
  }

  long dueAtMicros() {
    return dueAtMicros;
  }

  /** For a packet that is about to leave. Null if the last two have said the same. */
  @Nullable Ack report() {
    unreported = 0;
    unreportedBytes = 0;
    dueAtMicros = Long.MAX_VALUE;
    if (repeatsLeft == 0) {
      return null;
    }
    repeatsLeft--;
    return new Ack(newest, gaps, leastDelayMillis, mends);
  }
}
