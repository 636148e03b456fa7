package muster.protocol.repair;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import muster.protocol.inventory.Witnesses;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peer;
import muster.protocol.view.Sighting;
import muster.transport.flow.HubLoad;
import org.jspecify.annotations.Nullable;

/**
 * What peers list that is not simply on its way here, for one round of pulls. A hub lists its own
 * units' records while they still wait for its uplink. If all others pulled those, its uplink would
 * never clear, so what one hub alone lists is given much longer.
 */
final class Offers {
  /** Beyond the round trips and queues that a push and one resend of it take. */
  private static final long GRACE_MILLIS = 80;

  /** Long enough for a relay to be found out, and for another to take its place. */
  private static final long SOLE_GRACE_MILLIS = 1_200;

  private final Witnesses witnesses;
  private final LinkMonitor monitor;
  private final long agedMillis;
  private final List<Sighting> aged = new ArrayList<>();
  private final Map<Integer, Long> listedTwice = new HashMap<>();

  Offers(List<Peer> peers, Witnesses witnesses, LinkMonitor monitor, long nowMillis) {
    this.witnesses = witnesses;
    this.monitor = monitor;
    long queueMillis = monitor.queueMillis() + monitor.links().own().intakeMillis();
    long graceMillis = GRACE_MILLIS + 2 * (monitor.roundTripMillis() + queueMillis);
    this.agedMillis = nowMillis - (monitor.takesPushes() ? graceMillis : 0);
    peers.stream().map(this::of).filter(Objects::nonNull).forEach(aged::add);
  }

  /** The peer's newest inventory whose records have had time to arrive. */
  @Nullable Sighting of(Peer peer) {
    return witnesses.of(peer.hub()).arrivedBy(agedMillis);
  }

  /** How far a log may be pulled from that peer, whose inventory this is. */
  long sizeAt(int ordinal, Peer peer, Sighting offer) {
    long shared = listedTwice.computeIfAbsent(ordinal, this::secondLongest);
    if (shared >= offer.sizeAt(ordinal)) {
      return offer.sizeAt(ordinal);
    }
    HubLoad load = monitor.loadOf(peer);
    long unsentMillis = load == null ? 0 : 2L * load.sendWaitMillis();
    Sighting old =
        witnesses.of(peer.hub()).arrivedBy(agedMillis - SOLE_GRACE_MILLIS - unsentMillis);
    return Math.clamp(old == null ? 0 : old.sizeAt(ordinal), shared, offer.sizeAt(ordinal));
  }

  private long secondLongest(int ordinal) {
    long longest = 0;
    long second = 0;
    for (Sighting sighting : aged) {
      second = Math.max(second, Math.min(longest, sighting.sizeAt(ordinal)));
      longest = Math.max(longest, sighting.sizeAt(ordinal));
    }
    return second;
  }
}
