package muster.protocol.link;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import muster.protocol.node.Turn;
import muster.protocol.wire.Echo;

/**
 * The state of this hub's own links, worked out from all its peers at once. A queue on our uplink
 * delays every peer, while loss or a slow peer delays only some, so a low quantile tells them
 * apart.
 */
public final class Weather {
  /** Under this round trip, CPU runs short before links do, and TCP mends a loss in no time. */
  public static final long NEAR_MILLIS = 10;

  private static final long RECENT_MILLIS = 3_000;
  private static final int MAX_LAG_MILLIS = 255;
  private static final int MAX_SAVE_WAIT_MILLIS = 1_000;
  private static final long LAGGARD_MILLIS = 12;
  private static final double HARMLESS_LAG_MILLIS = 0.5;
  private static final double SLUGGISH_BELOW = 0.5;
  private static final long STRAINED_MILLIS = 8;
  private static final long SILENCE_MARGIN_MILLIS = 100;
  private static final int WORST_OVER_MEDIAN = 16;
  private static final int PEERS_FOR_EACH_AMPLE = 16;

  private final Peers peers;
  private final Turn turn;
  private final Train train = new Train();
  private double lagMillis;
  private long strainMillis;
  private long usualLagMicros;
  private double ownUsualLagMillis;
  private int heardPeers;
  private long burdenMillis;
  private double saveWaitMillis;
  private long usualSaveWaitMillis;
  private long distanceMillis;
  private long roundTripMillis;
  private long silenceMillis;
  private long waitMillis;
  private long uplinkQueueMillis;
  private long downlinkQueueMillis;
  private long pulledAtMillis = Long.MIN_VALUE / 2;
  private int ampleRoom;
  private int width = Uplink.MAX_ROOM;
  private int usualWidth = Uplink.MAX_ROOM;

  public Weather(Peers peers, Turn turn) {
    this.peers = peers;
    this.turn = turn;
  }

  public void tick() {
    List<Peer> measured = new ArrayList<>();
    for (Peer peer : peers.all()) {
      if (peer.direct
          && !peer.farBehind()
          && peer.outward.isKnown()
          && silenceOf(peer) < RECENT_MILLIS) {
        measured.add(peer);
      }
    }
    ampleRoom = ampleRoomOf(measured);
    heardPeers = measured.size();
    ownUsualLagMillis += (lagMillis() - ownUsualLagMillis) / 128;
    if (!uplinkCongested()) {
      train.measure(measured);
    }
    if (measured.isEmpty()) {
      // Distance outlasts a cut link, but queues and strain do not.
      roundTripMillis = distanceMillis;
      strainMillis = 0;
      burdenMillis = 0;
      usualSaveWaitMillis = 0;
      uplinkQueueMillis = 0;
      downlinkQueueMillis = 0;
    } else {
      roundTripMillis = quantile(measured, Peer::roundTripMillis, 2);
      distanceMillis = quantile(measured, Peer::distanceMillis, 2);
      usualWidth = (int) quantile(measured, peer -> peer.width, 2);
      silenceMillis = quantile(measured, this::silenceOf, 2);
      waitMillis = quantile(measured, Weather::waitOf, 2);
      strainMillis = quantile(measured, peer -> peer.lagMillis, 2);
      usualLagMicros = quantile(measured, peer -> (long) (1000 * peer.usualLagMillis), 2);
      usualSaveWaitMillis =
          Math.min(MAX_SAVE_WAIT_MILLIS, quantile(measured, peer -> peer.saveWaitMillis, 2));
      long worstMillis = measured.stream().mapToLong(peer -> peer.lagMillis).max().orElse(0);
      burdenMillis =
          Math.min(
              Math.max(worstMillis, lagMillis()),
              WORST_OVER_MEDIAN * Math.max(0, strainMillis - 1));
      uplinkQueueMillis = quantile(measured, peer -> onTheLink(peer.outward, peer), 4);
      downlinkQueueMillis = quantile(measured, peer -> onTheLink(peer.inward, peer), 4);
    }
  }

  /** A timer has fired this much after it was due. */
  public void late(long millis) {
    lagMillis += (Math.clamp(millis, 0, MAX_LAG_MILLIS) - lagMillis) / 8;
  }

  /** How late this hub is in handling events, for lack of CPU. */
  public int lagMillis() {
    return (int) lagMillis;
  }

  /** This hub's units have been waiting for saves this much longer than distance explains. */
  public void savesWaited(long millis) {
    saveWaitMillis += (Math.clamp(millis, 0, MAX_SAVE_WAIT_MILLIS) - saveWaitMillis) / 8;
  }

  /** It shows a queue anywhere on a record's way: for a link, a disk or any thread. */
  public long saveWaitMillis() {
    return (long) saveWaitMillis;
  }

  /** That of the median peer. */
  public long usualSaveWaitMillis() {
    return usualSaveWaitMillis;
  }

  /** How many peers are linked, up to date and lately heard. */
  public int heardPeers() {
    return heardPeers;
  }

  /** The lag of the median peer. */
  public long strainMillis() {
    return strainMillis;
  }

  /**
   * The lag of the worst hub, as far as the median bears it out. The hub with most units runs out
   * of CPU first, and needs the others to batch before they do too. But one slow hub among idle
   * ones must slow nobody.
   */
  public long burdenMillis() {
    return burdenMillis;
  }

  /** Whether most hubs are short of CPU, so that no other hub would serve a unit better. */
  public boolean clusterStrained() {
    return strainMillis >= STRAINED_MILLIS;
  }

  /** Whether this hub is much shorter of CPU than most, so that others would do its work better. */
  public boolean isLaggard() {
    return lagMillis > Math.max(LAGGARD_MILLIS, distanceMillis / 8) + 3 * strainMillis;
  }

  /**
   * Whether a peer is about as prompt as most. One that has paused, or whose link is full, would
   * hold up every hub that it relayed to.
   */
  public boolean isPrompt(Peer peer) {
    return silenceOf(peer) <= usualSilenceMillis()
        && waitOf(peer) <= tolerableMillis() + 2 * waitMillis;
  }

  /**
   * From 1 for a peer that usually runs no later than most, toward 0 for one on a slower machine.
   * Such a machine is the likeliest to stall, and its own reads are the slowest.
   */
  public double briskness(Peer peer) {
    return brisknessAt(peer.usualLagMillis);
  }

  /** Whether this hub usually runs well later than the median one. Fewer than half can. */
  public boolean isSluggish() {
    return brisknessAt(ownUsualLagMillis) < SLUGGISH_BELOW;
  }

  /** Whether a peer has been unheard for longer than a lost packet would explain. */
  public boolean isQuiet(Peer peer) {
    return !peer.direct || silenceOf(peer) > Math.max(usualSilenceMillis(), 2 * roundTripMillis);
  }

  /** Whether hubs are so close that a relay would cost more time than the link could. */
  public boolean isNear() {
    return distanceMillis < NEAR_MILLIS;
  }

  /** The round trip to the median peer when nothing is queued. */
  public long distanceMillis() {
    return distanceMillis;
  }

  /** The median over peers. */
  public long roundTripMillis() {
    return roundTripMillis;
  }

  public long downlinkQueueMillis() {
    return downlinkQueueMillis;
  }

  public Train train() {
    return train;
  }

  /** See {@link Echo#width}. */
  public int width() {
    return width;
  }

  void setWidth(int width) {
    this.width = width;
  }

  /** What the median peer's uplink bears. It is vast unless that has been found to be thin. */
  public double usualUplinkBytesPerSecond() {
    return Uplink.spareBytesPerSecond(usualWidth);
  }

  /** The room that each of the few peers with most has. */
  int ampleRoom() {
    return ampleRoom;
  }

  public double uplinkQueueOverTolerable() {
    return (double) uplinkQueueMillis / tolerableMillis();
  }

  public boolean uplinkCongested() {
    return uplinkQueueMillis > tolerableMillis();
  }

  public boolean downlinkCongested() {
    return downlinkQueueMillis > tolerableMillis();
  }

  /** Whether the downlink has a queue that is not a catch-up's own, which would give way. */
  public boolean downlinkOverloaded() {
    return downlinkCongested() && turn.millis() - pulledAtMillis > RECENT_MILLIS;
  }

  /** A catch-up is taking whatever room the downlink has. */
  public void notePulling() {
    pulledAtMillis = turn.millis();
  }

  private int ampleRoomOf(List<Peer> measured) {
    int[] rooms =
        measured.stream()
            .filter(peer -> peer.suspicion(turn.millis()) == null)
            .mapToInt(Peer::room)
            .sorted()
            .toArray();
    int few = Math.max(2, Math.ceilDiv(rooms.length, PEERS_FOR_EACH_AMPLE));
    return rooms.length < few ? 0 : rooms[rooms.length - few];
  }

  private double brisknessAt(double usualLagMillis) {
    double ratio =
        (usualLagMicros / 1000.0 + HARMLESS_LAG_MILLIS) / (usualLagMillis + HARMLESS_LAG_MILLIS);
    return Math.min(1, ratio * ratio);
  }

  private long usualSilenceMillis() {
    return SILENCE_MARGIN_MILLIS + 3 * silenceMillis;
  }

  private long silenceOf(Peer peer) {
    return turn.millis() - peer.heardAtMillis;
  }

  /** What queues and lag at either end add to a round trip. */
  private static long waitOf(Peer peer) {
    return Math.max(0, peer.roundTripMillis() - peer.distanceMillis());
  }

  private long tolerableMillis() {
    return 20 + distanceMillis / 6;
  }

  /** A busy CPU at either end also delays a message, and sending less of it would not help. */
  private long onTheLink(Delay delay, Peer peer) {
    return Math.max(0, delay.queuedMillis() - 2L * (lagMillis() + peer.lagMillis));
  }

  private static long quantile(List<Peer> peers, ToLongFunction<Peer> measure, int divisor) {
    long[] values = new long[peers.size()];
    Arrays.setAll(values, i -> measure.applyAsLong(peers.get(i)));
    Arrays.sort(values);
    return values[(values.length - 1) / divisor];
  }
}
