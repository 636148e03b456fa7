package muster.transport.flow;

import java.util.Arrays;
import java.util.Map;
import java.util.function.DoubleUnaryOperator;
import java.util.function.ToIntFunction;

/**
 * What a hub's transport has measured.
 *
 * @param uplinkBytesPerSecond what its uplink is thought to carry
 * @param peers by id, the hubs that are linked and answering
 * @param paths by id, the hubs that are linked
 * @param lossShare of the packets that it has lately sent
 * @param arrivingBytesPerSecond all that its downlink has lately brought
 * @param uplinkQueueMillis the delay that its packets meet on every path, after they have left
 * @param largeArrivalMillis for how long a large broadcast has been arriving; 0 if none is
 * @param unitQueueMillis the queue that the packets of its units meet on their way in
 */
public record LinkState(
    double uplinkBytesPerSecond,
    HubLoad own,
    Map<Integer, HubLoad> peers,
    Map<Integer, PathState> paths,
    double lossShare,
    double arrivingBytesPerSecond,
    int uplinkQueueMillis,
    int largeArrivalMillis,
    int unitQueueMillis) {

  /** Before anything is measured, nothing is known to be short. */
  public static final LinkState UNMEASURED =
      new LinkState(1e9, new HubLoad(Feeding.PUSHED, 1e9, 0, 0, 0), Map.of());

  /** Half as much again as the records of the peak. */
  private static final double SURGE_BYTES_PER_SECOND = 30e6;

  /** Loads alone. */
  public LinkState(double uplinkBytesPerSecond, HubLoad own, Map<Integer, HubLoad> peers) {
    this(uplinkBytesPerSecond, own, peers, Map.of(), 0, 0, 0, 0, own.downlinkMillis());
  }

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

  /** Whether live records come so fast that it pays to spare the cores before they lag. */
  public boolean isInSurge() {
    return own.takesPushes() && arrivingBytesPerSecond > SURGE_BYTES_PER_SECOND;
  }

  public int median(ToIntFunction<HubLoad> measure) {
    return worst((keepingUp() + 1) / 2, measure);
  }

  /**
   * How long live records wait for the uplink of the average hub. No peer counts for more than the
   * hub at that rank from the worst.
   */
  public int meanSendWaitMillis(int rank) {
    int mostMillis = worst(rank, HubLoad::sendWaitMillis);
    int sum = own.sendWaitMillis();
    for (HubLoad peer : peers.values()) {
      sum += Math.min(mostMillis, peer.sendWaitMillis());
    }
    return sum / (1 + peers.size());
  }

  /**
   * The queue by which records are let in. The slowest three tenths of the hubs do not set the
   * pace. Hubs that have already been outrun are among those three tenths, so that leaving some
   * behind does not go on to leave the next.
   *
   * @param spareHubs how many of the slowest are ignored in any case
   */
  public int paceQueueMillis(int spareHubs) {
    return Math.max(
        worst(paceRank(spareHubs), HubLoad::intakeMillis), median(HubLoad::sendWaitMillis));
  }

  /** The rank from the worst of the hub that sets that pace. */
  public int paceRank(int spareHubs) {
    return Math.max(spareHubs, mayBeOutrun());
  }

  /** The age of the oldest live message that has yet to leave for a peer that is answering. */
  public int longestLiveWaitMillis() {
    int longest = 0;
    for (Map.Entry<Integer, PathState> path : paths.entrySet()) {
      if (peers.containsKey(path.getKey())) {
        longest = Math.max(longest, path.getValue().liveWaitMillis());
      }
    }
    return longest;
  }

  /** How many more hubs may be left to pull at their own pace. Of three, one may. */
  int mayBeOutrun() {
    long outrun = peers.values().stream().filter(peer -> peer.feeding() == Feeding.OUTRUN).count();
    long hubs = peers.size() + 1L;
    return (int) (Math.max(3 * hubs / 10, hubs >= 3 ? 1 : 0) - outrun);
  }

  /** The room of a relay that is drawn by its room, on average. It is at least 1. */
  public double relaysRoomBytesPerSecond() {
    return sumOfRooms(room -> room * room) / sumOfRooms(room -> room);
  }

  /** 1 if all peers have the same room, and 3 if a third of them have all of it. */
  public double concentration() {
    return Math.max(1, keepingUp() * relaysRoomBytesPerSecond() / sumOfRooms(room -> room));
  }

  /** How many peers take pushes. */
  public int keepingUp() {
    int count = 0;
    for (HubLoad peer : peers.values()) {
      count += peer.takesPushes() ? 1 : 0;
    }
    return count;
  }

  /** How many peers take pushes, and have over twice the room that this hub has. */
  public int roomierPeers() {
    return (int)
        peers.values().stream()
            .filter(peer ->
                peer.takesPushes() && peer.roomBytesPerSecond() > 2 * own.roomBytesPerSecond())
            .count();
  }

  /** Of the peers that take pushes. It is at least 1. */
  private double sumOfRooms(DoubleUnaryOperator term) {
    double sum = 1;
    for (HubLoad peer : peers.values()) {
      sum += peer.takesPushes() ? term.applyAsDouble(peer.roomBytesPerSecond()) : 0;
    }
    return sum;
  }
}
