package muster.protocol.hub;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import muster.proof.log.Sizes;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;
import muster.protocol.inventory.Witnesses;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.node.Turn;
import muster.protocol.view.Holdings;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.SyncStatus;
import muster.protocol.view.WitnessLog;

/** Sums up how syncing is going, for people and for the choice between pushes and pulls. */
final class SyncSummary {
  private record Listed(Sizes sizes, long beyond) {}

  private SyncSummary() {}

  static List<SyncStatus.Peer> peers(
      Peers peers,
      Witnesses witnesses,
      Holdings held,
      Map<Integer, PeerPace> paces,
      ToLongFunction<Peer> silentMillis,
      Turn turn) {
    Roster roster = held.roster();
    List<SyncStatus.Peer> lines = new ArrayList<>();
    for (Peer peer : peers.all()) {
      ReceivedInventory newest = witnesses.of(peer.hub()).newest();
      SyncStatus.Reach reach =
          peer.direct()
              ? SyncStatus.Reach.DIRECT
              : peer.reachable() ? SyncStatus.Reach.ROUTED : SyncStatus.Reach.NONE;
      lines.add(
          new SyncStatus.Peer(
              peer.hub(),
              reach,
              peer.provenRoute(),
              newest,
              peer.roundTripMillis(),
              silentMillis.applyAsLong(peer),
              newest == null ? 0 : held.sizes().excessOver(newest.sizes()),
              newest != null && newest.standing().lost(),
              newest == null || newest.echo().writable(),
              newest != null
                  && newest.standing().countsFor(peer.hub(), roster, roster.quorum().epoch())
                  && newest.standing().damaged().isEmpty(),
              paces
                  .computeIfAbsent(peer.hub(), _ -> new PeerPace())
                  .keepsUp(
                      held.sizes(),
                      newest == null || !peer.reachable() ? null : newest.sizes(),
                      turn.millis()),
              peer.failsPulls(turn.millis()),
              peer.hasFoundItsWays(turn.millis()) ? peer.relayedTo(turn.millis()) : null,
              peer.suspicion(turn.millis())));
    }
    return lines;
  }

  /** The most that b + 1 peers each list beyond us, so that a liar cannot inflate it. */
  static long behindRecords(Witnesses witnesses, Holdings held) {
    List<Listed> listed = furthestFirst(witnesses.all().stream(), held);
    int liars = held.roster().quorum().liars();
    return listed.size() > liars ? listed.get(liars).beyond() : 0;
  }

  /**
   * How many records this hub lacks that are widely held, and so will not be pushed again. A
   * backlog that a few hubs list after a restart has yet to be pushed. So this goes by the
   * neighbour that would be the last of a save's signers, and counts only what the one before it
   * lists too. With fewer hubs ahead than that, saves need this one, and it is pushed to anyway.
   */
  static long behindSaved(Peers peers, Witnesses witnesses, Holdings held) {
    List<Listed> listed =
        furthestFirst(
            peers.all().stream().filter(Peer::direct).map(peer -> witnesses.of(peer.hub())), held);
    Quorum quorum = held.roster().quorum();
    if (listed.size() <= quorum.liars()) {
      return 0;
    }
    int rank = Math.min(quorum.receipts(), listed.size()) - 1;
    Sizes last = listed.get(rank).sizes();
    Sizes before = listed.get(Math.max(0, rank - 1)).sizes();
    return last.above(held.sizes()).stream()
        .mapToLong(at -> Math.max(0, Math.min(last.get(at), before.get(at)) - held.sizes().get(at)))
        .sum();
  }

  private static List<Listed> furthestFirst(Stream<WitnessLog> logs, Holdings held) {
    return logs.map(WitnessLog::newest)
        .filter(Objects::nonNull)
        .map(newest -> new Listed(newest.sizes(), newest.sizes().excessOver(held.sizes())))
        .sorted(Comparator.comparingLong(Listed::beyond).reversed())
        .toList();
  }
}
