package muster.protocol.unit;

/** One message on its way across a link, and the patience that its progress has earned. */
final class Transfer {
  /** A fifth of the thinnest link. A hub that goes slower on purpose gains no more time. */
  private static final long MAX_MILLIS_FOR_EACH_BYTE = 4;

  private static final long MAX_PAUSE_MILLIS = 20_000;

  private final long startMillis;
  private final long sizeBytes;
  private long movedBytes;
  private long movedAtMillis;

  /** Bytes past that size belong to later messages, and earn nothing. */
  Transfer(long startMillis, long sizeBytes) {
    this.startMillis = startMillis;
    this.sizeBytes = sizeBytes;
    this.movedAtMillis = startMillis;
  }

  void moved(long bytes, long nowMillis) {
    if (bytes > 0 && movedBytes < sizeBytes) {
      movedBytes = Math.min(sizeBytes, movedBytes + bytes);
      movedAtMillis = nowMillis;
    }
  }

  long startMillis() {
    return startMillis;
  }

  /** Until its bytes last moved. */
  long tookMillis() {
    return movedAtMillis - startMillis;
  }

  /** When it counts as stalled. The longer it has taken, the more a new start would lose. */
  long stalledAtMillis() {
    long tookMillis = tookMillis();
    return startMillis
        + Math.min(
            tookMillis + Math.min(tookMillis, MAX_PAUSE_MILLIS),
            movedBytes * MAX_MILLIS_FOR_EACH_BYTE);
  }
}
