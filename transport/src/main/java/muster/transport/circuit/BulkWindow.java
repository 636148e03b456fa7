package muster.transport.circuit;

/**
 * How much bulk one path may have in flight. All senders follow the queue that the other hub
 * reports on its downlink, much as in LEDBAT (RFC 6817). So what that hub has asked for waits at
 * its donors, and its link stays full without overflowing.
 */
final class BulkWindow {
  private static final int TARGET_MILLIS = 80;

  /** Senders do not share evenly, and one that fell lower would hold up its answers for seconds. */
  private static final int MIN_BYTES = 128 << 10;

  private static final int MAX_BYTES = 4 << 20;
  private static final double MAX_CUT = 0.5;

  private double bytes = MAX_BYTES;
  private int flyingBytes;

  /** By what share the window changes while all of it arrives. */
  private double growth = 1;

  void follow(int queueMillis, long roundTripMillis) {
    double room = (double) (TARGET_MILLIS - queueMillis) / Math.max(TARGET_MILLIS, roundTripMillis);
    growth = 4 * queueMillis < TARGET_MILLIS ? 1 : Math.max(-MAX_CUT, room);
  }

  boolean isOpen() {
    return flyingBytes < bytes;
  }

  void sent(int pieceBytes) {
    flyingBytes += pieceBytes;
  }

  /** A piece has arrived, or is taken for lost. */
  void settled(int pieceBytes) {
    double usedBytes = growth < 0 ? Math.min(bytes, 2.0 * flyingBytes) : bytes;
    bytes = Math.clamp(usedBytes + growth * pieceBytes, MIN_BYTES, MAX_BYTES);
    flyingBytes -= pieceBytes;
  }
}
