package muster.hub.net;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import muster.io.os.BackgroundJobs;

/**
 * The connections of the node's loop. It flushes each once for a batch of events, and ages them.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Listeners and the sweep have no result.
final class SocketLoop {
  private static final int SWEEP_MILLIS = 500;

  private final Executor tasks;
  private final Set<TlsConnection> open = new HashSet<>();
  private final ArrayDeque<TlsConnection> unflushed = new ArrayDeque<>();
  private boolean flushScheduled;

  /**
   * @param tasks runs a task on that loop, unless it has stopped
   */
  SocketLoop(EventLoop loop, Executor tasks) {

    this.tasks = tasks;
    Duration gap = Duration.ofMillis(SWEEP_MILLIS);
    BackgroundJobs.repeat(loop, "close silent connections", gap, gap, this::sweep);
  }

  void keep(TlsConnection connection) {
    open.add(connection);
    connection
        .channel()
        .closeFuture()
        .addListener(_ -> tasks.execute(() -> open.remove(connection)));
  }

  /** The loop runs tasks after it has read every ready socket, so one flush serves them all. */
  void flushSoon(TlsConnection connection) {
    unflushed.add(connection);
    if (!flushScheduled) {
      flushScheduled = true;
      tasks.execute(this::flush);
    }
  }

  private void flush() {
    flushScheduled = false;
    for (int left = unflushed.size(); left > 0; left--) {
      unflushed.remove().flush();
    }
  }

  private void sweep() {
    List.copyOf(open).forEach(connection -> connection.age(SWEEP_MILLIS));
  }
}
