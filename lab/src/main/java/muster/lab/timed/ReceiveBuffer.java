package muster.lab.timed;

import java.util.ArrayDeque;

/**
 * The buffer of a UDP socket. A datagram takes room in it only once it has passed the link's queue,
 * and is dropped if there is none at that moment.
 */
final class ReceiveBuffer {
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Datagram(byte[] bytes, long readyNanos) {}

  private final int maxBytes;
  private final ArrayDeque<Datagram> onLink = new ArrayDeque<>();
  private final ArrayDeque<Datagram> buffered = new ArrayDeque<>();
  private long bufferedBytes;

  ReceiveBuffer(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** The datagram leaves the link at {@code readyNanos}. Those times never fall. */
  void add(byte[] datagram, long readyNanos, long nowNanos) {
    onLink.add(new Datagram(datagram, readyNanos));
    fill(nowNanos);
  }

  /** From when the next datagram can be taken; {@link EventQueue#NEVER} if none is on its way. */
  long readyNanos() {
    Datagram next = buffered.isEmpty() ? onLink.peek() : buffered.peek();
    return next == null ? EventQueue.NEVER : next.readyNanos;
  }

  /** The next datagram, which must be ready. */
  byte[] take(long nowNanos) {
    fill(nowNanos);
    byte[] datagram = buffered.remove().bytes;
    bufferedBytes -= datagram.length;
    return datagram;
  }

  private void fill(long nowNanos) {
    while (!onLink.isEmpty() && onLink.element().readyNanos <= nowNanos) {
      Datagram arrived = onLink.remove();
      if (bufferedBytes < maxBytes) {
        buffered.add(arrived);
        bufferedBytes += arrived.bytes.length;
      }
    }
  }
}
