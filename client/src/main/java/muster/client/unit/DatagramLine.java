package muster.client.unit;

import java.io.Closeable;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.PortUnreachableException;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import muster.client.datagram.Circuit;
import muster.client.datagram.Packet;
import muster.client.datagram.Parcel;
import muster.client.datagram.Secrets;
import muster.client.datagram.Tally;

/**
 * A unit's end of a circuit, on a UDP socket of its own. One thread sends, one receives, and one
 * keeps the time.
 */
final class DatagramLine implements Closeable {
  private static final long FIRST_PROBE_GAP_MILLIS = 500;
  private static final long MAX_PROBE_GAP_MILLIS = 60_000;

  private final DatagramSocket socket;
  private final Circuit circuit;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition room = lock.newCondition();
  private final Condition sooner = lock.newCondition();

  /** What the last packet has completed. */
  private final ArrayDeque<byte[]> arrived = new ArrayDeque<>();

  private final byte[] in = new byte[Packet.MAX_BYTES];
  private long alarmAtMillis = Long.MAX_VALUE;
  private long probeAtMillis = Long.MIN_VALUE;
  private long probeGapMillis = FIRST_PROBE_GAP_MILLIS;
  private boolean held;

  /**
   * @param number the line's number at the hub
   */
  DatagramLine(int number, SocketAddress hub, Secrets secrets) throws IOException {
    circuit = new Circuit(number, secrets, new Tally(), this::transmit, arrived::add);
    socket = new DatagramSocket();
    try {
      socket.connect(hub);
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  /** Whether it has proved worth using. Until then, each call may probe, less and less often. */
  boolean isProven() {
    lock.lock();
    try {
      if (!circuit.isUseful() && nowMillis() >= probeAtMillis) {
        probeAtMillis = nowMillis() + probeGapMillis;
        probeGapMillis = Math.min(2 * probeGapMillis, MAX_PROBE_GAP_MILLIS);
        circuit.probe(nowMillis());
        poll();
      }
      return circuit.isUseful();
    } finally {
      lock.unlock();
    }
  }

  /** Waits until the hub wants more and all earlier frames have left. */
  void send(byte[] frame) throws InterruptedException {
    lock.lock();
    try {
      while (held || circuit.hasBacklog()) {
        room.await();
      }
      circuit.offer(new Parcel(frame, true, true), nowMillis());
      poll();
    } finally {
      lock.unlock();
    }
  }

  void hold(boolean wanted) {
    lock.lock();
    try {
      held = wanted;
      room.signal();
    } finally {
      lock.unlock();
    }
  }

  /** The next frame. It throws once the line is closed. */
  byte[] receive() throws IOException {
    while (arrived.isEmpty()) {
      DatagramPacket packet = new DatagramPacket(in, in.length);
      try {
        socket.receive(packet);
      } catch (PortUnreachableException _) {
        // Anyone can send that notice. The TLS connection says whether the hub has gone.
        continue;
      }
      if (packet.getLength() >= Packet.MIN_BYTES) {
        take(ByteBuffer.wrap(in, 0, packet.getLength()));
      }
    }
    return arrived.remove();
  }

  /** Sends again what is lost, and acknowledges what has come, until it is interrupted. */
  void keepTime() throws InterruptedException {
    lock.lock();
    try {
      while (true) {
        poll();
        alarmAtMillis = Math.min(circuit.dueAtMillis(), nowMillis() + MAX_PROBE_GAP_MILLIS);
        var _ = sooner.await(Math.max(1, alarmAtMillis - nowMillis()), TimeUnit.MILLISECONDS);
      }
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void close() {
    socket.close();
  }

  private void take(ByteBuffer packet) {
    lock.lock();
    try {
      circuit.receive(packet, nowMillis());
      poll();
    } finally {
      lock.unlock();
    }
  }

  private void poll() {
    circuit.poll(nowMillis());
    if (circuit.dueAtMillis() < alarmAtMillis) {
      sooner.signal();
    }
    if (!held && !circuit.hasBacklog()) {
      room.signal();
    }
  }

  private void transmit(ByteBuffer packet) {
    try {
      socket.send(new DatagramPacket(packet.array(), packet.arrayOffset(), packet.limit()));
    } catch (IOException _) {
      // No route, like a full buffer, is one more way to lose a packet.
    }
  }

  private static long nowMillis() {
    return System.nanoTime() / 1_000_000;
  }
}
