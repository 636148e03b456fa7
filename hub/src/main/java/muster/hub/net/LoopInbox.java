package muster.hub.net;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Gives the loop all the messages of one round of the port as one task. Given one by one, each
 * could wake the loop anew. Only the port's thread adds.
 */
final class LoopInbox {
  private final Port port;
  private final Threads threads;
  private List<Runnable> deliveries = new ArrayList<>();

  LoopInbox(Port port, Threads threads) {
    this.port = port;
    this.threads = threads;
  }

  void add(Runnable delivery) {
    if (deliveries.isEmpty()) {
      port.afterReading(this::handOver);
    }
    deliveries.add(delivery);
  }

  private void handOver() {
    Iterator<Runnable> round = deliveries.iterator();
    deliveries = new ArrayList<>();
    threads.onLoop(() -> deliver(round));
  }

  /** One that throws costs no others, since each has room at the port to give back. */
  private static void deliver(Iterator<Runnable> round) {
    try {
      while (round.hasNext()) {
        round.next().run();
      }
    } finally {
      if (round.hasNext()) {
        deliver(round);
      }
    }
  }
}
