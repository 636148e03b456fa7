package muster.protocol.link;

import muster.protocol.node.Turn;
import muster.protocol.wire.PeerMessage;
import muster.transport.flow.LinkState;

/**
 * Keeps updates from crowding out a catch-up. No one peer can tell that it is among many that fill
 * this hub's downlink, so the hub tells them all how far apart to keep theirs. Its own are as far
 * apart, since their acknowledgments come down the same link.
 */
final class ThinDownlink {

  /** A peer goes back to its own pace unless it is told again within this time. */
  static final long TOLD_FOR_MILLIS = 30_000;

  /** Eight times what an update and an acknowledgment take, which leaves them an eighth. */
  private static final int BYTES_FOR_EACH_UPDATE = 3_200;

  /** Less is not worth a message. */
  private static final long MIN_SPACING_MILLIS = 200;

  /** A link is full if it has such a queue for longer than a pause or a burst explains. */
  private static final int QUEUE_MILLIS = 60;

  private static final long BURST_MILLIS = 1_000;
  private static final long FULL_MEMORY_MILLIS = 60_000;
  private static final long NEVER = Long.MIN_VALUE / 2;

  private final Peers peers;
  private final Turn turn;
  private long emptyAtMillis;
  private long fullAtMillis = NEVER;
  private long pulledAtMillis = NEVER;
  private long toldAtMillis = NEVER;
  private long spacingMillis;

  ThinDownlink(Peers peers, Turn turn) {
    this.peers = peers;
    this.turn = turn;
    this.emptyAtMillis = turn.millis();
  }

  long spacingMillis() {
    return spacingMillis;
  }

  /**
   * @param bytesPerSecond how fast records are arriving
   */
  void review(boolean pulling, LinkState links, double bytesPerSecond) {
    long now = turn.millis();
    // Pushes beyond a gap can fill a wide link, though none of their records is stored yet.
    boolean thin = toFitMillis(links.arrivingBytesPerSecond() / 2) > MIN_SPACING_MILLIS;
    emptyAtMillis = thin && links.own().linkMillis() > QUEUE_MILLIS ? emptyAtMillis : now;
    fullAtMillis =
        now - emptyAtMillis > (spacingMillis > 0 ? 0 : BURST_MILLIS) ? now : fullAtMillis;
    pulledAtMillis = pulling ? now : pulledAtMillis;
    double toFitMillis = toFitMillis(bytesPerSecond);
    long next =
        now - fullAtMillis < FULL_MEMORY_MILLIS
                && now - pulledAtMillis < BURST_MILLIS
                && toFitMillis > MIN_SPACING_MILLIS
            ? (long) Math.min(LinkMonitor.MAX_SPACING_MILLIS, toFitMillis)
            : 0;
    boolean changed = next > 2 * spacingMillis || spacingMillis > 2 * next;
    if (now - toldAtMillis > (changed ? BURST_MILLIS : TOLD_FOR_MILLIS / 3)
        && next + spacingMillis > 0) {
      spacingMillis = next;
      toldAtMillis = now;
      peers.all().forEach(peer -> peers.send(peer, new PeerMessage.Spacing(next)));
    }
  }

  private double toFitMillis(double bytesPerSecond) {
    return 1000.0 * BYTES_FOR_EACH_UPDATE * peers.all().size() / (1 + bytesPerSecond);
  }
}
