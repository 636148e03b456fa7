package muster.protocol.link;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import muster.protocol.node.Turn;
import muster.protocol.wire.PeerMessage;
import muster.protocol.wire.PeerMessage.RouteOffer;
import muster.protocol.wire.PeerMessage.RouteQuery;
import muster.protocol.wire.PeerMessage.Routed;
import org.jspecify.annotations.Nullable;

/**
 * Finds ways through neighbours to hubs with no direct link that works. A route is kept only while
 * fresh inventories come along it, so one that is broken, or that a liar has offered, soon gives
 * way. So does one that stays full, if another is shorter or has no link in common with it.
 */
public final class Routes {
  private static final long ASK_EVERY_MILLIS = 500;
  private static final long ASK_SOON_MILLIS = 100;
  private static final long PAUSE_MILLIS = 2_000;
  private static final int NEIGHBOURS_ASKED = 2;
  private static final long UNHEARD_MILLIS = 4_000;

  /** A link that is cut seems to be up for many seconds more, which no save should wait for. */
  private static final long SILENT_MILLIS = 400;

  /** After this hub's own outage its links answer again one by one, as their timers fire. */
  private static final long RETURN_MILLIS = 2_000;

  /** A way may be too long for that, and cannot be timed until it has worked. */
  private static final int MAX_DOUBLINGS = 2;

  /**
   * A link is of no use if inventories take longer than this, and so many round trips, to be
   * echoed.
   */
  private static final long USELESS_MILLIS = 15_000;

  private static final int USELESS_ROUND_TRIPS = 4;

  /** The end whose time comes first tries the link again, and the other joins it. */
  private static final long RETRY_LINK_MILLIS = 120_000;

  /** The first time it may only have been clearing what an outage had left in it. */
  private static final long FIRST_RETRY_MILLIS = 30_000;

  /** For so long after that it gets a third of the patience, since saving may be waiting for it. */
  private static final long TRIAL_MILLIS = 60_000;

  /** A change costs greetings and whole inventories, so a passing queue is sat out. */
  private static final long FULL_FOR_MILLIS = 10_000;

  private final Peers peers;
  private final Turn turn;
  private long askedAtMillis;
  private long allSilentAtMillis = Long.MIN_VALUE / 2;
  private int nextNeighbour;
  private long uselessMillis = USELESS_MILLIS;

  /**
   * When this hub last woke from a pause, or had no peer that echoed it. The fault was then its
   * own, so every way gets its full time from there.
   */
  private long atFaultAtMillis = Long.MIN_VALUE;

  /** Whether peers did echo this hub once, and none has lately. */
  private boolean unechoed;

  public Routes(Peers peers, Turn turn) {
    this.peers = peers;
    this.turn = turn;
    // Direct links get a moment to come up first.
    this.askedAtMillis = turn.millis() + ASK_EVERY_MILLIS;
    this.nextNeighbour = peers.self();
  }

  /**
   * Gives up ways that do not work, and seeks others.
   *
   * @param roundTripMillis the usual one to a neighbour
   * @param isSilent whether a peer's link has stopped answering
   */
  public void tick(long roundTripMillis, Predicate<Peer> isSilent) {
    if (peers.all().stream().allMatch(peer -> !peer.linked || isSilent.test(peer))) {
      allSilentAtMillis = turn.millis();
    }
    boolean newlySilent = false;
    for (Peer peer : peers.all()) {
      long silentAtMillis = silentAtMillis(peer);
      newlySilent |=
          peer.direct && silentAtMillis > askedAtMillis && silentAtMillis <= turn.millis();
      if (!isSilent.test(peer)) {
        peer.answeredAtMillis = turn.millis();
        if (peer.routedForSilence && isPassedOver(peer)) {
          peer.goBy(List.of(), turn.millis());
        }
        peer.routedForSilence = false;
      }
    }
    if (turn.millis() - askedAtMillis < (newlySilent ? ASK_SOON_MILLIS : ASK_EVERY_MILLIS)) {
      return;
    }
    boolean paused = turn.millis() - askedAtMillis > PAUSE_MILLIS;
    long elapsedMillis = Math.min(ASK_EVERY_MILLIS, turn.millis() - askedAtMillis);
    askedAtMillis = turn.millis();
    uselessMillis = USELESS_MILLIS + USELESS_ROUND_TRIPS * roundTripMillis;
    boolean echoed =
        peers.all().stream().anyMatch(peer -> turn.millis() - peer.echoedAtMillis < uselessMillis);
    if (echoed && unechoed) {
      greetAgain();
    }
    unechoed = !echoed && peers.all().stream().anyMatch(peer -> peer.roundTripMillis() >= 0);
    if (paused || !echoed) {
      atFaultAtMillis = turn.millis();
    }
    List<Integer> sought = new ArrayList<>();
    List<Peer> neighbours = new ArrayList<>();
    for (Peer peer : peers.all()) {
      review(peer, elapsedMillis);
      if (hasUsefulLink(peer)) {
        neighbours.add(peer);
      } else if (peer.route.isEmpty() || peer.queuedForMillis >= FULL_FOR_MILLIS) {
        sought.add(peer.hub());
      }
    }
    for (int i = 0; i < Math.min(NEIGHBOURS_ASKED, neighbours.size()) && !sought.isEmpty(); i++) {
      nextNeighbour = (nextNeighbour + 1) % neighbours.size();
      peers.send(neighbours.get(nextNeighbour), new RouteQuery(sought));
    }
  }

  /**
   * Peers that gave up their links meanwhile would otherwise keep to routes that this hub ignores.
   */
  private void greetAgain() {
    for (Peer peer : peers.all()) {
      if (peer.direct && turn.millis() - peer.echoedAtMillis >= uselessMillis) {
        peer.greeted = false;
      }
    }
  }

  private void review(Peer peer, long elapsedMillis) {
    boolean broken = !peer.route.isEmpty() && !works(peer);
    if (peer.heardAtMillis > peer.routedAtMillis && peer.roundTripMillis() >= 0) {
      peer.silentRoutes = 0;
    } else if (broken) {
      peer.silentRoutes = Math.min(MAX_DOUBLINGS, peer.silentRoutes + 1);
    }
    boolean queued = !peer.route.isEmpty() && peer.queueMillis() > LinkMonitor.FULL_WAIT_MILLIS;
    peer.queuedForMillis =
        Math.clamp(
            peer.queuedForMillis + (queued ? elapsedMillis : -elapsedMillis),
            0,
            2 * FULL_FOR_MILLIS);
    if (broken || isLinkDue(peer)) {
      leaveRoute(peer);
    }
  }

  /** The peer is trying the link, and hears nothing that is routed until it has done so. */
  public void greetedOverLink(Peer peer) {
    // On a slow link each greeting comes after its trial, and the ends would take turns for good.
    if (isPassedOver(peer) && turn.millis() - peer.retriedAtMillis >= TRIAL_MILLIS) {
      leaveRoute(peer);
    }
  }

  /** The peer still uses the link, and a quick echo shows that it works both ways. */
  public void updatedOverLink(Peer peer) {
    if (isPassedOver(peer)
        && peer.echoedAtMillis <= peer.routedAtMillis
        && turn.millis() - peer.echoedAtMillis < uselessMillis / 3) {
      leaveRoute(peer);
    }
  }

  private static boolean isPassedOver(Peer peer) {
    return peer.linked && !peer.direct;
  }

  private void leaveRoute(Peer peer) {
    if (peer.linked && !peer.routedForSilence) {
      peer.retriedAtMillis = turn.millis();
    }
    peer.goBy(List.of(), turn.millis());
  }

  /** Whether a link that was passed over is to be used again. */
  private boolean isLinkDue(Peer peer) {
    boolean failedAgain = peer.routedAtMillis - peer.retriedAtMillis < RETRY_LINK_MILLIS;
    long retryMillis = failedAgain ? RETRY_LINK_MILLIS : FIRST_RETRY_MILLIS;
    return isPassedOver(peer)
        && (isUseless(peer) || turn.millis() - peer.routedAtMillis > retryMillis);
  }

  public void answer(Peer asker, RouteQuery query) {
    List<List<Integer>> paths = new ArrayList<>();
    for (int hub : new TreeSet<>(query.hubs())) {
      Peer peer = peers.get(hub);
      if (peer != null && hasWay(peer) && isHeard(peer) && !peer.route.contains(asker.hub())) {
        paths.add(peer.direct ? List.of(hub) : peer.route);
      }
    }
    if (!paths.isEmpty()) {
      peers.send(asker, new RouteOffer(paths));
    }
  }

  public void offered(Peer neighbour, RouteOffer offer) {
    for (List<Integer> onward : offer.paths()) {
      List<Integer> route = new ArrayList<>(List.of(neighbour.hub()));
      route.addAll(onward);
      adopt(route, FULL_FOR_MILLIS);
    }
  }

  /** Passes a message on, or returns its first sender if it has arrived. */
  public @Nullable Peer arrive(Peer neighbour, Routed routed) {
    List<Integer> path = routed.path();
    int hop = path.indexOf(peers.self());
    if (hop < 1 || path.get(hop - 1) != neighbour.hub() || Set.copyOf(path).size() < path.size()) {
      return null;
    }
    if (hop < path.size() - 1) {
      Peer sender = peers.get(path.getFirst());
      Peer target = peers.get(path.getLast());
      if (sender != null
          && target != null
          && routed.message() instanceof PeerMessage.InventoryUpdate) {
        sender.relayed(target, turn.millis());
      }
      peers.sendDirect(path.get(hop + 1), routed);
      return null;
    }
    // A queue is timed there and back, so the ends must keep to one route to learn which is full.
    adopt(path.subList(0, hop).reversed(), ASK_EVERY_MILLIS);
    Peer source = peers.get(path.getFirst());
    // With a direct link, nothing that a third hub passes on is needed, and it could be forged.
    return source == null || source.direct ? null : source;
  }

  /** Takes a route if there is no way, or if the present one has had a queue for that long. */
  private void adopt(List<Integer> route, long afterQueuedMillis) {
    Peer target = peers.get(route.getLast());
    boolean simple = !route.contains(peers.self()) && Set.copyOf(route).size() == route.size();
    if (target != null
        && simple
        && route.size() > 1
        && mayGainBy(target, route, afterQueuedMillis)) {
      target.routedForSilence |= target.direct && !isUseless(target);
      target.goBy(route, turn.millis());
    }
  }

  /** Nobody knows which link of a route is the full one. */
  private boolean mayGainBy(Peer peer, List<Integer> route, long afterQueuedMillis) {
    boolean full =
        peer.queuedForMillis >= afterQueuedMillis
            && turn.millis() - peer.routedAtMillis >= FULL_FOR_MILLIS;
    return !hasWay(peer)
        || spreadsBetter(peer, route)
        || (full
            && (route.size() < peer.route.size()
                || Collections.disjoint(linksOf(peer.route), linksOf(route))));
  }

  /**
   * Otherwise the quickest neighbour would carry every route. Until a first route is in use, one as
   * short takes its place by a lot that both ends draw alike.
   */
  private boolean spreadsBetter(Peer peer, List<Integer> route) {
    return !peer.greeted
        && peer.silentRoutes == 0
        && route.size() == peer.route.size()
        && lotOf(route) < lotOf(peer.route);
  }

  private long lotOf(List<Integer> route) {
    long ends = (peers.self() + 1L) * (route.getLast() + 1);
    long between = route.subList(0, route.size() - 1).stream().mapToLong(hub -> hub).sum();
    return new SplittableRandom(ends << Integer.SIZE | between).nextLong();
  }

  private List<List<Integer>> linksOf(List<Integer> route) {
    return IntStream.range(0, route.size())
        .mapToObj(hop -> List.of(hop == 0 ? peers.self() : route.get(hop - 1), route.get(hop)))
        .toList();
  }

  private boolean hasWay(Peer peer) {
    return hasUsefulLink(peer) || !peer.route.isEmpty();
  }

  private boolean hasUsefulLink(Peer peer) {
    return peer.direct && !isUseless(peer) && turn.millis() < silentAtMillis(peer);
  }

  /** When its link is to be routed around, unless it answers. */
  private long silentAtMillis(Peer peer) {
    return Math.max(peer.answeredAtMillis + SILENT_MILLIS, allSilentAtMillis + RETURN_MILLIS);
  }

  /** Of the way in use. An echo needs both directions, so both ends come to the same view. */
  private boolean isUseless(Peer peer) {
    long sinceMillis =
        Math.max(atFaultAtMillis, Math.max(peer.echoedAtMillis, peer.routedAtMillis));
    return turn.millis() - sinceMillis >= echoPatienceMillis(peer);
  }

  /** A route must outwait the other end, which ignores it until it too has given up the link. */
  private long echoPatienceMillis(Peer peer) {
    if (!peer.direct) {
      return 2 * uselessMillis;
    }
    return turn.millis() - peer.retriedAtMillis < TRIAL_MILLIS ? uselessMillis / 3 : uselessMillis;
  }

  private boolean works(Peer peer) {
    Peer first = peers.get(peer.route.getFirst());
    return first != null
        && first.direct
        && (peer.linked
            || isHeard(peer)
            || turn.millis() - peer.routedAtMillis < patienceMillis(peer));
  }

  private boolean isHeard(Peer peer) {
    return turn.millis() - peer.heardAtMillis < patienceMillis(peer);
  }

  private static long patienceMillis(Peer peer) {
    return (UNHEARD_MILLIS << peer.silentRoutes)
        + 500L * peer.route.size()
        + 2 * peer.roundTripMillis();
  }
}
