package muster.protocol.save;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import muster.proof.log.Entry;
import muster.proof.log.UnitId;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.inventory.Witnesses;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.node.Turn;
import muster.protocol.replica.Branch;
import muster.protocol.view.ReceivedInventory;
import org.jspecify.annotations.Nullable;

/** How much of a branch the peers in reach hold, by their inventories. It only steers traffic. */
final class PeerListings {
  /** Longer than the time between two inventories on the thinnest link. */
  private static final long HEARD_MILLIS = 4_000;

  /** Units that have waited for the hubs come back within this time. */
  private static final long AFTER_OUTAGE_MILLIS = 8_000;

  /** A longer stretch is left to pulls only if one peer in so many holds it. */
  private static final int SHORT_STRETCH_RECORDS = 32;

  private static final int PEERS_FOR_A_HOLDER = 3;

  final PushedPeers pushed;

  private final LogsOnDisk onDisk;
  private final Peers peers;
  private final Witnesses witnesses;
  private final LinkMonitor monitor;
  private final Turn turn;
  private final List<ReceivedInventory> heard = new ArrayList<>();
  private long outageAtMillis;

  PeerListings(
      LogsOnDisk onDisk, Peers peers, Witnesses witnesses, LinkMonitor monitor, Turn turn) {
    this.pushed = new PushedPeers(peers, monitor);
    this.onDisk = onDisk;
    this.peers = peers;
    this.witnesses = witnesses;
    this.monitor = monitor;
    this.turn = turn;
    this.outageAtMillis = turn.millis();
  }

  /** Takes the newest inventories of the peers that could store more now. */
  void refresh() {
    heard.clear();
    for (Peer peer : peers.all()) {
      ReceivedInventory newest = witnesses.of(peer.hub()).newest();
      if (peer.partner()
          && peer.reachable()
          && !(peer.direct() && monitor.isSilent(peer))
          && newest != null
          && turn.millis() - newest.arrivedAt().millis()
              < HEARD_MILLIS + 2 * monitor.distanceMillis()
          && newest.echo().writable()) {
        heard.add(newest);
      }
    }
    pushed.review(onDisk.roster().quorum().receipts() - 1, turn.millis());
    outageAtMillis = canSave() ? outageAtMillis : turn.millis();
  }

  /** Whether this hub has only just become able to save, as after its start. */
  boolean isAfterOutage() {
    return turn.millis() - outageAtMillis < AFTER_OUTAGE_MILLIS;
  }

  int heardPeers() {
    return heard.size();
  }

  boolean canSave() {
    return heard.size() + 1 >= onDisk.roster().quorum().receipts();
  }

  boolean canSaveAndProve() {
    return canSave() && heard.size() + 1 >= onDisk.roster().quorum().witnesses();
  }

  /**
   * How much is held by as many peers as a save needs. With fewer in reach, by half of those.
   *
   * @param branch null if this hub lacks it, and can go only by sizes
   */
  long heldByEnough(long unit, @Nullable Branch branch) {
    int needed = canSave() ? onDisk.roster().quorum().receipts() - 1 : (heard.size() + 1) / 2;
    return heldBy(Math.max(1, needed), unit, branch);
  }

  /** How much the peers that lack it can pull, on the word of any that lists it. */
  long carriedByAny(long unit, @Nullable Branch branch) {
    return carriedBy(1, unit, branch);
  }

  /** The same, on the word of more peers than may lie. */
  long carriedByAnHonestPeer(long unit, @Nullable Branch branch) {
    return carriedBy(onDisk.roster().quorum().liars() + 1, unit, branch);
  }

  /** How much is held by more peers than may lie. */
  long heldByAnHonestPeer(long unit, @Nullable Branch branch) {
    return heldBy(onDisk.roster().quorum().liars() + 1, unit, branch);
  }

  /** All who lack a long stretch need the same records next, so they cannot help each other. */
  private long carriedBy(int hubs, long unit, @Nullable Branch branch) {
    long byFew = heldBy(hubs, unit, branch);
    long byMany = Math.min(byFew, heldByMany(unit, branch));
    return byFew - byMany > SHORT_STRETCH_RECORDS ? byMany : byFew;
  }

  /** How much so many peers hold that the rest can soon pull it. */
  long heldByMany(long unit, @Nullable Branch branch) {
    return heldBy(Math.max(1, heard.size() / PEERS_FOR_A_HOLDER), unit, branch);
  }

  private long heldBy(int hubs, long unit, @Nullable Branch branch) {
    if (hubs > heard.size()) {
      return 0;
    }
    List<Branch> branches = onDisk.written(unit);
    long[] sizes = new long[heard.size()];
    Arrays.setAll(sizes, index -> heldAt(heard.get(index), unit, branch, branches));
    Arrays.sort(sizes);
    return sizes[sizes.length - hubs];
  }

  private static long heldAt(
      ReceivedInventory peer, long unit, @Nullable Branch branch, List<Branch> branches) {
    int ordinal = UnitId.ordinal(unit);
    long size = peer.sizeAt(ordinal);
    if (branch == null) {
      return size;
    }
    List<Entry> entries = peer.spelled().get(ordinal);
    if (entries == null) {
      // A peer that spells nothing out has one branch, and any that is long enough may be it.
      return sharedWithAll(branch, branches, size);
    }
    long most = 0;
    for (Entry entry : entries) {
      List<Branch> holding =
          branches.stream().filter(each -> each.holds(entry.size(), entry.root())).toList();
      // One that is held nowhere here goes on from this branch only if it is longer.
      boolean unknown = holding.isEmpty() && entry.size() <= branch.size();
      most = Math.max(most, unknown ? 0 : sharedWithAll(branch, holding, entry.size()));
    }
    return most;
  }

  /** How much a branch has in common with the first records of each of some that have so many. */
  private static long sharedWithAll(Branch branch, List<Branch> others, long size) {
    long shared = size;
    for (Branch other : others) {
      if (other.id() != branch.id() && other.size() >= size) {
        shared = Math.min(shared, branch.sharedSize(other, size));
      }
    }
    return shared;
  }
}
