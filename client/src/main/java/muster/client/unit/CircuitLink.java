package muster.client.unit;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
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
 *
 * <p>The thread that waits in {@link #receive} runs the circuit. It takes all the packets that have
 * come in one round, so the later it runs, the less each costs.
 */
final class CircuitLink implements Connector.Link {

  /** More than a unit's credit lets it queue. */
  private static final int MAX_UNSENT_BYTES = 4 << 20;

  private static final int MAX_PACKETS_IN_A_ROUND = 64;
  private static final long MAX_SLEEP_MICROS = 60_000_000;
  private static final RandomGenerator TOKENS = new SecureRandom();

  /** Stands for the end of the link in a queue of frames, none of which is empty. */
  private static final byte[] END = {};

  private final TlsLink tls;
  private final DatagramChannel socket;
  private final Selector selector;
  private final Endpoint endpoint;
  private final Circuit circuit;
  private final ProgressWatch watch;
  private final Carrier stream = this::tunnel;
  private final Carrier datagrams = this::transmit;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition toTunnel = lock.newCondition();
  private final ByteBuffer in = ByteBuffer.allocate(Packet.MAX_BYTES);
  private final Queue<byte[]> completed = new ArrayDeque<>();
  private final BlockingQueue<byte[]> fromTls = new ArrayBlockingQueue<>(MAX_PACKETS_IN_A_ROUND);
  private final TunnelQueue tunnelled = new TunnelQueue();
  private final List<Thread> threads =
      List.of(
          Thread.ofVirtual().name("unit-tls").unstarted(this::readTls),
          Thread.ofVirtual().name("unit-tls").unstarted(this::writeTls));

  /** When the receiving thread will wake by itself. While it is awake, that is in the past. */
  private long alarmAtMicros = Long.MIN_VALUE;

  private volatile Consumer<ProgressWatch.Totals> onProgress = _ -> {};
  private volatile @Nullable Exception failure;

  private CircuitLink(TlsLink tls, DatagramChannel socket, Protection protection)
      throws IOException {
    this.tls = tls;
    this.socket = socket;
    this.selector = Selector.open();
    this.endpoint = Endpoint.forUnit(new Tally(), TOKENS, nowMicros());
    Circuit.Listener listener =
        new Circuit.Listener() {
          @Override
          public void received(TrafficClass trafficClass, byte[] message) {
            MalformedException.require(message.length > 0, "a message is empty");
            completed.add(message);
          }

          @Override
          public void broken(String reason) {
            failure = new MalformedException(reason);
            completed.add(END);
            selector.wakeup();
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
    DatagramChannel socket = DatagramChannel.open();
    try {
      if (socket.supportedOptions().contains(ExtendedSocketOptions.IP_DONTFRAGMENT)) {
        socket.setOption(ExtendedSocketOptions.IP_DONTFRAGMENT, true);
      }
      socket.connect(hub).configureBlocking(false);
      CircuitLink link = new CircuitLink(tls, socket, protection);
      socket.register(link.selector, SelectionKey.OP_READ);
      link.threads.forEach(Thread::start);
      return link;
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  @Override
  public boolean hasRoom() {
    lock.lock();
    try {
      return circuit.queuedBytes(TrafficClass.CONTROL) <= MAX_UNSENT_BYTES;
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void send(List<byte[]> frames) throws IOException {
    if (failure != null || !socket.isOpen()) {
      throw new IOException("the link has ended", failure);
    }
    lock.lock();
    try {
      for (byte[] frame : frames) {
        if (!Wire.isUploadPart(frame)) {
          circuit.send(TrafficClass.CONTROL, frame, true, nowMicros());
        } else if (circuit.queuedBytes(TrafficClass.BULK) < MAX_UNSENT_BYTES) {
          // Records must not wait for room behind it. An upload that loses a part resumes.
          circuit.send(TrafficClass.BULK, frame, false, nowMicros());
        }
      }
      if (endpoint.poll(nowMicros()) < alarmAtMicros) {
        alarmAtMicros = Long.MIN_VALUE;
        selector.wakeup();
      }
    } finally {
      lock.unlock();
    }
  }

  @Override
  public boolean isOutdated() throws IOException {
    return PreviousRelease.isAfter(Tls.peerVersion(tls.session()));
  }

  @Override
  public void onProgress(Consumer<ProgressWatch.Totals> listener) {
    onProgress = listener;
  }

  @Override
  public byte[] receive() throws IOException {
    byte[] frame;
    while ((frame = nextOrSleep()) == null) {
      ProgressWatch.Totals totals = takePackets();
      if (totals != null) {
        onProgress.accept(totals);
      }
    }
    if (frame.length > 0) {
      return frame;
    }
    if (failure instanceof MalformedException malformed) {
      throw malformed;
    }
    throw failure instanceof IOException ended ? ended : new IOException();
  }

  @Override
  public void close() throws IOException {
    threads.forEach(Thread::interrupt);
    try (tls;
        socket) {
      selector.close();
    }
  }

  /** With no frame at hand, it sends what is due, and waits for a packet or for the next alarm. */
  private byte @Nullable [] nextOrSleep() throws IOException {
    long sleepMicros;
    lock.lock();
    try {
      if (!completed.isEmpty()) {
        return completed.element().length == 0 ? END : completed.remove();
      }
      alarmAtMicros = Math.min(endpoint.poll(nowMicros()), nowMicros() + MAX_SLEEP_MICROS);
      sleepMicros = alarmAtMicros - nowMicros();
    } finally {
      lock.unlock();
    }
    try {
      selector.select(_ -> {}, Math.max(1, Math.ceilDiv(sleepMicros, 1_000)));
    } catch (ClosedSelectorException _) {
      return END;
    }
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException();
    }
    return null;
  }

  /** Beside packets, the connection carries only pings and a refusal. */
  private ProgressWatch.@Nullable Totals takePackets() {
    lock.lock();
    try {
      alarmAtMicros = Long.MIN_VALUE;
      for (int left = MAX_PACKETS_IN_A_ROUND; left > 0 && readDatagram(); left--) {
        endpoint.receive(in.flip(), datagrams, nowMicros());
      }
      for (int left = fromTls.size(); left > 0; left--) {
        byte[] frame = fromTls.remove();
        if (frame.length > 0 && Packet.isPacket(frame)) {
          endpoint.receive(ByteBuffer.wrap(frame), stream, nowMicros());
        } else {
          completed.add(frame);
        }
      }
      long _ = endpoint.poll(nowMicros());
      return watch.poll(nowMicros());
    } finally {
      lock.unlock();
    }
  }

  private boolean readDatagram() {
    try {
      return socket.receive(in.clear()) != null;
    } catch (IOException _) {
      // Anyone can send a notice of an error. The TLS connection says whether the hub has gone.
      return false;
    }
  }

  /** Frames that came before a failure are still received, since one may say why the hub closed. */
  private void readTls() {
    try {
      byte[] frame;
      do {
        try {
          frame = tls.receive();
        } catch (IOException | RuntimeException e) {
          failure = e instanceof IOException ? e : new IOException(e);
          frame = END;
        }
        fromTls.put(frame);
        selector.wakeup();
      } while (frame.length > 0);
    } catch (InterruptedException _) {
      // The link has been closed.
    }
  }

  private void writeTls() {
    try {
      while (true) {
        tls.send(List.of(nextTunnelled()));
      }
    } catch (IOException | InterruptedException _) {
      // One end has closed. If it was the hub, the reader finds out why.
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

  private void tunnel(ByteBuffer packet) {
    tunnelled.add(Carrier.copyOf(packet), nowMicros());
    toTunnel.signal();
  }

  private void transmit(ByteBuffer packet) {
    try {
      int _ = socket.write(packet.slice(0, packet.limit()));
    } catch (IOException _) {
      // No route, like a full buffer or a packet too large for the link, is one more way to lose
      // it.
    }
  }

  private static long nowMicros() {
    return System.nanoTime() / 1_000;
  }
}
