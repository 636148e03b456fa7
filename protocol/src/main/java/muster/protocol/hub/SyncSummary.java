package muster.protocol.hub;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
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
    return behind(witnesses.all(), held);
  }

  /** The same among the peers from which records can be pulled now. */
  static long behindNeighbours(Peers peers, Witnesses witnesses, Holdings held) {
    return behind(
        peers.all().stream().filter(Peer::direct).map(peer -> witnesses.of(peer.hub())).toList(),
        held);
  }

  private static long behind(List<WitnessLog> logs, Holdings held) {
    List<Long> beyond = new ArrayList<>(List.of(0L));
    for (WitnessLog log : logs) {
      ReceivedInventory newest = log.newest();
      beyond.add(newest == null ? 0 : newest.sizes().excessOver(held.sizes()));
    }
    beyond.sort(Comparator.reverseOrder());
    return beyond.get(Math.min(held.roster().quorum().liars(), beyond.size() - 1));
  }
}
