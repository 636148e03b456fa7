package muster.protocol.confirm;

import java.util.function.DoubleSupplier;

/** Keeps the copies of large requests to half of a hub's uplink, so that they do not pile up. */
final class RequestPace {
  private final DoubleSupplier uplinkBytesPerSecond;
  private double unsentBytes;
  private long reckonedAtMillis;

  RequestPace(DoubleSupplier uplinkBytesPerSecond) {
    this.uplinkBytesPerSecond = uplinkBytesPerSecond;
  }

  void sent(int bytes, long nowMillis) {
    unsentBytes = unsentAt(nowMillis) + bytes;
    reckonedAtMillis = nowMillis;
  }

  /** Whether earlier copies may still take the link for over a quarter of a second. */
  boolean isBusy(long nowMillis) {
    return unsentAt(nowMillis) > uplinkBytesPerSecond.getAsDouble() / 4;
  }

  private double unsentAt(long nowMillis) {
    double seconds = Math.abs(nowMillis - reckonedAtMillis) / 1e3;
    return Math.max(0, unsentBytes - seconds * uplinkBytesPerSecond.getAsDouble() / 2);
  }
}
