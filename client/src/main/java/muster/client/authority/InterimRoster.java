package muster.client.authority;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import org.jspecify.annotations.Nullable;

/**
 * A short branch of the roster that takes revocations past a change of hubs or of the level, since
 * such a change waits while too few hubs are up. The whole roster has the same revocations, and
 * abandons this branch in advance. It enrols nobody, so abandoning it loses nothing.
 */
public final class InterimRoster {
  /** With no hub's word, a change that is older than this is taken to have been published. */
  private static final Duration LONGEST_WAIT = Duration.ofDays(30);

  private InterimRoster() {}

  /**
   * Null if no revocation can be held up. A later call gives a branch that goes on from this one.
   *
   * @param published rosters that hubs are known to have had
   */
  public static @Nullable Roster of(Roster whole, List<Roster> published, long nowMillis) {
    List<FieldRecord> records = whole.records();
    int known = (int) published.stream().mapToLong(whole::sharedSize).max().orElse(1);
    List<Integer> waiting =
        IntStream.range(known, records.size())
            .filter(at -> sortOf(records.get(at)) == Sort.MAY_WAIT)
            .filter(at -> whole.epochAt(at) >= whole.lastForcedEpoch())
            .filter(at ->
                !published.isEmpty()
                    || nowMillis - records.get(at).timeMillis() < LONGEST_WAIT.toMillis())
            .boxed()
            .toList();
    if (waiting.isEmpty()) {
      return null;
    }
    int parting = published.isEmpty() ? waiting.getLast() : waiting.getFirst();
    Roster interim = whole.at(parting);
    boolean revokes = false;
    for (FieldRecord record : records.subList(parting, records.size())) {
      Sort sort = sortOf(record);
      if (sort == Sort.REVOKES || sort == Sort.GOES_ALONG) {
        interim = interim.apply(record);
        revokes |= sort == Sort.REVOKES;
      }
    }
    return revokes ? interim : null;
  }

  private enum Sort {
    MAY_WAIT,
    REVOKES,
    GOES_ALONG,
    STAYS_BEHIND
  }

  private static Sort sortOf(FieldRecord record) {
    try {
      return switch (RosterChange.from(record)) {
        case RosterChange.ChangeHubs _, RosterChange.SetRelease _ -> Sort.MAY_WAIT;
        case RosterChange.Revoke _, RosterChange.RevokeTokens _ -> Sort.REVOKES;
        case RosterChange.ProtectKind _,
            RosterChange.SetGrants _,
            RosterChange.Erase _,
            RosterChange.Invite _,
            RosterChange.Rotate _ ->
            Sort.GOES_ALONG;
        case RosterChange.Genesis _,
            RosterChange.EnrolUnits _,
            RosterChange.SetUnit _,
            RosterChange.SetHub _,
            RosterChange.SetMaxAge _,
            RosterChange.ResolveFork _,
            RosterChange.Expect _ ->
            Sort.STAYS_BEHIND;
      };
    } catch (MalformedException _) {
      return Sort.STAYS_BEHIND;
    }
  }
}
