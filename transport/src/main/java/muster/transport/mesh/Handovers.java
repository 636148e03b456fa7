package muster.transport.mesh;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import muster.transport.circuit.Outgoing;

/**
 * The chunks that relays have been asked to pass on, until the hubs behind them confirm it. A relay
 * that has stopped or withholds would otherwise leave all those hubs to pull from the origin.
 */
final class Handovers {
  /** Beyond the round trips and the known waits: a resend, and the confirmation's own delay. */
  private static final long MARGIN_MICROS = 3 * Confirmations.DELAY_MICROS;

  /** By then, and after as many round trips, the records have been pulled. */
  private static final long FORGET_MICROS = 4_000_000;

  private static final int FORGET_ROUND_TRIPS = 4;

  /** A large message is watched for as long as a thin uplink may need to send it. */
  private static final long FORGET_LARGE_MICROS = 300_000_000;

  /** One chunk with one relay. */
  static final class Handover {
    final Neighbour relay;
    final Chunk chunk;

    /** The hubs that have yet to confirm it. */
    final List<Neighbour> waiting;

    private final Outgoing sent;
    private final int hubs;
    private final long atMicros;
    private long arrivedAtMicros = Long.MAX_VALUE / 2;

    Handover(Neighbour relay, Outgoing sent, Chunk chunk, List<Neighbour> onward, long nowMicros) {
      this.relay = relay;
      this.sent = sent;
      this.chunk = chunk;
      this.waiting = new ArrayList<>(onward);
      this.hubs = onward.size();
      this.atMicros = nowMicros;
    }
  }

  private final Map<Integer, List<Handover>> byChunk = new LinkedHashMap<>();

  void watch(Handover handover) {
    byChunk.computeIfAbsent(handover.chunk.id(), _ -> new ArrayList<>(2)).add(handover);
  }

  void confirmed(int chunkId, Neighbour hub) {
    List<Handover> handovers = byChunk.getOrDefault(chunkId, List.of());
    for (int index = 0; index < handovers.size(); index++) {
      Handover handover = handovers.get(index);
      // Any hub that then lacks it can pull it from many.
      if (handover.waiting.remove(hub) && 2 * handover.waiting.size() <= handover.hubs) {
        handovers.remove(index);
        return;
      }
    }
  }

  /** Gives those whose relay has failed, once. */
  List<Handover> takeFailed(long nowMicros) {
    List<Handover> failed = new ArrayList<>(0);
    for (var each = byChunk.values().iterator(); each.hasNext(); ) {
      List<Handover> handovers = each.next();
      handovers.removeIf(handover ->
          isForgotten(handover, nowMicros)
              || (hasFailed(handover, nowMicros) && failed.add(handover)));
      if (handovers.isEmpty()) {
        each.remove();
      }
    }
    return failed;
  }

  private static boolean isForgotten(Handover handover, long nowMicros) {
    long forgetMicros =
        FORGET_MICROS + FORGET_ROUND_TRIPS * handover.relay.circuit.roundTripMicros();
    return handover.chunk.isOfLargeMessage()
        ? nowMicros - handover.atMicros > FORGET_LARGE_MICROS
            || nowMicros - handover.arrivedAtMicros > forgetMicros
        : nowMicros - handover.atMicros > forgetMicros;
  }

  private static boolean hasFailed(Handover handover, long nowMicros) {
    if (handover.sent.hasArrived()) {
      handover.arrivedAtMicros = Math.min(handover.arrivedAtMicros, nowMicros);
    }
    boolean stopped = handover.relay.hasStalled(nowMicros);
    long waitedMicros =
        nowMicros
            - handover.arrivedAtMicros
            - MARGIN_MICROS
            - handover.relay.forwardingMicros(
                Math.min(nowMicros, handover.arrivedAtMicros) - handover.atMicros);
    if (!stopped && waitedMicros < 0) {
      return false;
    }
    // Hubs that are slow or gone themselves say nothing against the relay.
    int overdue = 0;
    for (Neighbour hub : handover.waiting) {
      overdue +=
          hub.isAnswering(nowMicros)
                  && hub.circuit.timeouts() == 0
                  && (stopped || waitedMicros > hub.confirmingMicros())
              ? 1
              : 0;
    }
    return 2 * overdue > handover.hubs;
  }
}
