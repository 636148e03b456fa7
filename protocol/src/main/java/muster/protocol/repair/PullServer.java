package muster.protocol.repair;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import muster.proof.log.UnitId;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peer;
import muster.protocol.node.Effect;
import muster.protocol.node.Turn;
import muster.protocol.wire.Lane;
import muster.protocol.wire.PeerMessage.Pull;
import muster.protocol.wire.Want;
import muster.transport.flow.Feeding;
import muster.transport.rate.TokenBucket;
import org.jspecify.annotations.Nullable;

/**
 * Decides what to give for a pull. The transport sends catch-ups with what live records leave, so
 * nothing is paced here.
 */
public final class PullServer {
  /** One answer takes the uplink no longer than this, so that askers take turns. */
  private static final long ANSWER_MILLIS = 100;

  static final int MIN_ANSWER_BYTES = 16 << 10;

  /** The share of the uplink on which one peer's repairs go ahead of live records. */
  private static final double REPAIR_SHARE = 0.1;

  private static final long REPAIR_BURST_MILLIS = 1_000;

  private final LinkMonitor monitor;
  private final Function<Want, @Nullable Want> notPushed;
  private final Turn turn;

  private final Map<Integer, TokenBucket> repairs = new HashMap<>();

  /**
   * {@code notPushed} leaves out of a want what every hub that takes pushes is about to be sent.
   */
  public PullServer(LinkMonitor monitor, Function<Want, @Nullable Want> notPushed, Turn turn) {
    this.monitor = monitor;
    this.notPushed = notPushed;
    this.turn = turn;
  }

  /** A retired hub gets only the roster, without which it cannot know to hand its shares over. */
  public void offer(Peer peer, Pull asked) {
    List<Want> allowed =
        asked.wants().stream()
            .filter(want -> peer.partner() || want.unit() == UnitId.ROSTER)
            .toList();
    if (!peer.partner() && allowed.isEmpty()) {
      return;
    }
    if (asked.start() != null && !asked.isAudit() && !allowed.isEmpty()) {
      peer.holdsPart(allowed.getFirst().unit(), asked.start().offset());
    }
    double uplink = monitor.links().uplinkBytesPerSecond();
    List<Want> wants =
        monitor.feedingOf(peer) == Feeding.PUSHED
            ? allowed.stream().map(notPushed).filter(Objects::nonNull).toList()
            : allowed;

    int maxBytes =
        (int) Math.min(asked.maxBytes(), Math.max(MIN_ANSWER_BYTES, uplink * ANSWER_MILLIS / 1000));
    boolean urgent =
        wants.isEmpty() || (asked.lane() == Lane.LIVE && affordsRepair(peer, maxBytes, uplink));
    Lane lane = urgent ? Lane.LIVE : Lane.BULK;
    Pull served = new Pull(asked.id(), lane, maxBytes, wants, asked.partBytes(), asked.start());
    turn.emit(new Effect.Serve(peer.hub(), served));
  }

  private boolean affordsRepair(Peer peer, int maxBytes, double uplink) {
    TokenBucket bucket =
        repairs.computeIfAbsent(
            peer.hub(),
            _ -> new TokenBucket(REPAIR_SHARE * uplink, REPAIR_BURST_MILLIS, turn.millis()));
    bucket.setPerSecond(REPAIR_SHARE * uplink);
    boolean affordable =
        monitor.links().own().sendWaitMillis() < ANSWER_MILLIS && bucket.balance(turn.millis()) > 0;
    // An asker leaves room for twice what it expects.
    bucket.spend(affordable ? maxBytes / 2.0 : 0, turn.millis());
    return affordable;
  }
}
