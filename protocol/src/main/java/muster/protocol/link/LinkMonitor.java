package muster.protocol.link;

import java.util.HashSet;
import java.util.Set;
import muster.proof.roster.Quorum;
import muster.protocol.node.Effect;
import muster.protocol.node.Turn;
import muster.transport.flow.Batching;
import muster.transport.flow.Feeding;
import muster.transport.flow.FeedingChoice;
import muster.transport.flow.HubLoad;
import muster.transport.flow.LinkState;
import muster.transport.flow.PathState;
import muster.transport.mesh.Mesh;
import muster.transport.rate.RateMeter;
import org.jspecify.annotations.Nullable;

/** What a hub knows of the load on itself and on its peers. */
public final class LinkMonitor {
  private static final long RATE_MEMORY_MILLIS = 700;

  /** The lag that sets batching is slow to move, since it is the batching that keeps it short. */
  private static final double USUAL_LAG_MEMORY_MILLIS = 1_500;

  /**
   * In that time, or more while timers are late too. So a stall, however deep, lengthens batches
   * only if it lasts.
   */
  private static final double MAX_LAG_RISE_MILLIS = 15;

  /** More would only take longer to forget. */
  private static final int MAX_LAG_MILLIS = 110;

  /** The same for a queue on the links, which counts for no more than this. */
  private static final int MAX_QUEUE_MILLIS = 100;

  /** The least round trip is forgotten at 1% a second, since paths change. */
  private static final double LENGTHENING_PER_MILLI = 1e-5;

  /** Load explains no more than the rest of a round trip. */
  private static final double LEAST_DISTANCE = 0.7;

  /** One long pause counts for no more than this. */
  private static final long MAX_LATE_MILLIS = 250;

  /** A path with a longer wait is full, whatever share of the cluster's records it carries. */
  public static final int FULL_WAIT_MILLIS = 150;

  /** What is routed costs every link on its way. */
  public static final long ROUTED_SPACING_MILLIS = 200;

  /** Short enough for a hub to count as heard from, and for its evidence to stay fresh. */
  public static final long MAX_SPACING_MILLIS = 2_500;

  private final Peers peers;
  private final Turn turn;
  private final RateMeter records;
  private final RateMeter bytes;
  private final FeedingChoice feeding;
  private final ThinDownlink thinDownlink;
  private final LargeArrival largeArrival = new LargeArrival();
  private LinkState links = LinkState.UNMEASURED;
  private Mesh.@Nullable Advice advised;
  private long roundTripMillis;
  private int spareHubs;

  /** The least round trip lately. Batching goes by it, as load lengthens the present one. */
  private double distanceMillis;

  private double lateMillis;
  private double usualLagMillis;
  private double usualQueueMillis;
  private long tickedAtMillis;

  public LinkMonitor(Peers peers, Turn turn) {
    this.peers = peers;
    this.turn = turn;
    this.records = new RateMeter(RATE_MEMORY_MILLIS, turn.millis());
    this.bytes = new RateMeter(RATE_MEMORY_MILLIS, turn.millis());
    this.feeding = new FeedingChoice(turn.millis());
    this.thinDownlink = new ThinDownlink(peers, turn);
    this.tickedAtMillis = turn.millis();
  }

  public void measured(LinkState state) {
    links = state;
  }

  /** A timer has fired this much after it was due. */
  public void late(long millis) {
    lateMillis += (Math.clamp(millis, 0, MAX_LATE_MILLIS) - lateMillis) / 8;
  }

  /**
   * Takes the totals of what the hub has been pushed, and tells the transport how it is doing.
   *
   * @param diskLagMillis how far the disk is behind
   */
  public void tick(
      long liveRecords,
      long liveBytes,
      FeedingChoice.Progress progress,
      long diskLagMillis,
      Quorum quorum) {
    long now = turn.millis();
    records.follow(liveRecords, now);
    bytes.follow(liveBytes, now);
    long[] roundTrips =
        peers.all().stream()
            .filter(Peer::direct)
            .mapToLong(Peer::roundTripMillis)
            .filter(millis -> millis >= 0)
            .sorted()
            .toArray();
    roundTripMillis =
        roundTrips.length == 0 ? roundTripMillis : roundTrips[(roundTrips.length - 1) / 2];
    long elapsedMillis = now - tickedAtMillis;
    tickedAtMillis = now;
    largeArrival.review(
        links.largeArrivalMillis(), liveBytes, links.arrivingBytesPerSecond(), elapsedMillis);
    distanceMillis =
        distanceMillis == 0
            ? roundTripMillis
            : Math.clamp(
                distanceMillis * (1 + LENGTHENING_PER_MILLI * elapsedMillis),
                LEAST_DISTANCE * roundTripMillis,
                (double) roundTripMillis);
    int medianLagMillis = Math.min(MAX_LAG_MILLIS, links.median(HubLoad::lagMillis));
    // Gathering relieves the cores, and does nothing for a disk whose syncs are slow.
    double riseMillis = MAX_LAG_RISE_MILLIS + Math.min(usualLagMillis, lateMillis);
    usualLagMillis +=
        Math.min(riseMillis, medianLagMillis - usualLagMillis)
            * elapsedMillis
            / (elapsedMillis + USUAL_LAG_MEMORY_MILLIS);
    int queueMillis =
        Math.max(links.median(HubLoad::linkMillis), links.uplinkQueueMillis())
            + links.median(HubLoad::sendWaitMillis);
    usualQueueMillis +=
        (Math.min(MAX_QUEUE_MILLIS, queueMillis) - usualQueueMillis)
            * elapsedMillis
            / (elapsedMillis + USUAL_LAG_MEMORY_MILLIS);
    int needed = Math.max(quorum.receipts(), quorum.witnesses());
    spareHubs = Math.max(quorum.liars(), links.keepingUp() + 1 - needed);
    feeding.review(links, spareHubs, roundTripMillis, progress);
    Set<Integer> suspects = new HashSet<>();
    Set<Integer> partners = new HashSet<>();
    for (Peer peer : peers.all()) {
      if (peer.partner()) {
        partners.add(peer.hub());
      }
      if (peer.suspicion(now) != null || peer.seemsToWithhold(now)) {
        suspects.add(peer.hub());
      }
    }
    int lagMillis = (int) Math.max(lateMillis, (double) diskLagMillis);
    Mesh.Advice advice =
        new Mesh.Advice(feeding.feeding(), lagMillis, partners, suspects, quorum.receipts() - 1);
    if (!advice.equals(advised)) {
      advised = advice;
      turn.emit(new Effect.Advise(advice));
    }
  }

  /** Says whether pulls in bulk are open, and how fast answers are arriving. */
  public void pulling(boolean inBulk, double bytesPerSecond) {
    thinDownlink.review(inBulk, links, bytesPerSecond + clusterBytesPerSecond());
  }

  /** Whether a catch-up has found the downlink so thin that updates must make room. */
  public boolean isDownlinkThin() {
    return thinDownlink.spacingMillis() > 0;
  }

  /**
   * How many slow hubs set no pace: those that saving and proving can do without, or that may lie.
   */
  public int spareHubs() {
    return spareHubs;
  }

  public LinkState links() {
    return links;
  }

  /** Null if the peer is not linked, or not answering. */
  public @Nullable HubLoad loadOf(Peer peer) {
    return links.peers().get(peer.hub());
  }

  /** Whether the peer is still linked, and has stopped answering. */
  public boolean isSilent(Peer peer) {
    return pathTo(peer) != null && loadOf(peer) == null;
  }

  /** Null if the peer is not linked. */
  public @Nullable PathState pathTo(Peer peer) {
    return links.paths().get(peer.hub());
  }

  /**
   * The least time between two small bundles, or two updates, that leaves room for records on the
   * way to that peer. It is 0 for a link that is not full.
   */
  public long spacingMillis(Peer peer) {
    long millis =
        peer.direct()
            ? Batching.GAP_FOR_QUEUE * (waitMillis(peer) - FULL_WAIT_MILLIS)
            : Math.max(Batching.GAP_FOR_QUEUE * peer.queueMillis(), ROUTED_SPACING_MILLIS);
    return Math.clamp(millis, 0, MAX_SPACING_MILLIS);
  }

  /** The same for updates, which also make room for a catch-up at either end. */
  public long updateSpacingMillis(Peer peer) {
    long askedMillis =
        Math.max(thinDownlink.spacingMillis(), peer.askedSpacingMillis(turn.millis()));
    return Math.clamp(askedMillis, spacingMillis(peer), MAX_SPACING_MILLIS);
  }

  /** As {@link PathState#waitMillis}, and 0 if the peer is not linked. */
  public int waitMillis(Peer peer) {
    PathState path = pathTo(peer);
    return path == null ? 0 : path.waitMillis();
  }

  /** What the peer last said of how it wants new records. */
  public Feeding feedingOf(Peer peer) {
    HubLoad load = loadOf(peer);
    PathState path = pathTo(peer);
    return load != null ? load.feeding() : path != null ? path.feeding() : Feeding.PUSHED;
  }

  public boolean takesPushes() {
    return feeding.feeding() == Feeding.PUSHED;
  }

  /** How long events have lately waited for the protocol. */
  public int lateMillis() {
    return (int) lateMillis;
  }

  /** To the median peer. */
  public long roundTripMillis() {
    return roundTripMillis;
  }

  /** How much longer than usual a push may be on its way, since a large one is arriving. */
  public long largeArrivalMillis() {
    return largeArrival.waitMillis();
  }

  /** The least round trip lately, to the median peer. */
  public long distanceMillis() {
    return (long) distanceMillis;
  }

  /** How much longer than distance explains a record takes to reach most hubs. */
  public long queueMillis() {
    return links.median(HubLoad::intakeMillis) + (long) links.median(HubLoad::sendWaitMillis);
  }

  public double clusterBytesPerSecond() {
    return bytes.perSecond(turn.millis());
  }

  public Batching batching() {
    return new Batching(
        peers.all().size(),
        (long) distanceMillis,
        (long) usualLagMillis,
        records.perSecond(turn.millis()),
        links.uplinkBytesPerSecond(),
        (long) usualQueueMillis);
  }
}
