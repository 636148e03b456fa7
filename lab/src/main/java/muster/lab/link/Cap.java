package muster.lab.link;

/** One direction of a node's link. All its connections take turns on it. Thread-safe. */
public final class Cap {
  private volatile double mbit = Double.POSITIVE_INFINITY;
  private long freeAtNanos = Long.MIN_VALUE;

  public void set(double newMbit) {
    mbit = newMbit;
  }

  double bytesPerNano() {
    return mbit / 8000;
  }

  public synchronized boolean isBookedPast(long nanos) {
    return freeAtNanos > nanos;
  }

  /** Books the next free turn, and returns the time at which its last byte has passed. */
  public long book(long nowNanos, long bytes) {
    double bytesPerNano = bytesPerNano();
    if (Double.isInfinite(bytesPerNano)) {
      return nowNanos;
    }
    synchronized (this) {
      freeAtNanos = Math.max(freeAtNanos, nowNanos) + (long) (bytes / bytesPerNano);
      return freeAtNanos;
    }
  }
}
