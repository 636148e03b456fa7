package muster.hub.net;

import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import muster.io.os.TimeSlice;

/**
 * The node's event loop, and the pools that keep slow work off it. The pools' queues need no limit
 * of their own, since each connection has only a few tasks in them at a time.
 */
public final class Threads implements AutoCloseable {
  private static final int STOP_SECONDS = 10;

  private final EventLoop loop = eventLoop("node");
  private final LoopInbox inbox = new LoopInbox(loop);

  /** Decodes and checks what units send, in order. */
  final ExecutorService units = pool("units", 1, TimeSlice::shorten);

  final ExecutorService handshakes = pool("handshake", 1);
  final ExecutorService decoders = pool("decode", 3);

  /**
   * Three for each four cores, up to four. Even a single core has one, so that the loop answers its
   * own units while heads are checked.
   */
  final List<ExecutorService> checkers =
      IntStream.range(0, Math.clamp(Runtime.getRuntime().availableProcessors() * 3 / 4, 1, 4))
          .mapToObj(_ -> pool("head-check", 1))
          .toList();

  /** Apart from the bulk donors, so that repairing live traffic never waits for a catch-up. */
  final ExecutorService liveDonors = pool("live-donor", 1);

  final ExecutorService bulkDonors = pool("bulk-donor", 2);

  public Threads() {
    loop.execute(TimeSlice::shorten);
  }

  /** The one thread that runs the node and its connections. */
  public EventLoop loop() {
    return loop;
  }

  /** Runs a task on the loop, unless the loop has stopped. Safe on any thread. */
  public void onLoop(Runnable task) {
    runOn(loop, task);
  }

  /** Where messages wait for the loop. */
  public LoopInbox inbox() {
    return inbox;
  }

  static void runOn(EventLoop loop, Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException e) {
      if (!loop.isShuttingDown()) {
        throw e;
      }
    }
  }

  /** Closes every socket, and waits for reads of the store to finish. */
  @Override
  public void close() {
    loop.parent().shutdownGracefully(0, STOP_SECONDS, TimeUnit.SECONDS).awaitUninterruptibly();
    List.of(units, handshakes, decoders).forEach(ExecutorService::shutdownNow);
    checkers.forEach(ExecutorService::shutdownNow);
    // Interrupting a read would close the store's file.
    liveDonors.close();
    bulkDonors.close();
  }

  private static EventLoop eventLoop(String name) {
    return new MultiThreadIoEventLoopGroup(
            1,
            new DefaultThreadFactory(name, true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory())
        .next();
  }

  private static ExecutorService pool(String name, int threads) {
    return pool(name, threads, () -> {});
  }

  private static ExecutorService pool(String name, int threads, Runnable firstOnEach) {
    ThreadFactory factory = Thread.ofPlatform().name(name + "-", 0).daemon().factory();
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            30,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            work ->
                factory.newThread(() -> {
                  firstOnEach.run();
                  work.run();
                }),
            // The port's thread outlives the pools, and may still give them work.
            new ThreadPoolExecutor.DiscardPolicy());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
