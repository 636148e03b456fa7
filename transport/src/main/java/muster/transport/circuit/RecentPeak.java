package muster.transport.circuit;

/** The longest of the delays that have lately been seen. */
final class RecentPeak {
  private final long memoryMicros;
  private int millis;
  private long atMicros;

  RecentPeak(long memoryMicros) {
    this.memoryMicros = memoryMicros;
  }

  void sample(int delayMillis, long nowMicros) {
    if (delayMillis >= millis(nowMicros)) {
      millis = delayMillis;
      atMicros = nowMicros;
    }
  }

  int millis(long nowMicros) {
    return nowMicros - atMicros > memoryMicros ? 0 : millis;
  }
}
