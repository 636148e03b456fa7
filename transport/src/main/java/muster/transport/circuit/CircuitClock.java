package muster.transport.circuit;

import org.jspecify.annotations.Nullable;

/**
 * Every packet carries its sender's clock. So the other end can show that it did something after a
 * moment on that clock, by returning the newest reading that it had. No message is needed to ask,
 * and neither end relies on the other's clock. The circuit's thread writes, and any thread may
 * read.
 */
public final class CircuitClock {
  /** A reading of one end's clock, which means something only to that end of that circuit. */
  public record Reading(int circuitId, long millis) {}

  private final int circuitId;

  /** When this end's clock, as packets carry it, last read zero before the circuit opened. */
  private final long zeroMillis;

  private volatile long heardMillis = -1;

  public CircuitClock(int circuitId, long nowMicros) {
    this.circuitId = circuitId;
    this.zeroMillis = nowMicros / 1000 & ~(long) Packet.CLOCK_MASK;
  }

  /** Takes the newest packet's clock. A gap too long for its bits only makes readings older. */
  void heard(int stamp) {
    long last = heardMillis;
    heardMillis =
        last < 0 ? stamp & Packet.CLOCK_MASK : last + Math.max(0, Packet.wrap(stamp - last));
  }

  /** The other end's clock, as of its newest packet; null before the first. */
  public @Nullable Reading heard() {
    long millis = heardMillis;
    return millis < 0 ? null : new Reading(circuitId, millis);
  }

  /**
   * A time on this end's monotonic clock before which the other end cannot have had that reading,
   * or the least long if it is from another circuit.
   */
  public long ownMillis(Reading returned) {
    // A clock below zero is rounded up on its way into a packet.
    return returned.circuitId() == circuitId
        ? zeroMillis + returned.millis() - (zeroMillis < 0 ? 1 : 0)
        : Long.MIN_VALUE;
  }
}
