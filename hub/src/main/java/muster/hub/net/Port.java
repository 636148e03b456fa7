package muster.hub.net;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Selector;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import muster.io.os.TimeSlice;
import muster.protocol.wire.Wire;
import muster.transport.circuit.Circuit;
import muster.transport.circuit.Endpoint;
import muster.transport.circuit.Packet;
import muster.transport.circuit.Protection;
import muster.transport.circuit.Tally;
import muster.transport.flow.LinkState;
import muster.transport.flow.RoundPace;
import muster.transport.mesh.Mesh;
import org.jspecify.annotations.Nullable;

/** A hub's UDP socket, and the thread that runs every circuit on it. */
public final class Port implements AutoCloseable {
  private static final Logger LOG = System.getLogger("muster.hub.net");

  /**
   * While there is traffic the thread works in rounds, since waking it and those it feeds for each
   * packet would cost more than the packet does. On few cores each round also displaces a thread.
   */
  private static final long LEAST_REST_NANOS =
      4_000_000 / Runtime.getRuntime().availableProcessors();

  /**
   * Past this the socket is not read, and the TLS connections' packets are dropped. It is two
   * seconds of a peak, so a hub that lags stops its pushes before it loses any.
   */
  private static final long BEHIND_BYTES = 32 << 20;

  /** Past this, so are packets that were let in earlier and have waited for this thread. */
  private static final long FULL_BYTES = BEHIND_BYTES + UdpSockets.WANTED_BUFFER_BYTES;

  /** Only one packet that completes a great many messages can take it past this. */
  private static final long FLOODED_BYTES = FULL_BYTES + 2L * Wire.MAX_FRAME_BYTES;

  /** About what a waiting message takes beyond its own size. */
  static final int MESSAGE_OVERHEAD_BYTES = 256;

  private static final int MAX_READS_IN_A_ROUND = 512;
  private static final long MAX_SLEEP_MICROS = 1_000_000;

  /** Takes broadcast messages, on the port's thread. */
  interface BroadcastListener {
    /** As {@link Mesh.Listener#broadcast}. */
    void received(int neighbour, int origin, ByteBuffer message);
  }

  private record Waiting(BooleanSupplier ready, Runnable task) {}

  private final Selector selector;
  final DatagramHooks hooks;
  private final Thread thread;
  private final ByteBuffer in = ByteBuffer.allocate(Packet.MAX_BYTES);
  private final IntObjectMap<CircuitHandle> lines = new IntObjectHashMap<>();
  private final Tally tally = new Tally();
  private final RoundPace pace = new RoundPace();
  private final Mesh mesh;
  final Unsent unsent;
  private final List<Waiting> conditional = new ArrayList<>();

  /** What a round has brought for other threads. */
  private final Queue<Runnable> handovers = new ArrayDeque<>();

  /** Each circuit's queues have a bound, and this thread waits for nothing on its way to them. */
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  private final AtomicBoolean asleep = new AtomicBoolean();
  private final AtomicLong heldBytes = new AtomicLong();
  private final AtomicLong leastWaitMicros = new AtomicLong(Long.MAX_VALUE);
  private volatile BroadcastListener broadcasts = (_, _, _) -> {};
  private volatile LinkState state = LinkState.UNMEASURED;
  private volatile UdpSockets sockets;
  private volatile boolean restsLong;
  private volatile boolean closed;

  /** Opens the socket. Nothing can be sent or received before {@link #bind}. */
  public Port(DatagramHooks hooks, Thread.UncaughtExceptionHandler failed) throws IOException {
    this.hooks = hooks;
    this.selector = Selector.open();
    this.sockets = new UdpSockets(selector);
    Mesh.Listener listener =
        new Mesh.Listener() {
          @Override
          public void broadcast(int neighbour, int origin, ByteBuffer message) {
            if (!isFlooded()) {
              broadcasts.received(neighbour, origin, message);
            }
          }

          @Override
          public @Nullable ByteBuffer relayed(ByteBuffer payload) {
            return hooks.relayed(payload);
          }
        };
    this.mesh = new Mesh(Wire.MAX_FRAME_BYTES, tally, new SecureRandom(), listener, nowMicros());
    this.unsent = new Unsent(mesh.endpoint());
    this.thread =
        Thread.ofPlatform()
            .name("datagrams")
            .daemon()
            .uncaughtExceptionHandler(failed)
            .unstarted(this::work);
  }

  /** A second call moves the port. Circuits go on, as they do when a router gives another. */
  public void bind(InetSocketAddress address) throws IOException {
    if (sockets.isBound()) {
      moveTo(address);
      return;
    }
    sockets.bind(address);
    if (sockets.hasSmallBuffer()) {
      LOG.log(
          Logger.Level.WARNING,
          "The system gives datagrams a small buffer, so more will be sent twice under heavy load."
              + " Set the sysctls net.core.rmem_max and net.core.wmem_max to "
              + UdpSockets.WANTED_BUFFER_BYTES);
    }
    thread.start();
  }

  private void moveTo(InetSocketAddress address) throws IOException {
    UdpSockets spare = new UdpSockets(selector);
    try {
      UdpSockets bound = spare;
      bound.bind(address);
      spare = sockets;
      sockets = bound;
    } finally {
      spare.close();
      CompletableFuture.runAsync(this::freeClosedSockets, this::run)
          .completeOnTimeout(null, MAX_SLEEP_MICROS, TimeUnit.MICROSECONDS)
          .join();
    }
  }

  /** A closed socket keeps its port until the next selection, and a busy thread makes none. */
  private void freeClosedSockets() {
    try {
      selector.selectNow(_ -> {});
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Counts a message that has been received and waits. While too many do, no packet is taken. */
  public void hold(int bytes) {
    heldBytes.addAndGet(bytes + MESSAGE_OVERHEAD_BYTES);
  }

  public void release(int bytes) {
    heldBytes.addAndGet(-bytes - MESSAGE_OVERHEAD_BYTES);
  }

  /**
   * For a listener: runs the task once the socket has been read. Work that is given to another
   * thread then wakes it once in a round, and not for each message.
   */
  public void afterReading(Runnable handover) {
    handovers.add(handover);
  }

  void onBroadcast(BroadcastListener listener) {
    broadcasts = listener;
  }

  /**
   * Starts a circuit. Its listener is called on this thread.
   *
   * @param address where the other end should be, if that is known
   * @param tunnel sends a packet inside the TLS connection
   */
  public CircuitHandle open(
      Remote remote,
      @Nullable SocketAddress address,
      Protection protection,
      Consumer<byte[]> tunnel,
      Circuit.Listener listener) {
    CircuitHandle line = new CircuitHandle(this, remote, protection.circuitId(), tunnel);
    run(() -> {
      lines.putIfAbsent(line.id, line);
      line.open(mesh, protection, address, listener);
    });
    return line;
  }

  public void forward(int origin, List<Integer> hubs, byte[] message) {
    run(() -> mesh.forward(origin, hubs, message, nowMicros()));
  }

  public void broadcast(int self, List<Integer> hubs, int awaited, byte[] message) {
    run(() -> mesh.broadcast(self, hubs, awaited, message, nowMicros()));
  }

  /** Ends a long rest, so that what has been queued leaves now. */
  void flush() {
    if (restsLong) {
      LockSupport.unpark(thread);
    }
  }

  /** It takes effect in the next round, for which the thread is not woken. */
  public void advise(Mesh.Advice advice) {
    tasks.add(() -> mesh.advise(advice));
  }

  /** A message has waited this long for the node. */
  public void waited(long micros) {
    leastWaitMicros.accumulateAndGet(micros, Math::min);
  }

  public LinkState state() {
    return state;
  }

  public Tally tally() {
    return tally;
  }

  /** Returns once the port is free. */
  @Override
  public void close() throws IOException {
    closed = true;
    selector.wakeup();
    try {
      thread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    selector.close();
    sockets.close();
  }

  static long nowMicros() {
    return System.nanoTime() / 1_000;
  }

  boolean isBehind() {
    return heldBytes.get() > BEHIND_BYTES;
  }

  boolean isFull() {
    return heldBytes.get() > FULL_BYTES;
  }

  /** Whether the packet that is being read has brought more than an honest one could. */
  boolean isFlooded() {
    return heldBytes.get() > FLOODED_BYTES;
  }

  Endpoint endpoint() {
    return mesh.endpoint();
  }

  void runWhen(BooleanSupplier ready, Runnable task) {
    run(() -> conditional.add(new Waiting(ready, task)));
  }

  void run(Runnable task) {
    tasks.add(task);
    if (asleep.get() && asleep.getAndSet(false)) {
      selector.wakeup();
    }
  }

  void remove(CircuitHandle line) {
    lines.remove(line.id, line);
  }

  /** As {@link UdpSockets#sourceFor}, on the port's thread. */
  @Nullable InetAddress sourceFor(InetAddress local, InetSocketAddress caller) {
    return sockets.sourceFor(local, caller);
  }

  boolean isItsThread() {
    return Thread.currentThread().equals(thread);
  }

  /** As {@link UdpSockets#send}. */
  boolean send(ByteBuffer packet, @Nullable InetAddress source, SocketAddress target) {
    return sockets.send(packet, source, target);
  }

  private void work() {
    TimeSlice.shorten();
    try {
      while (!closed) {
        round();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void round() throws IOException {
    // First, so that what is sent to many leaves in the order in which it was given.
    boolean busy = runAll(tasks);
    int reads = 0;
    while (!isBehind() && reads < MAX_READS_IN_A_ROUND && read()) {
      reads++;
    }
    busy |= runAll(tasks);
    runAll(handovers);
    busy |= isBehind() || reads > 0;
    mesh.waited(leastWaitMicros.getAndSet(Long.MAX_VALUE));

    busy |= unsent.retry();
    long dueAtMicros = mesh.poll(nowMicros());
    state = mesh.state();
    conditional.removeIf(Port::runIfReady);
    if (!busy) {
      sleep(
          Math.ceilDiv(Math.min(dueAtMicros, nowMicros() + MAX_SLEEP_MICROS) - nowMicros(), 1_000));
    } else if (reads < MAX_READS_IN_A_ROUND) {
      long restNanos = Math.max(LEAST_REST_NANOS, pace.restNanos(state));
      restsLong = pace.isSlow();
      LockSupport.parkNanos(restNanos);
    }
  }

  private static boolean runIfReady(Waiting waiting) {
    boolean ready = waiting.ready().getAsBoolean();
    if (ready) {
      waiting.task().run();
    }
    return ready;
  }

  /** Says whether there were any. */
  private static boolean runAll(Queue<Runnable> queue) {
    boolean any = !queue.isEmpty();
    for (Runnable next = queue.poll(); next != null; next = queue.poll()) {
      next.run();
    }
    return any;
  }

  private boolean read() throws IOException {
    SocketAddress source = sockets.receive(in.clear());
    if (source == null) {
      return false;
    }
    CircuitHandle line = lines.get(Packet.circuitId(in.flip()));
    if (line != null) {
      line.arriving(in, source);
    }
    return true;
  }

  private void sleep(long millis) throws IOException {
    asleep.set(true);
    if (tasks.isEmpty()) {
      selector.select(_ -> {}, Math.max(1, millis));
    }
    asleep.set(false);
  }
}
