package muster.protocol.save;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import muster.protocol.link.Peer;
import muster.protocol.link.Weather;
import muster.protocol.node.Turn;
import muster.protocol.wire.PeerMessage.Bundle;

/**
 * The bundles that relays have been asked to pass on, until each relay has been heard from since.
 * One that stops with a bundle in hand would leave its hubs unable to prove anything until they had
 * pulled those records.
 */
final class Handovers {
  private static final long FORGET_MILLIS = 3_000;
  private static final double THIN_BYTES_PER_SECOND = 500e3;
  private static final int MAX_WATCHED = 4_096;

  private record Handover(Peer relay, Bundle bundle, long atMillis) {}

  private final Weather weather;
  private final Turn turn;
  private final Deque<Handover> watched = new ArrayDeque<>();

  Handovers(Weather weather, Turn turn) {
    this.weather = weather;
    this.turn = turn;
  }

  void watch(Peer relay, Bundle bundle) {
    if (watched.size() < MAX_WATCHED) {
      watched.add(new Handover(relay, bundle, turn.millis()));
    }
  }

  /** Gives each bundle whose relay has gone quiet, once, with the hubs that it was to reach. */
  List<Bundle> takeStranded() {
    List<Bundle> stranded = new ArrayList<>(0);
    for (var each = watched.iterator(); each.hasNext(); ) {
      Handover handover = each.next();
      if (isPassedOn(handover)) {
        each.remove();
      } else if (hasStopped(handover.relay())) {
        each.remove();
        stranded.add(handover.bundle());
      }
    }
    return stranded;
  }

  /**
   * Where most uplinks are thin, a quiet relay is likelier to have a full link than to have
   * stopped, and second copies would keep the other relays full too.
   */
  private boolean hasStopped(Peer relay) {
    boolean thin = weather.widths().usualBytesPerSecond() < THIN_BYTES_PER_SECOND;
    return thin ? !relay.direct() : weather.isQuiet(relay);
  }

  private boolean isPassedOn(Handover handover) {
    Peer relay = handover.relay();
    return relay.heardAtMillis() - handover.atMillis() > relay.roundTripMillis()
        || turn.millis() - handover.atMillis() > FORGET_MILLIS;
  }
}
