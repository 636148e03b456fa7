package muster.hub.read;

import java.util.List;
import muster.client.read.Words;
import muster.proof.roster.Quorum;
import muster.protocol.Moment;
import muster.protocol.view.HubView;
import muster.protocol.view.SyncStatus;
import org.jspecify.annotations.Nullable;

/** Whether saving and proving would go on without this hub, and nothing is held by it alone. */
public final class StopAdvice {
  /** A peer heard longer ago than this is not relied on to stand in for this hub. */
  private static final long RECENTLY_MILLIS = 10_000;

  private StopAdvice() {}

  /** Why the hub must not be stopped, or null. */
  public static @Nullable String objection(HubView view, Moment now) {
    Quorum quorum = view.roster().quorum();
    int needed = Math.max(quorum.receipts(), quorum.witnesses());
    List<SyncStatus.Peer> counting =
        view.sync().peers().stream().filter(SyncStatus.Peer::counts).toList();
    // The present hubs drop their links with a retired one, so their last word has to do.
    if (!quorum.contains(view.hub())) {
      return counting.size() >= needed
          ? null
          : "Not safe: this hub is retired, and has not seen the present hubs take over.";
    }
    if (view.standing().settledEpoch() != quorum.epoch()) {
      return "Not safe: a change of hubs is still being handed over, or the hub is new.";
    }
    List<SyncStatus.Peer> working = counting.stream().filter(peer -> works(peer, now)).toList();
    if (working.size() < needed) {
      return "Not safe: %s would be left; saving needs %d and proving needs %d."
          .formatted(
              Words.count(working.size(), "working hub"), quorum.receipts(), quorum.witnesses());
    }
    return working.stream().filter(peer -> !peer.relayed()).count() < needed
        ? "Not safe: hubs that are needed reach each other through this one."
        : null;
  }

  private static boolean works(SyncStatus.Peer peer, Moment now) {
    return peer.keepsUp()
        && peer.writable()
        && peer.heardAt() != null
        && now.millisSince(peer.heardAt()) <= RECENTLY_MILLIS;
  }
}
