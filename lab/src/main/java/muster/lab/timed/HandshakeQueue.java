package muster.lab.timed;

import java.util.ArrayDeque;

/**
 * The one thread that does a node's handshakes. As a real hub's does, it takes the newest first,
 * and those of hubs in turn with the rest.
 */
final class HandshakeQueue {
  private record Waiting(long sinceNanos, Runnable then) {}

  private final Computer computer;
  private final Processor.Worker thread;
  private final ArrayDeque<Waiting> hubs = new ArrayDeque<>();
  private final ArrayDeque<Waiting> units = new ArrayDeque<>();
  private boolean hubWentLast;

  HandshakeQueue(Computer computer) {
    this.computer = computer;
    this.thread = computer.processor.newWorker();
  }

  /** Runs that once this end has done its part, unless the caller has given up by then. */
  void add(Computer other, Runnable then) {
    (other.id.isHub() ? hubs : units).push(new Waiting(computer.nanos(), then));
    thread.run(this::takeNewest);
  }

  private void takeNewest() {
    hubWentLast = units.isEmpty() || (!hubWentLast && !hubs.isEmpty());
    Waiting newest = (hubWentLast ? hubs : units).pop();
    if (computer.nanos() - newest.sinceNanos < VirtualConnection.DIAL_LIMIT_NANOS) {
      // A real run does not start until its nodes have connected, however long that takes.
      computer.processor.charge(Cost.HANDSHAKE, computer.nanos() < 0 ? 0 : 1);
      thread.then(newest.then);
    }
  }
}
