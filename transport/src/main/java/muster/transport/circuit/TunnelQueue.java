package muster.transport.circuit;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Packets that wait for room in a TLS connection. Like a router, it drops those that it has no room
 * or no time for. A circuit sends them again anyway, and TCP would deliver the old copies at the
 * full speed of the link, ahead of all that the pacer holds back.
 */
public final class TunnelQueue {
  private static final int MAX_BYTES = 1 << 20;
  private static final long MAX_WAIT_MICROS = 1_000_000;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Waiting(byte[] packet, long sinceMicros) {}

  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private int bytes;

  public void add(byte[] packet, long nowMicros) {
    dropStale(nowMicros);
    if (bytes < MAX_BYTES) {
      waiting.add(new Waiting(packet, nowMicros));
      bytes += packet.length;
    }
  }

  /** The oldest packet that is still worth sending. */
  public byte @Nullable [] poll(long nowMicros) {
    dropStale(nowMicros);
    return waiting.isEmpty() ? null : remove();
  }

  private void dropStale(long nowMicros) {
    while (!waiting.isEmpty() && nowMicros - waiting.element().sinceMicros() > MAX_WAIT_MICROS) {
      remove();
    }
  }

  private byte[] remove() {
    byte[] packet = waiting.remove().packet();
    bytes -= packet.length;
    return packet;
  }
}
