package muster.protocol.save;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.random.RandomGenerator;
import muster.proof.log.Run;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.link.Uplink;
import muster.protocol.link.Weather;
import muster.protocol.node.Turn;
import muster.protocol.wire.PeerMessage.Bundle;

/**
 * Gets a bundle to every other hub. A hub with uplink to spare sends it to each. A busier one sends
 * it to as many as its {@link Uplink} allows, and has those pass it on to the rest.
 */
public final class Fanout {
  private static final int MIN_COPIES = 2;

  /**
   * A proof can do without a few witnesses. With more relays than that, every hub that gets a
   * bundle second-hand would have to wait for it.
   */
  private static final int MAX_RELAYS = 12;

  private static final int MAX_BUNDLE_BYTES = 256 << 10;
  private static final int RELAYED_BUNDLE_BYTES = 20 << 10;
  private static final double BUSY_BYTES_PER_SECOND = 4e6;
  private static final double MAX_LINGERS = 2;
  private static final double MAX_LIGHT_LINGERS = 4;
  private static final double LIGHT_SHARES = 1.2;
  private static final long MAX_STRAIN_MILLIS = 60;

  private final Peers peers;
  private final Uplink uplink;
  private final Weather weather;
  private final RandomGenerator random;
  private final Turn turn;
  private final Handovers handovers;

  public Fanout(Peers peers, Uplink uplink, Weather weather, RandomGenerator random, Turn turn) {
    this.peers = peers;
    this.uplink = uplink;
    this.weather = weather;
    this.random = random;
    this.turn = turn;
    this.handovers = new Handovers(weather, turn);
  }

  /**
   * How long to gather runs after a bundle. Each bundle costs a message to and from every hub, and
   * a check of each unit's head there, so there are fewer and larger ones when hubs are busy, and
   * somewhat more so when they are short of CPU. Then {@link Gathering} does the rest.
   */
  long lingerMillis() {
    long usual = Math.max(Math.clamp(peers.all().size() / 2, 2, 20), weather.distanceMillis() / 4);
    // A light hub's records need no relay, so they can wait longer and still be saved as soon.
    boolean light =
        !weather.isNear() && uplink.servesUnder(LIGHT_SHARES / (peers.all().size() + 1));
    double most = light ? MAX_LIGHT_LINGERS : MAX_LINGERS;
    double busy = Math.clamp(uplink.clusterBytesPerSecond() / BUSY_BYTES_PER_SECOND, 1, most);
    return (long) (busy * usual) + Math.min(MAX_STRAIN_MILLIS, 2 * weather.strain().burdenMillis());
  }

  /**
   * How large the next bundle should be. What must be relayed goes in small pieces by different
   * ways, so that no connection gets a burst and one lost packet holds up little.
   */
  int bundleBytes(long queuedBytes) {
    boolean direct = uplink.affordableCopies(queuedBytes) >= peers.all().size();
    return direct || weather.isNear() ? MAX_BUNDLE_BYTES : RELAYED_BUNDLE_BYTES;
  }

  /**
   * Sends our own bundle, and says how long the uplink needs before the next.
   *
   * @param queuedBytes what is waiting behind it, and must share the uplink
   */
  long send(Bundle bundle, long queuedBytes) {
    List<Peer> direct = new ArrayList<>();
    for (Peer peer : peers.all()) {
      if (!peer.partner() || peer.farBehind()) {
        continue;
      }
      if (peer.direct()) {
        direct.add(peer);
      } else if (peer.reachable()) {
        peers.send(peer, bundle.withoutRecords());
      }
    }
    int bytes = bytesOf(bundle);
    int copies =
        Math.max(
            MIN_COPIES, uplink.affordableCopies(bytes + Math.min(queuedBytes, MAX_BUNDLE_BYTES)));
    List<Peer> relays =
        copies < direct.size() ? chooseRelays(direct, Math.min(copies, MAX_RELAYS)) : List.of();
    if (relays.isEmpty()) {
      peers.sendDirect(direct.stream().map(Peer::hub).toList(), bundle);
      return uplink.spend(bytes, direct.size());
    }
    direct.removeAll(relays);
    deal(bundle, relays, direct);
    return uplink.spend(bytes, relays.size());
  }

  /** Passes on another hub's bundle, if it asks for that. */
  public void relay(Bundle bundle) {
    if (!bundle.forwardTo().isEmpty()) {
      List<Integer> hubs = List.copyOf(new LinkedHashSet<>(bundle.forwardTo()));
      peers.sendDirect(hubs, bundle.forwardedTo(List.of()));
      uplink.relayed((long) bytesOf(bundle) * hubs.size());
    }
  }

  /** Gives what a relay may not have passed on to one of the hubs that were to get it. */
  public void tick() {
    for (Bundle bundle : handovers.takeStranded()) {
      List<Integer> waiting = new ArrayList<>(bundle.forwardTo());
      List<Peer> linked =
          peers.all().stream()
              .filter(peer -> peer.direct() && waiting.contains(peer.hub()))
              .toList();
      for (Peer relay : chooseRelays(linked, 1)) {
        waiting.remove(Integer.valueOf(relay.hub()));
        peers.send(relay, bundle.forwardedTo(waiting));
        uplink.relayed(bytesOf(bundle));
      }
    }
  }

  /** Draws hubs at random, the more likely the more room they have. */
  private List<Peer> chooseRelays(List<Peer> direct, int count) {
    record Draw(Peer peer, double rank) {}
    List<Draw> draws = new ArrayList<>();
    for (Peer peer : direct) {
      if (peer.room() > 0
          && weather.isPrompt(peer)
          && peer.suspicion(turn.millis()) == null
          && !peer.seemsToWithhold(turn.millis())) {
        draws.add(new Draw(peer, random.nextExponential() / weightOf(peer)));
      }
    }
    draws.sort(Comparator.comparingDouble(Draw::rank));
    return draws.stream().limit(count).map(Draw::peer).toList();
  }

  /** Shares the other hubs out among the relays, in proportion to their room. */
  private void deal(Bundle bundle, List<Peer> relays, List<Peer> rest) {
    Collections.shuffle(rest, random);
    double total = relays.stream().mapToDouble(this::weightOf).sum();
    double offset = random.nextDouble();
    double share = 0;
    int dealt = 0;
    List<Integer> leaves = new ArrayList<>();
    for (Peer relay : relays) {
      share += weightOf(relay) / total;
      int upTo =
          relay.equals(relays.getLast())
              ? rest.size()
              : Math.min(rest.size(), (int) (share * rest.size() + offset));
      if (upTo == dealt) {
        leaves.add(relay.hub());
      } else {
        Bundle handed =
            bundle.forwardedTo(rest.subList(dealt, upTo).stream().map(Peer::hub).toList());
        peers.send(relay, handed);
        handovers.watch(relay, handed);
      }
      dealt = upTo;
    }
    peers.sendDirect(leaves, bundle);
  }

  private double weightOf(Peer relay) {
    return Uplink.spareBytesPerSecond(relay.room()) * weather.strain().briskness(relay);
  }

  private static int bytesOf(Bundle bundle) {
    int bytes = 100 + 50 * bundle.asks().size() + 120 * bundle.heartbeats().size();
    for (Run run : bundle.runs()) {
      bytes += run.byteSize();
    }
    return bytes;
  }
}
