package muster.transport.circuit;

import java.util.List;

/**
 * What a message is for. A node sends each class only when those before it have nothing to send.
 */
public enum TrafficClass {
  /** Receipts, inventories and all that a unit and its hub say. Only the last arrive in order. */
  CONTROL(0),
  /** Small answers to pulls, for which a proof is waiting. */
  REPAIR(1),
  /** New records on their way to every hub, relayed ones too. */
  LIVE(2),
  /** Catching up, sampling and attachments. It keeps a small share however busy the others are. */
  BULK(3);

  static final List<TrafficClass> ALL = List.of(values());

  /** Its place in {@link #ALL}, and its number in a packet. */
  final int rank;

  TrafficClass(int rank) {
    this.rank = rank;
  }
}
