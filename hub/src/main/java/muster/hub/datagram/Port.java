package muster.hub.datagram;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import muster.client.datagram.Packet;
import muster.client.datagram.Secrets;
import muster.client.datagram.Tally;

/** A hub's UDP socket, and the thread that runs every circuit on it. */
public final class Port implements AutoCloseable {
  private static final Logger LOG = System.getLogger("muster.hub.net");

  /** Enough for a pause of 100 ms at 20,000 records a second. */
  private static final int WANTED_BUFFER_BYTES = 4 << 20;

  /**
   * While there is traffic the thread works in rounds, since waking it and those it feeds for each
   * packet would cost more than the packet does.
   */
  private static final long ROUND_NANOS = 1_500_000;

  private static final long MAX_HELD_BYTES = 8 << 20;
  private static final int MAX_READS_IN_A_ROUND = 512;
  private static final long MAX_SLEEP_MILLIS = 60_000;

  private final DatagramChannel socket;
  private final Selector selector;
  private final DatagramHooks hooks;
  private final Thread thread;
  private final ByteBuffer in = ByteBuffer.allocate(Packet.MAX_BYTES);
  private final Map<Integer, Line> lines = new HashMap<>();

  private final Agenda agenda = new Agenda();

  /** What a round has brought for other threads. */
  private final Queue<Runnable> handovers = new ArrayDeque<>();

  /** Each line's backlog has a bound, and this thread waits for nothing on its way to them. */
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  private final AtomicBoolean asleep = new AtomicBoolean();
  private final AtomicLong heldBytes = new AtomicLong();
  private volatile boolean closed;

  /** Opens the socket. Nothing can be sent or received before {@link #bind}. */
  public Port(DatagramHooks hooks, Thread.UncaughtExceptionHandler failed) throws IOException {
    this.hooks = hooks;
    this.socket = DatagramChannel.open();
    this.selector = Selector.open();
    socket.setOption(StandardSocketOptions.SO_RCVBUF, WANTED_BUFFER_BYTES);
    socket.setOption(StandardSocketOptions.SO_SNDBUF, WANTED_BUFFER_BYTES);
    socket.configureBlocking(false).register(selector, SelectionKey.OP_READ);
    this.thread =
        Thread.ofPlatform()
            .name("datagrams")
            .daemon()
            .uncaughtExceptionHandler(failed)
            .unstarted(this::work);
  }

  public void bind(InetSocketAddress address) throws IOException {
    socket.bind(address);
    if (socket.getOption(StandardSocketOptions.SO_RCVBUF) < WANTED_BUFFER_BYTES) {
      LOG.log(
          Logger.Level.WARNING,
          "The system gives datagrams a small buffer, so more will be sent twice under heavy load."
              + " Set the sysctls net.core.rmem_max and net.core.wmem_max to "
              + WANTED_BUFFER_BYTES);
    }
    thread.start();
  }

  /**
   * Counts messages that have been received and wait. While too many do, the socket is not read.
   */
  public void hold(int bytes) {
    heldBytes.addAndGet(bytes);
  }

  public void release(int bytes) {
    heldBytes.addAndGet(-bytes);
  }

  /**
   * For a listener: runs the task once the socket has been read. Work that is given to another
   * thread then wakes it once in a round, and not for each message.
   */
  public void afterReading(Runnable handover) {
    handovers.add(handover);
  }

  /**
   * Starts a circuit, in place of any earlier one with that number.
   *
   * @param number a hub's id, or a higher number for a unit's connection
   */
  public Line open(
      int self,
      int number,
      SocketAddress address,
      Secrets secrets,
      Tally tally,
      Line.Listener listener) {
    Line line = new Line(this, self, number, address, secrets, tally, listener);
    run(() -> {
      Line replaced = lines.put(number, line);
      if (replaced != null) {
        replaced.end();
      }
    });
    return line;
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
    socket.close();
  }

  static long nowMillis() {
    return System.nanoTime() / 1_000_000;
  }

  DatagramHooks hooks() {
    return hooks;
  }

  void run(Runnable task) {
    tasks.add(task);
    if (asleep.get() && asleep.getAndSet(false)) {
      selector.wakeup();
    }
  }

  void remove(Line line) {
    lines.remove(line.number, line);
  }

  /** Has the line polled in this round. */
  void stir(Line line) {
    agenda.stir(line.item);
  }

  void transmit(ByteBuffer packet, SocketAddress address) {
    try {
      socket.send(packet, address);
    } catch (IOException _) {
      // No route, like a full buffer, is one more way to lose a packet.
    }
  }

  private void work() {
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
    boolean behind = heldBytes.get() > MAX_HELD_BYTES;
    while (!behind && reads < MAX_READS_IN_A_ROUND && read()) {
      reads++;
    }
    busy |= runAll(tasks);
    runAll(handovers);
    busy |= behind || reads > 0;
    long dueAtMillis = Math.min(agenda.work(nowMillis()), nowMillis() + MAX_SLEEP_MILLIS);
    if (!busy) {
      sleepUntil(dueAtMillis);
    } else if (reads < MAX_READS_IN_A_ROUND) {
      LockSupport.parkNanos(ROUND_NANOS);
    }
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
    SocketAddress source = socket.receive(in.clear());
    if (source == null) {
      return false;
    }
    Line line = in.flip().limit() < Packet.MIN_BYTES ? null : lines.get(Packet.sender(in));
    if (line != null) {
      hooks.arriving(line.number, in, packet -> arrived(line, packet, source));
    }
    return true;
  }

  private void arrived(Line line, ByteBuffer packet, SocketAddress source) {
    if (Thread.currentThread().equals(thread)) {
      line.receive(packet, source);
    } else {
      run(() -> line.receive(packet, source));
    }
  }

  private void sleepUntil(long millis) throws IOException {
    asleep.set(true);
    if (tasks.isEmpty()) {
      selector.select(_ -> {}, Math.max(1, millis - nowMillis()));
    }
    asleep.set(false);
  }
}
