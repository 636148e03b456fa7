package muster.lab.timed;

import java.util.ArrayDeque;

/**
 * The one thread that does a node's handshakes. As a real hub's does, it takes the newest first.
 */
final class HandshakeQueue {
  private record Waiting(long sinceNanos, Runnable then) {}

  private final Computer computer;
  private final Processor.Worker thread;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();

  HandshakeQueue(Computer computer) {
    this.computer = computer;
    this.thread = computer.processor.newWorker();
  }

  /** Runs that once this end has done its part, unless the caller has given up by then. */
  void add(Runnable then) {
    waiting.push(new Waiting(computer.nanos(), then));
    thread.run(this::takeNewest);
  }

  private void takeNewest() {
    Waiting newest = waiting.pop();
    if (computer.nanos() - newest.sinceNanos < VirtualConnection.DIAL_LIMIT_NANOS) {
      // A real run does not start until its nodes have connected, however long that takes.
      computer.processor.charge(Cost.HANDSHAKE, computer.nanos() < 0 ? 0 : 1);
      thread.then(newest.then);
    }
  }
}
