package muster.protocol.unit;

import java.util.List;
import muster.proof.log.Run;
import muster.protocol.wire.Message;
import muster.transport.circuit.ProgressWatch;

/** Something that happened to a unit. Links are numbered by {@link UnitEffect.Dial}. */
public sealed interface UnitEvent {
  /** Time has passed, or the log has synced more records. It is also the first event. */
  record Tick() implements UnitEvent {}

  /** The hub's machine has taken the connection, and the handshake is under way. */
  record Reached(long link) implements UnitEvent {}

  record Received(long link, Message message) implements UnitEvent {}

  /**
   * Since the link opened, so many bytes of messages, whole or not, have crossed it each way.
   *
   * @param roundTripMillis as the transport measures it, with no part in it of the hub's disk
   */
  record Moved(long link, long sentBytes, long receivedBytes, long roundTripMillis)
      implements UnitEvent {
    public Moved(long link, ProgressWatch.Totals totals) {
      this(link, totals.sentBytes(), totals.receivedBytes(), totals.roundTripMillis());
    }
  }

  /** That link's hub has so many bytes of the unit's unsaved files. */
  record Uploaded(long link, long bytes) implements UnitEvent {}

  /** The link could not be made, or has ended. */
  record Closed(long link, String reason) implements UnitEvent {}

  /** For that long, try to learn that the unit stands at the end of its saved log. */
  record Settle(long forMillis) implements UnitEvent {}

  /** These have come by hand. Each run is a whole branch of the roster. */
  record Carried(List<Run> rosters, List<CarriedReceipts> receipts) implements UnitEvent {}

  /** Use only these hubs from now on, home first. With none, the unit only queues. */
  record UseHubs(List<Integer> hubs) implements UnitEvent {}
}
