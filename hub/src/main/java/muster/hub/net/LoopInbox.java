package muster.hub.net;

import io.netty.channel.EventLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import muster.protocol.runner.WorkOrder;
import muster.protocol.runner.WorkOrder.Kind;
import muster.protocol.runner.WorkOrder.Task;

/**
 * Where messages wait for the loop, which takes them by the {@link WorkOrder}. It serves its
 * sockets and timers between turns. No message may reach it by another way, or that would go ahead
 * of all these. Safe on any thread.
 */
public final class LoopInbox {
  /** Shorter turns delay saves on full cores. See journal/order-on-full-cores.md. */
  static final long TURN_NANOS = 300_000_000;

  private final EventLoop loop;
  private final Queue<Task> arrived = new ConcurrentLinkedQueue<>();

  /** Whether the loop has a turn to come, or is in one. */
  private final AtomicBoolean due = new AtomicBoolean();

  volatile LongConsumer farBehind = _ -> {};

  /** Of the loop. */
  private final WorkOrder order = new WorkOrder(micros -> farBehind.accept(micros));

  LoopInbox(EventLoop loop) {
    this.loop = loop;
  }

  public void add(Kind kind, Runnable work) {
    arrived.add(new Task(kind, System.nanoTime(), work));
    wake();
  }

  /** On the port's thread. Otherwise each message of a round could wake the loop anew. */
  void addAfterReading(Port port, Kind kind, Runnable work) {
    arrived.add(new Task(kind, System.nanoTime(), work));
    port.afterReading(this::wake);
  }

  private void wake() {
    if (!due.get() && !due.getAndSet(true)) {
      Threads.runOn(loop, this::takeTurn);
    }
  }

  /** One that throws costs no others, since each has room at the port to give back. */
  private void takeTurn() {
    boolean emptied = false;
    try {
      emptied = workUntil(System.nanoTime() + TURN_NANOS);
    } finally {
      if (emptied) {
        due.set(false);
        if (!arrived.isEmpty()) {
          wake();
        }
      } else if (!loop.isShuttingDown()) {
        // Unlike a plain task, a timer waits until the sockets have been read.
        var _ = loop.schedule(this::takeTurn, 0, TimeUnit.NANOSECONDS);
      }
    }
  }

  /** Says whether all was done by then. */
  private boolean workUntil(long endNanos) {
    for (long nanos = System.nanoTime(); nanos - endNanos < 0; nanos = System.nanoTime()) {
      for (Task task = arrived.poll(); task != null; task = arrived.poll()) {
        order.add(task);
      }
      Runnable next = order.next(nanos);
      if (next == null) {
        return true;
      }
      next.run();
    }
    return false;
  }
}
