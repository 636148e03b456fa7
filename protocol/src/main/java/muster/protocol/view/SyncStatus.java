package muster.protocol.view;

import java.util.List;
import java.util.Set;
import muster.proof.log.UnitId;
import muster.protocol.Moment;
import muster.protocol.replica.DamagedException;
import org.jspecify.annotations.Nullable;

/**
 * How syncing is going, for people. Nothing here bears on a proof.
 *
 * @param behindRecords how many more records peers list than this hub holds
 * @param catchUp null unless this hub has been far behind for some seconds
 * @param pulledRecords how many records pulls have brought since the hub started
 * @param crawling whether answers to pulls are arriving, but slowly
 * @param repeatedBytes of records that have come since then although the hub had them
 * @param parkedBytes records that are held beyond a gap
 * @param keptBackBytes the room kept for records that hubs beyond a partition may have taken
 */
public record SyncStatus(
    List<Peer> peers,
    long behindRecords,
    @Nullable CatchUp catchUp,
    long pulledRecords,
    boolean crawling,
    long repeatedBytes,
    long parkedBytes,
    Unsaved unsaved,
    long keptBackBytes,
    Refusing refusing) {
  /**
   * Whose records hubs turn away for want of room.
   *
   * @param units those that have used their share of the disks
   */
  public record Refusing(boolean everyone, List<Long> units) {
    public static final Refusing NOBODY = new Refusing(false, List.of());
  }

  boolean reaches(int hub) {
    return peers.stream().anyMatch(peer -> peer.hub() == hub && peer.reach() != Reach.NONE);
  }

  /**
   * A catch-up under way.
   *
   * @param leftMillis null while the hub is not gaining on the others
   */
  public record CatchUp(long fetchedRecords, @Nullable Long leftMillis) {}

  /** How a peer is reached. */
  public enum Reach {
    DIRECT,
    ROUTED,
    NONE
  }

  /**
   * One other hub.
   *
   * @param route the hubs on the way there, ending with it; empty unless a route is seen to work
   * @param silentMillis for how long, of this hub's running time, it has given no sign of life
   * @param lagRecords how many of this hub's records its last inventory lacks
   * @param writable false if its last update said that its disk refuses writes
   * @param counts whether its last inventory counts in the present epoch, with no log damaged
   * @param keepsUp whether it is in reach, and lists all that this hub held a few seconds ago
   * @param failsPulls whether it has lately refused or ignored one pull after another
   * @param relayedTo the hubs that it lately reached through this one; null while it is too early
   *     to say
   * @param suspicion what it has done wrong, if anything
   */
  public record Peer(
      int hub,
      Reach reach,
      List<Integer> route,
      @Nullable ReceivedInventory newest,
      long roundTripMillis,
      long silentMillis,
      long lagRecords,
      boolean lost,
      boolean writable,
      boolean counts,
      boolean keepsUp,
      boolean failsPulls,
      @Nullable Set<Integer> relayedTo,
      @Nullable String suspicion) {

    public @Nullable Moment heardAt() {
      return newest == null ? null : newest.arrivedAt();
    }

    /** A moment as of which we hold all of its roster, on every branch. Null if none is shown. */
    public @Nullable Moment rosterHeldAsOf(Holdings held) {
      try {
        return newest == null
                || lost
                || newest.refuted()
                || newest.standing().isDamaged(UnitId.ROSTER)
                || !held.holds(newest.standing().roster())
                || newest.ahead(held).get(0)
            ? null
            : newest.after();
      } catch (DamagedException _) {
        return null;
      }
    }

    /** About how many records its last inventory lists that we lack. It may hash every log. */
    public long aheadOf(Holdings held) {
      try {
        return newest == null ? 0 : newest.aheadOf(held);
      } catch (DamagedException _) {
        // We cannot show that we hold them.
        return 1;
      }
    }
  }
}
