package muster.client.unit;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import jdk.net.ExtendedSocketOptions;
import muster.io.tls.Tls;
import muster.io.tls.TlsLink;
import muster.proof.codec.MalformedException;
import muster.protocol.wire.PreviousRelease;
import muster.protocol.wire.Wire;
import muster.transport.circuit.Carrier;
import muster.transport.circuit.Circuit;
import muster.transport.circuit.Endpoint;
import muster.transport.circuit.Packet;
import muster.transport.circuit.ProgressWatch;
import muster.transport.circuit.Protection;
import muster.transport.circuit.Tally;
import muster.transport.circuit.TrafficClass;
import muster.transport.circuit.TunnelQueue;
import org.jspecify.annotations.Nullable;

/**
 * A unit's end of a circuit, on a UDP socket of its own. The TLS connection gives it its keys, says
 * when the hub has gone, and carries its packets while datagrams do not get through.
 */
final class CircuitLink implements Connector.Link {

  /** More than a unit's credit lets it queue. */
  private static final int MAX_UNSENT_BYTES = 4 << 20;

  private static final int MAX_WAITING_FRAMES = 8;
  private static final long MAX_SLEEP_MICROS = 60_000_000;
  private static final RandomGenerator TOKENS = new SecureRandom();

  /** What the reader is handed, in order. */
  private sealed interface Arrival {
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Message(byte[] frame) implements Arrival {}

    record Moved(ProgressWatch.Totals totals) implements Arrival {}

    record End() implements Arrival {}
  }

  private interface Job {
    void run() throws IOException, InterruptedException;
  }

  private final TlsLink tls;
  private final DatagramSocket socket;
  private final Endpoint endpoint;
  private final Circuit circuit;
  private final ProgressWatch watch;
  private final Carrier stream = this::tunnel;
  private final Carrier datagrams = this::transmit;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition room = lock.newCondition();
  private final Condition sooner = lock.newCondition();
  private final Condition toTunnel = lock.newCondition();

  /** Is held from a packet's arrival until its messages are handed on, which keeps their order. */
  private final ReentrantLock arriving = new ReentrantLock();

  private final Queue<Arrival> completed = new ArrayDeque<>();
  private final BlockingQueue<Arrival> received = new ArrayBlockingQueue<>(MAX_WAITING_FRAMES);
  private final TunnelQueue tunnelled = new TunnelQueue();
  private final List<Thread> threads = new ArrayList<>();
  private long alarmAtMicros = Long.MAX_VALUE;
  private volatile Consumer<ProgressWatch.Totals> onProgress = _ -> {};
  private volatile @Nullable Exception failure;

  private CircuitLink(TlsLink tls, DatagramSocket socket, Protection protection) {
    this.tls = tls;
    this.socket = socket;
    this.endpoint = Endpoint.forUnit(new Tally(), TOKENS, nowMicros());
    Circuit.Listener listener =
        new Circuit.Listener() {
          @Override
          public void received(TrafficClass trafficClass, byte[] message) {
            completed.add(new Arrival.Message(message));
          }

          @Override
          public void broken(String reason) {
            failure = new MalformedException(reason);
            completed.add(new Arrival.End());
          }
        };
    this.circuit =
        endpoint.open(
            new Circuit.Setup(protection, stream, datagrams, false, Wire.MAX_FRAME_BYTES),
            listener,
            nowMicros());
    this.watch = new ProgressWatch(circuit);
  }

  static Connector.Link over(TlsLink tls, SocketAddress hub, Protection protection)
      throws IOException {
    DatagramSocket socket = new DatagramSocket();
    try {
      if (socket.supportedOptions().contains(ExtendedSocketOptions.IP_DONTFRAGMENT)) {
        socket.setOption(ExtendedSocketOptions.IP_DONTFRAGMENT, true);
      }
      socket.connect(hub);
    } catch (IOException e) {
      socket.close();
      throw e;
    }
    CircuitLink link = new CircuitLink(tls, socket, protection);
    for (Job job : List.<Job>of(link::readTls, link::writeTls, link::readSocket, link::keepTime)) {
      link.threads.add(Thread.ofVirtual().name("unit-link").start(() -> link.run(job)));
    }
    return link;
  }

  @Override
  public void send(List<byte[]> frames) throws IOException {
    lock.lock();
    try {
      for (byte[] frame : frames) {
        while (circuit.queuedBytes(TrafficClass.CONTROL) > MAX_UNSENT_BYTES && !socket.isClosed()) {
          poll();
          room.await();
        }
        if (Wire.isRecordPart(frame)) {
          circuit.resendInOrder();
        }
        if (!Wire.isUploadPart(frame)) {
          circuit.send(TrafficClass.CONTROL, frame, true, nowMicros());
        } else if (circuit.queuedBytes(TrafficClass.BULK) < MAX_UNSENT_BYTES) {
          // Records must not wait for room behind it. An upload that loses a part resumes.
          circuit.send(TrafficClass.BULK, frame, false, nowMicros());
        }
      }
      poll();
    } catch (InterruptedException _) {
      throw interrupted();
    } finally {
      lock.unlock();
    }
    if (failure != null || socket.isClosed()) {
      throw new IOException("the link has ended", failure);
    }
  }

  @Override
  public boolean isOutdated() throws IOException {
    return PreviousRelease.isAfter(Tls.peerVersion(tls.session()));
  }

  @Override
  public boolean isOfPreviousRelease() throws IOException {
    return PreviousRelease.hasVersion(Tls.peerVersion(tls.session()));
  }

  @Override
  public void onProgress(Consumer<ProgressWatch.Totals> listener) {
    onProgress = listener;
  }

  @Override
  public byte[] receive() throws IOException {
    try {
      while (true) {
        switch (received.take()) {
          case Arrival.Message(byte[] frame) -> {
            return frame;
          }
          case Arrival.Moved(ProgressWatch.Totals totals) -> onProgress.accept(totals);
          case Arrival.End() -> {
            if (failure instanceof MalformedException malformed) {
              throw malformed;
            }
            throw failure instanceof IOException ended ? ended : new IOException();
          }
        }
      }
    } catch (InterruptedException _) {
      throw interrupted();
    }
  }

  @Override
  public void close() throws IOException {
    threads.forEach(Thread::interrupt);
    stopSending();
    while (!received.offer(new Arrival.End())) {
      received.clear();
    }
    tls.close();
  }

  private void stopSending() {
    socket.close();
    lock.lock();
    try {
      room.signalAll();
    } finally {
      lock.unlock();
    }
  }

  /** Beside packets, the connection carries only pings and a refusal. */
  private void readTls() throws IOException, InterruptedException {
    while (true) {
      byte[] frame = tls.receive();
      if (Packet.isPacket(frame)) {
        take(ByteBuffer.wrap(frame), stream);
      } else {
        received.put(new Arrival.Message(frame));
      }
    }
  }

  /** A write fails once the hub has closed, and the reader then finds out why it did. */
  private void writeTls() throws InterruptedException {
    while (true) {
      try {
        tls.send(List.of(nextTunnelled()));
      } catch (IOException _) {
        return;
      }
    }
  }

  private byte[] nextTunnelled() throws InterruptedException {
    lock.lock();
    try {
      byte[] packet;
      while ((packet = tunnelled.poll(nowMicros())) == null) {
        toTunnel.await();
      }
      return packet;
    } finally {
      lock.unlock();
    }
  }

  private void readSocket() throws InterruptedException {
    byte[] in = new byte[Packet.MAX_BYTES];
    while (!socket.isClosed()) {
      DatagramPacket packet = new DatagramPacket(in, in.length);
      try {
        socket.receive(packet);
      } catch (IOException _) {
        // Anyone can send a notice of an error. The TLS connection says whether the hub has gone.
        continue;
      }
      take(ByteBuffer.wrap(in, 0, packet.getLength()), datagrams);
    }
  }

  private void keepTime() throws InterruptedException {
    lock.lock();
    try {
      while (!socket.isClosed()) {
        alarmAtMicros = Math.min(poll(), nowMicros() + MAX_SLEEP_MICROS);
        var _ = sooner.await(alarmAtMicros - nowMicros(), TimeUnit.MICROSECONDS);
      }
    } finally {
      lock.unlock();
    }
  }

  private void take(ByteBuffer packet, Carrier from) throws InterruptedException {
    arriving.lockInterruptibly();
    try {
      List<Arrival> arrivals;
      lock.lock();
      try {
        endpoint.receive(packet, from, nowMicros());
        poll();
        ProgressWatch.Totals totals = watch.poll(nowMicros());
        if (totals != null) {
          completed.add(new Arrival.Moved(totals));
        }
        arrivals = List.copyOf(completed);
        completed.clear();
      } finally {
        lock.unlock();
      }
      for (Arrival arrival : arrivals) {
        received.put(arrival);
      }
    } finally {
      arriving.unlock();
    }
  }

  private long poll() {
    long dueAtMicros = endpoint.poll(nowMicros());
    if (dueAtMicros < alarmAtMicros) {
      alarmAtMicros = dueAtMicros;
      sooner.signal();
    }
    if (circuit.queuedBytes(TrafficClass.CONTROL) <= MAX_UNSENT_BYTES) {
      room.signal();
    }
    return dueAtMicros;
  }

  private void tunnel(ByteBuffer packet) {
    tunnelled.add(Carrier.copyOf(packet), nowMicros());
    toTunnel.signal();
  }

  private void transmit(ByteBuffer packet) {
    try {
      socket.send(new DatagramPacket(packet.array(), packet.arrayOffset(), packet.limit()));
    } catch (IOException _) {
      // No route, like a packet too large for the link, is one more way to lose it.
    }
  }

  /** Frames that came before a failure are still received, since one may say why the hub closed. */
  private void run(Job job) {
    try {
      try {
        job.run();
      } catch (IOException | RuntimeException e) {
        failure = e instanceof IOException ? e : new IOException(e);
        stopSending();
        received.put(new Arrival.End());
      }
    } catch (InterruptedException _) {
      // The link has been closed.
    }
  }

  private static long nowMicros() {
    return System.nanoTime() / 1_000;
  }

  private static InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException();
  }
}
