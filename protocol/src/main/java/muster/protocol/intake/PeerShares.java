package muster.protocol.intake;

import java.util.HashMap;
import java.util.Map;
import muster.protocol.node.Turn;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage;

/**
 * Each neighbour's {@link WorkShare}s. Bundles and receipts have one of their own, since an honest
 * relay may pass on a liar's bundles, and that must not cost it its inventories.
 */
public final class PeerShares {
  private static final int SAVING_PERCENT = 20;
  private static final int OTHER_PERCENT = 10;

  private final Turn turn;
  private final Map<Integer, WorkShare> saving = new HashMap<>();
  private final Map<Integer, WorkShare> other = new HashMap<>();

  public PeerShares(Turn turn) {
    this.turn = turn;
  }

  /** The share that pays for this message from that neighbour. */
  public WorkShare of(int hub, Message message) {
    return switch (message) {
      case PeerMessage.Routed routed -> of(hub, routed.message());
      case PeerMessage.Bundle _, PeerMessage.BundleReceipt _ ->
          saving.computeIfAbsent(hub, _ -> new WorkShare(SAVING_PERCENT, turn));
      default -> other.computeIfAbsent(hub, _ -> new WorkShare(OTHER_PERCENT, turn));
    };
  }
}
