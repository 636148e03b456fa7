package muster.protocol.prove;

import java.util.stream.LongStream;
import muster.proof.roster.Quorum;
import muster.protocol.Moment;
import muster.protocol.view.HubView;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.SyncStatus;

/**
 * How long a hub has heard from too few others. It only saves a reader a wait, and has no part in
 * any proof.
 *
 * @param provingMillis for how long fewer than {@code R} hubs have given a sign of life
 * @param savingMillis the same for {@code W}
 */
public record Isolation(long provingMillis, long savingMillis) {
  /** A shorter silence is a stutter, or a satellite's hand-over, and is waited out. */
  public static final long LASTING_MILLIS = 10_000;

  /** A lost packet or two on a long path is no silence. */
  private static final int ROUND_TRIPS_OF_GRACE = 4;

  public static Isolation of(HubView view, Moment now) {
    Quorum quorum = view.roster().quorum();
    long[] silences =
        LongStream.concat(
                LongStream.of(0).filter(_ -> quorum.contains(view.hub())),
                view.sync().peers().stream()
                    .filter(peer -> quorum.contains(peer.hub()))
                    .mapToLong(peer -> silence(peer, view, now)))
            .sorted()
            .toArray();
    // Hubs that were enrolled a moment ago are not listed yet, and have had no time to speak.
    int unlisted = quorum.hubs().size() - silences.length;
    return new Isolation(
        nth(silences, quorum.witnesses() - unlisted), nth(silences, quorum.receipts() - unlisted));
  }

  public boolean stopsProving() {
    return provingMillis >= LASTING_MILLIS;
  }

  public boolean stopsSaving() {
    return savingMillis >= LASTING_MILLIS;
  }

  /** The view's inventories may be newer than its summary of the peers. */
  private static long silence(SyncStatus.Peer peer, HubView view, Moment now) {
    ReceivedInventory newest = view.witnesses().get(peer.hub()).newest();
    long sinceNewest = newest == null ? Long.MAX_VALUE : now.millis() - newest.arrivedAt().millis();
    long graceMillis = ROUND_TRIPS_OF_GRACE * Math.max(0, peer.roundTripMillis());
    return Math.max(0, Math.min(peer.silentMillis(), sinceNewest) - graceMillis);
  }

  private static long nth(long[] ascending, int count) {
    return count <= 0 ? 0 : ascending[count - 1];
  }
}
