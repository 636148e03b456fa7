package muster.protocol.link;

/**
 * How long pulls wait for a large record that is arriving by push. The first hub to have it lists
 * it many seconds before the last has it, and would otherwise be asked for a second copy by all.
 */
final class LargeArrival {
  /** Chunks can be forged, so pulls wait this long in all, until a large record has been stored. */
  private static final long MAX_FRUITLESS_MILLIS = 30_000;

  private static final int LARGE_BYTES = 256 << 10;

  /** A link that carries more brings any record within the usual grace. */
  private static final double THIN_BYTES_PER_SECOND = 2e6;

  private long fruitlessMillis;
  private long pushedBytes;
  private long waitMillis;

  long waitMillis() {
    return waitMillis;
  }

  /**
   * @param pushedBytes all that the hub has stored without pulling it
   */
  void review(int arrivalMillis, long pushedBytes, double bytesPerSecond, long elapsedMillis) {
    if (pushedBytes - this.pushedBytes >= LARGE_BYTES) {
      fruitlessMillis = 0;
    }
    this.pushedBytes = pushedBytes;
    boolean waits =
        bytesPerSecond < THIN_BYTES_PER_SECOND && fruitlessMillis < MAX_FRUITLESS_MILLIS;
    waitMillis = waits ? Math.min(arrivalMillis, MAX_FRUITLESS_MILLIS) : 0;
    fruitlessMillis += waitMillis > 0 ? elapsedMillis : 0;
  }
}
