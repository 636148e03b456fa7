package muster.transport.flow;

import java.util.Arrays;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * What a hub's transport has measured.
 *
 * @param uplinkBytesPerSecond what its uplink is thought to carry
 * @param peers by id, the hubs that are linked and answering
 */
public record LinkState(double uplinkBytesPerSecond, HubLoad own, Map<Integer, HubLoad> peers) {
  /** A hub that takes this share of what most do is one of them, and not a slow one. */
  private static final double LIKE_MOST = 0.55;

  /** Before anything is measured, nothing is known to be short. */
  public static final LinkState UNMEASURED =
      new LinkState(1e9, HubLoad.calm(Feeding.PUSHED, 1e9), Map.of());

  /**
   * A measure of the hub at that rank from the worst, among this one and those that take pushes.
   * With fewer hubs than that it is the best one's.
   */
  public int worst(int rank, ToIntFunction<HubLoad> measure) {
    int[] values = new int[peers.size() + 1];
    int count = 0;
    values[count++] = own.takesPushes() ? measure.applyAsInt(own) : 0;
    for (HubLoad peer : peers.values()) {
      if (peer.takesPushes()) {
        values[count++] = measure.applyAsInt(peer);
      }
    }
    Arrays.sort(values, 0, count);
    return values[Math.max(0, count - 1 - rank)];
  }

  public int median(ToIntFunction<HubLoad> measure) {
    return worst((keepingUp() + 1) / 2, measure);
  }

  /**
   * The queue by which live records are let in. The slowest three tenths of the hubs do not set the
   * pace, and nor do the liars. Hubs that have already been outrun are among those three tenths, so
   * that leaving some behind does not go on to leave the next. But once more than those have met
   * their limits, the load is at fault, and every hub that is not far slower than they are counts.
   */
  public int paceQueueMillis(int liars) {
    double least = leastUsualLimit();
    int ofUsual =
        worst(liars, load -> load.limitBytesPerSecond() >= least ? load.intakeMillis() : 0);
    int ofMost = worst(Math.max(liars, mayBeOutrun()), HubLoad::intakeMillis);
    return Math.max(Math.max(ofUsual, ofMost), median(HubLoad::sendWaitMillis));
  }

  /** Whether more than the slowest three tenths of the hubs have lately met their limits. */
  boolean isOverloaded() {
    return Double.isFinite(leastUsualLimit());
  }

  /** Whether the cluster is overloaded, and slows down for this hub among others. */
  boolean waitsForThisHub() {
    return own.limitBytesPerSecond() >= leastUsualLimit();
  }

  /** Infinite unless over three tenths of the hubs have met their limits. */
  private double leastUsualLimit() {
    double[] limits =
        Stream.concat(Stream.of(own), peers.values().stream())
            .filter(load ->
                load.limitBytesPerSecond() != IntakeLimit.UNKNOWN
                    || load.feeding() == Feeding.OUTRUN)
            .mapToDouble(HubLoad::limitBytesPerSecond)
            .sorted()
            .toArray();
    return limits.length > slowHubs() && limits[slowHubs()] > 0
        ? LIKE_MOST * limits[slowHubs()]
        : Double.POSITIVE_INFINITY;
  }

  private int slowHubs() {
    return 3 * (peers.size() + 1) / 10;
  }

  /** How many more hubs may be left to pull at their own pace. */
  int mayBeOutrun() {
    long outrun = peers.values().stream().filter(peer -> peer.feeding() == Feeding.OUTRUN).count();
    return slowHubs() - (int) outrun;
  }

  /**
   * The queue by which backlogs are let in. The downlink of every hub that keeps up with live
   * records counts. Of processors the slowest tenth do not, since some are always in a pause.
   */
  public int tightestQueueMillis(int liars) {
    int lagMillis = worst(Math.max(liars, peers.size() / 10), HubLoad::lagMillis);
    return Math.max(
        Math.max(worst(liars, HubLoad::downlinkMillis), lagMillis),
        median(HubLoad::sendWaitMillis));
  }

  /** The room of a relay that is drawn by its room, on average. It is at least 1. */
  public double relaysRoomBytesPerSecond() {
    double sum = 1;
    double squares = 1;
    for (HubLoad peer : peers.values()) {
      double room = peer.takesPushes() ? peer.roomBytesPerSecond() : 0;
      sum += room;
      squares += room * room;
    }
    return squares / sum;
  }

  /** How many peers take pushes. */
  public int keepingUp() {
    return (int) peers.values().stream().filter(HubLoad::takesPushes).count();
  }

  /** How many peers take pushes, and have over twice the room that this hub has. */
  public int roomierPeers() {
    return (int)
        peers.values().stream()
            .filter(peer ->
                peer.takesPushes() && peer.roomBytesPerSecond() > 2 * own.roomBytesPerSecond())
            .count();
  }
}
