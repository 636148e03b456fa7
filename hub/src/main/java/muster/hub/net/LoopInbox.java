package muster.hub.net;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Gives the loop all the messages of one round of the port as one task. Given one by one, each
 * could wake the loop anew. If they take long, the loop turns to its sockets in between, or each
 * step of a unit's handshake would wait for them all.
 */
final class LoopInbox {
  private static final long TURN_NANOS = 10_000_000;

  private final Port port;
  private final Threads threads;

  /** Of the port's thread. */
  private List<Runnable> round = new ArrayList<>();

  /** Of the loop. While any are here, a task is due that goes on with them. */
  private final Queue<Runnable> waiting = new ArrayDeque<>();

  LoopInbox(Port port, Threads threads) {
    this.port = port;
    this.threads = threads;
  }

  /** On the port's thread. */
  void add(Runnable delivery) {
    if (round.isEmpty()) {
      port.afterReading(this::handOver);
    }
    round.add(delivery);
  }

  /** On the loop: runs these once all that came before them has been delivered. */
  void runInTurn(List<Runnable> tasks) {
    boolean idle = waiting.isEmpty();
    waiting.addAll(tasks);
    if (idle) {
      deliver();
    }
  }

  private void handOver() {
    List<Runnable> whole = round;
    round = new ArrayList<>();
    threads.onLoop(() -> runInTurn(whole));
  }

  /** One that throws costs no others, since each has room at the port to give back. */
  private void deliver() {
    long startNanos = System.nanoTime();
    try {
      do {
        waiting.remove().run();
      } while (!waiting.isEmpty() && System.nanoTime() - startNanos < TURN_NANOS);
    } finally {
      if (!waiting.isEmpty() && !threads.loop().isShuttingDown()) {
        var _ = threads.loop().schedule(this::deliver, 0, TimeUnit.NANOSECONDS);
      }
    }
  }
}
