package muster.transport.circuit;

import java.util.ArrayDeque;

/** The circuits that have packets of one class to send, and take turns at it. */
final class TurnQueue {
  /**
   * A circuit keeps its turn for this long, so that messages finish one by one and not together.
   */
  private static final int PACKETS_IN_A_TURN = 8;

  /** The largest bundles at a peak take one turn. */
  private static final int PACKETS_IN_A_LIVE_TURN = 32;

  final TrafficClass trafficClass;
  private final int bit;
  private final int mostPackets;
  private final ArrayDeque<Circuit> circuits = new ArrayDeque<>(1);
  private int packetsInTurn;

  /** For what a hub says to its units, which does not queue with what it says to other hubs. */
  static TurnQueue forAnswers() {
    return new TurnQueue(TrafficClass.CONTROL, TrafficClass.ALL.size());
  }

  TurnQueue(TrafficClass trafficClass) {
    this(trafficClass, trafficClass.rank);
  }

  private TurnQueue(TrafficClass trafficClass, int number) {
    this.trafficClass = trafficClass;
    this.bit = 1 << number;
    this.mostPackets =
        trafficClass == TrafficClass.LIVE ? PACKETS_IN_A_LIVE_TURN : PACKETS_IN_A_TURN;
  }

  /** Adds a circuit, if it wants a turn and is not yet waiting for one. */
  void offer(Circuit circuit) {
    if ((circuit.scheduledClasses & bit) == 0 && circuit.sender.wants(trafficClass)) {
      circuit.scheduledClasses |= bit;
      circuits.add(circuit);
    }
  }

  /** Brings a circuit that still wants its turn to the front, if there is one. */
  boolean isWanted() {
    for (Circuit first; (first = circuits.peek()) != null; ) {
      if (!first.isClosed() && first.sender.wants(trafficClass)) {
        return true;
      }
      circuits.remove().scheduledClasses &= ~bit;
      packetsInTurn = 0;
    }
    return false;
  }

  /** Has the circuit at the front send one packet, and returns it. */
  Circuit sendPacket(long nowMicros) {
    Circuit circuit = circuits.getFirst();
    circuit.sender.sendPacket(trafficClass, 0, nowMicros);
    if (++packetsInTurn == mostPackets) {
      packetsInTurn = 0;
      circuits.add(circuits.remove());
    }
    return circuit;
  }
}
