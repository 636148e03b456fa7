package muster.lab.link;

/** One direction of a node's link. All its connections take turns on it. Thread-safe. */
public final class Cap {
  private volatile double mbit = Double.POSITIVE_INFINITY;
  private volatile long bufferNanos;
  private long freeAtNanos = Long.MIN_VALUE;

  public void set(double newMbit, double bufferMillis) {
    mbit = newMbit;
    bufferNanos = (long) (bufferMillis * 1e6);
  }

  double bytesPerNano() {
    return mbit / 8000;
  }

  /** Whether its buffer has no room for a packet. */
  public synchronized boolean isFull(long nowNanos) {
    return freeAtNanos > nowNanos + bufferNanos;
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
