package muster.transport.mesh;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import muster.transport.flow.LinkState;

/**
 * How much relaying each hub is given. That goes by the room on its uplink. Lag counts only beyond
 * that of the usual relay, so a lag that all wide hubs share moves no work to thin ones.
 * journal/feedback-in-overload.md has the figures.
 */
final class RelayWeights {
  /** A relay that is suspected, or seems to have stopped, is used only if there is no other. */
  private static final double LAST_RESORT = 1e-9;

  private Set<Integer> suspects = Set.of();
  private long usualRoundTripMicros;
  private double usualRoomBytesPerSecond = 1;
  private double usualLagMillis;
  private double usualDelayMillis;

  void setSuspects(Set<Integer> hubs) {
    suspects = hubs;
  }

  void review(LinkState links, List<Neighbour> answering, long nowMicros) {
    long[] roundTrips =
        answering.stream().mapToLong(each -> each.circuit.roundTripMicros()).sorted().toArray();
    // Of two, the slower is not usual.
    usualRoundTripMicros =
        answering.isEmpty() ? 0 : roundTrips[roundTrips.length == 2 ? 0 : roundTrips.length / 2];
    usualRoomBytesPerSecond = links.relaysRoomBytesPerSecond();
    List<Neighbour> relays = new ArrayList<>(answering);
    relays.removeIf(each -> !each.load().takesPushes() || !isSound(each, nowMicros));
    usualLagMillis = medianByRoom(relays, each -> each.lag.millis());
    usualDelayMillis = medianByRoom(relays, this::delayMillis);
  }

  /** The lag of the usual relay. */
  double usualLagMillis() {
    return usualLagMillis;
  }

  double of(Neighbour relay, long nowMicros) {
    long detourMillis = (relay.circuit.roundTripMicros() - usualRoundTripMicros) / 2000;
    return byRoom(relay)
        * Mesh.discount(detourMillis)
        * Mesh.discount((long) (delayMillis(relay) - usualDelayMillis))
        * (isSound(relay, nowMicros) ? 1 : LAST_RESORT);
  }

  /** Little room counts for less still: one chunk for many hubs would fill that uplink for long. */
  private double byRoom(Neighbour relay) {
    double room = relay.load().roomBytesPerSecond();
    return room * Math.min(1, room / usualRoomBytesPerSecond);
  }

  private double delayMillis(Neighbour relay) {
    return relay.load().downlinkMillis() / 2.0 + relay.lag.asWaitMillis(usualLagMillis);
  }

  private boolean isSound(Neighbour relay, long nowMicros) {
    return relay.mayRelay(nowMicros) && !suspects.contains(relay.hub);
  }

  private double medianByRoom(List<Neighbour> relays, ToDoubleFunction<Neighbour> measure) {
    relays.sort(Comparator.comparingDouble(measure));
    double left = relays.stream().mapToDouble(this::byRoom).sum() / 2;
    double usual = 0;
    // What one hub alone has is not usual, however much room that has.
    for (Neighbour relay : relays.size() > 1 ? relays.subList(0, relays.size() - 1) : relays) {
      usual = left < 0 ? usual : measure.applyAsDouble(relay);
      left -= byRoom(relay);
    }
    return usual;
  }
}
