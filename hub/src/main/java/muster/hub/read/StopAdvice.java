package muster.hub.read;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import muster.api.Words;
import muster.client.read.Names;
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
  public static @Nullable String objection(HubView view, IntPredicate mayLackShares, Moment now) {
    if (view.holdings().overlooked().stream().anyMatch(view.roster()::lacksKeysOf)) {
      return "Not safe: no other hub may have a key to sealed records, until `resolve-fork` has seen it here.";
    }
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
    List<SyncStatus.Peer> known =
        working.stream().filter(peer -> peer.relayedTo() != null).toList();
    if (known.size() < needed) {
      return "Not safe yet: hubs that are needed have only just been reached.";
    }
    if (largestGroup(known) < needed) {
      return "Not safe: hubs that are needed reach each other through this one.";
    }
    List<String> refilling =
        known.stream()
            .map(SyncStatus.Peer::hub)
            .filter(mayLackShares::test)
            .map(new Names(view.roster())::hub)
            .toList();
    return known.size() - refilling.size() < needed
        ? "Not safe yet: %s may still lack shares of attachments.".formatted(Words.some(refilling))
        : null;
  }

  /** Every hub reports to every other, so two that this hub does not relay for have another way. */
  private static int largestGroup(List<SyncStatus.Peer> peers) {
    List<SyncStatus.Peer> left = new ArrayList<>(peers);
    int largest = 0;
    while (!left.isEmpty()) {
      List<SyncStatus.Peer> group = new ArrayList<>(List.of(left.removeLast()));
      for (int next = 0; next < group.size(); next++) {
        SyncStatus.Peer member = group.get(next);
        Predicate<SyncStatus.Peer> joined = peer -> !relays(member, peer) && !relays(peer, member);
        left.stream().filter(joined).forEach(group::add);
        left.removeIf(joined);
      }
      largest = Math.max(largest, group.size());
    }
    return largest;
  }

  private static boolean relays(SyncStatus.Peer from, SyncStatus.Peer to) {
    return from.relayedTo() == null || from.relayedTo().contains(to.hub());
  }

  private static boolean works(SyncStatus.Peer peer, Moment now) {
    return peer.keepsUp()
        && peer.writable()
        && peer.heardAt() != null
        && now.millisSince(peer.heardAt()) <= RECENTLY_MILLIS;
  }
}
