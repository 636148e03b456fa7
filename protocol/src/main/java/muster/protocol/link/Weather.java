package muster.protocol.link;

import java.util.List;
import muster.protocol.node.Turn;

/**
 * The state of this hub's own links, worked out from all its peers at once. A queue on our uplink
 * delays every peer, while loss or a slow peer delays only some, so a low quantile tells them
 * apart.
 */
public final class Weather {
  /** Under this round trip, CPU runs short before links do, and TCP mends a loss in no time. */
  public static final long NEAR_MILLIS = 10;

  private static final long RECENT_MILLIS = 3_000;
  private static final long SILENCE_MARGIN_MILLIS = 100;

  private final Peers peers;
  private final Turn turn;
  private final Strain strain = new Strain();
  private final Widths widths = new Widths();
  private int heardPeers;
  private long distanceMillis;
  private long roundTripMillis;
  private long silenceMillis;
  private long waitMillis;
  private long uplinkQueueMillis;
  private long downlinkQueueMillis;
  private long lengthenedAtMillis = Long.MIN_VALUE / 2;
  private long pulledAtMillis = Long.MIN_VALUE / 2;

  public Weather(Peers peers, Turn turn) {
    this.peers = peers;
    this.turn = turn;
  }

  public void tick() {
    Measured measured = new Measured(peers.all().stream().filter(this::isMeasured).toList());
    heardPeers = measured.peers().size();
    followPath(measured.peers());
    widths.tick(measured, uplinkCongested(), turn.millis());
    if (measured.isEmpty()) {
      // Distance outlasts a cut link, but queues do not.
      roundTripMillis = distanceMillis;
      uplinkQueueMillis = 0;
      downlinkQueueMillis = 0;
    } else {
      roundTripMillis = measured.median(Peer::roundTripMillis);
      distanceMillis = measured.median(Peer::distanceMillis);
      silenceMillis = measured.median(this::silenceOf);
      waitMillis = measured.median(Weather::waitOf);
      uplinkQueueMillis = measured.lowerQuartile(peer -> onTheLink(peer.outward, peer));
      downlinkQueueMillis = measured.lowerQuartile(peer -> onTheLink(peer.inward, peer));
    }
    strain.tick(measured, distanceMillis);
  }

  public Strain strain() {
    return strain;
  }

  public Widths widths() {
    return widths;
  }

  /** How many peers are linked, up to date and lately heard. */
  public int heardPeers() {
    return heardPeers;
  }

  /**
   * Whether a peer is about as prompt as most. One that has paused, or whose link is full, would
   * hold up every hub that it relayed to.
   */
  public boolean isPrompt(Peer peer) {
    return silenceOf(peer) <= usualSilenceMillis()
        && waitOf(peer) <= tolerableMillis() + 2 * waitMillis;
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

  /** Whether the path has been found longer since then, so that backing off was a mistake. */
  public boolean hasLengthenedSince(long millis) {
    return lengthenedAtMillis >= millis;
  }

  public long downlinkQueueMillis() {
    return downlinkQueueMillis;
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

  private boolean isMeasured(Peer peer) {
    return peer.direct
        && !peer.farBehind()
        && peer.outward.isKnown()
        && silenceOf(peer) < RECENT_MILLIS;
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

  /**
   * Notices that this hub's own path has grown longer. The way in takes more peers to show it,
   * since each of their uplinks may be full.
   */
  private void followPath(List<Peer> measured) {
    int longerOut = 0;
    int longerIn = 0;
    for (Peer peer : measured) {
      excuse(peer.outward, peer);
      excuse(peer.inward, peer);
      longerOut += peer.outward.seemsLonger() ? 1 : 0;
      longerIn += peer.inward.seemsLonger() ? 1 : 0;
    }
    if (4 * longerOut > measured.size() || 2 * longerIn > measured.size()) {
      lengthenedAtMillis = turn.millis();
      measured.forEach(Peer::startAfresh);
    }
  }

  /** A lack of CPU can keep a delay level, and so can a queue too short to make us back off. */
  private void excuse(Delay delay, Peer peer) {
    long linkMillis = onTheLink(delay, peer);
    boolean lagging = strain.isWidespread() || 2 * linkMillis < delay.queuedMillis();
    if (lagging || linkMillis <= tolerableMillis()) {
      delay.excuse();
    }
  }

  /** A busy CPU at either end also delays a message, and sending less of it would not help. */
  private long onTheLink(Delay delay, Peer peer) {
    return Math.max(0, delay.queuedMillis() - 2L * (strain.lagMillis() + peer.lagMillis));
  }
}
