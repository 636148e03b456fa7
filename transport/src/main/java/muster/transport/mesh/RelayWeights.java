package muster.transport.mesh;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import muster.transport.flow.LinkState;

/**
 * How much relaying each hub is given. That goes by the room on its uplink. Lag counts only beyond
 * that of the usual relay, so a lag that all wide hubs share moves no work to thin ones. Hubs that
 * lag or pull are spared while the others have room, and make up for what those lack.
 * journal/feedback-in-overload.md and relays-that-are-behind.md have the figures.
 */
final class RelayWeights {
  /** A relay that is suspected, or seems to have stopped, is used only if there is no other. */
  private static final double LAST_RESORT = 1e-9;

  /** Between these, the mean wait at relays goes from no shortage to the whole of one. */
  private static final double USUAL_WAIT_MILLIS = 3;

  private static final double FULL_WAIT_MILLIS = 12;

  /** One relay's stall counts for no more than this. */
  private static final int MAX_WAIT_MILLIS = 60;

  /** For each review, so that the mean is over about a second. */
  private static final double WAIT_GAIN = 0.02;

  /** Under half of the queue that a hub keeps while it pulls at its downlink's rate. */
  private static final int FULL_DOWNLINK_MILLIS = 20;

  private Set<Integer> partners = Set.of();
  private Set<Integer> suspects = Set.of();
  private List<Neighbour> pullers = List.of();
  private double meanWaitMillis;
  private long usualRoundTripMicros;
  private double usualRoomBytesPerSecond = 1;
  private double usualLagMillis;
  private double usualDelayMillis;

  void follow(Mesh.Advice advice) {
    partners = advice.partners();
    suspects = advice.suspects();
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
    // Full uplinks show as a queue at every downlink.
    double fullMillis = medianByRoom(relays, Neighbour::usualLinkMillis) + FULL_DOWNLINK_MILLIS;
    pullers =
        answering.stream()
            .filter(each -> !each.load().takesPushes() && partners.contains(each.hub))
            .filter(each -> isSound(each, nowMicros) && each.usualLinkMillis() < fullMillis)
            .toList();
    followWaits(relays);
  }

  private void followWaits(List<Neighbour> relays) {
    double total = 1;
    double waits = 0;
    for (Neighbour relay : relays) {
      double room = relay.usualRoomBytesPerSecond();
      double weight = room * room * usualShare(relay);
      total += weight;
      waits += weight * Math.min(MAX_WAIT_MILLIS, relay.load().sendWaitMillis());
    }
    meanWaitMillis += (waits / total - meanWaitMillis) * WAIT_GAIN;
  }

  /** How short of uplink the relays that keep up are, from 0 to 1. */
  double shortage() {
    return Math.clamp(
        (meanWaitMillis - USUAL_WAIT_MILLIS) / (FULL_WAIT_MILLIS - USUAL_WAIT_MILLIS), 0, 1);
  }

  /** The hubs that take no pushes, and are needed as relays all the same. */
  List<Neighbour> pullers() {
    return shortage() > 0 ? pullers : List.of();
  }

  /** The lag of the usual relay. */
  double usualLagMillis() {
    return usualLagMillis;
  }

  double of(Neighbour relay, long nowMicros) {
    long detourMillis = (relay.circuit.roundTripMicros() - usualRoundTripMicros) / 2000;
    return byRoom(relay)
        * Mesh.discount(detourMillis)
        * Math.max(LAST_RESORT, usualShare(relay) + shortage() * reserveShare(relay))
        * (isSound(relay, nowMicros) ? 1 : LAST_RESORT);
  }

  /** How much of a hub's room counts while there is plenty. */
  private double usualShare(Neighbour relay) {
    return relay.load().takesPushes()
        ? Mesh.discount((long) (delayMillis(relay) - usualDelayMillis))
        : 0;
  }

  /** How much more it could give. Chunks pass the queue of its protocol, but not of its packets. */
  private double reserveShare(Neighbour relay) {
    return Mesh.discount((long) (relay.load().downlinkMillis() / 2.0 - usualDelayMillis))
        - usualShare(relay);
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
