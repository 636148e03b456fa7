package muster.lab.link;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs tasks when they are due, on a thread of its own. That works in ticks, since waking for each
 * packet would cost more than the hub spends on it. Tasks that are due together keep their order.
 */
public final class DelayLine {
  private static final long TICK_NANOS = 500_000;

  private record Delayed(long dueNanos, long number, Runnable task) {}

  private final PriorityQueue<Delayed> waiting =
      new PriorityQueue<>(
          Comparator.comparingLong(Delayed::dueNanos).thenComparingLong(Delayed::number));
  private long added;

  public synchronized void add(long dueNanos, Runnable task) {
    if (added == 0) {
      Thread.ofPlatform().name("lab-datagrams").daemon().start(this::work);
    }
    waiting.add(new Delayed(dueNanos, added++, task));
    notifyAll();
  }

  private void work() {
    try {
      while (true) {
        takeDue().forEach(Runnable::run);
        LockSupport.parkNanos(TICK_NANOS);
      }
    } catch (InterruptedException _) {
      // The process is ending.
    }
  }

  private synchronized List<Runnable> takeDue() throws InterruptedException {
    while (waiting.isEmpty()) {
      wait();
    }
    List<Runnable> due = new ArrayList<>();
    long nowNanos = System.nanoTime();
    while (!waiting.isEmpty() && waiting.element().dueNanos() <= nowNanos) {
      due.add(waiting.remove().task());
    }
    return due;
  }
}
