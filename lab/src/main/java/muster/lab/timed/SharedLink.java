package muster.lab.timed;

import muster.lab.scenario.Link;
import muster.lab.scenario.NodeId;
import muster.lab.scenario.Nodes;

/** One direction of a {@link Scenario.Bottleneck}: a queue and a cap, just before the receivers. */
final class SharedLink {
  private final Nodes from;
  private final Nodes to;
  private final NetworkCard.Direction way = new NetworkCard.Direction();
  private final EventQueue arrivals = new EventQueue();

  SharedLink(Nodes from, Nodes to, double mbit) {
    this.from = from;
    this.to = to;
    way.cap.set(mbit, Link.USUAL_BUFFER_MILLIS);
  }

  boolean carries(NodeId sender, NodeId receiver) {
    return from.contains(sender) && to.contains(receiver);
  }

  /** Takes a packet that would have arrived at that time. */
  void add(NetworkCard.Departure packet) {
    arrivals.add(
        packet.arrivalNanos(),
        () -> {
          long passedNanos = way.pass(packet.arrivalNanos(), packet.wireBytes());
          if (passedNanos != EventQueue.NEVER) {
            packet.to().at(passedNanos, packet.arrive());
          }
        });
  }

  long nextNanos() {
    return arrivals.firstNanos();
  }

  /** Passes on what has come before this time. No packet sent later may come sooner. */
  void advance(long untilNanos) {
    while (arrivals.firstNanos() < untilNanos) {
      arrivals.removeFirst().run();
    }
  }
}
