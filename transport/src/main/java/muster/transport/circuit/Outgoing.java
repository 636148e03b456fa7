package muster.transport.circuit;

/** A message on one circuit, from when it is queued until all of it is acknowledged. */
public final class Outgoing {
  final TrafficClass trafficClass;
  final byte[] bytes;
  final boolean guarded;
  final long queuedAtMicros;

  /** It is given as the message starts to leave, so one that is dropped leaves no hole. */
  int serial;

  boolean unhurried;
  int sentBytes;
  int acknowledgedBytes;

  Outgoing(TrafficClass trafficClass, byte[] bytes, boolean guarded, long queuedAtMicros) {
    this.trafficClass = trafficClass;
    this.bytes = bytes;
    this.guarded = guarded;
    this.queuedAtMicros = queuedAtMicros;
  }

  /** What does not fill a packet may wait a little for the next message. */
  public void allowDelay() {
    unhurried = true;
  }

  public boolean hasArrived() {
    return acknowledgedBytes == bytes.length;
  }
}
