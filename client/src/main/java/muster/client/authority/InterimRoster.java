package muster.client.authority;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;

/**
 * A short branch of the roster that takes revocations past a change of hubs or of the level, since
 * such a change waits while too few hubs are up. The whole roster has the same revocations, and
 * abandons this branch in advance. It enrols nobody, so abandoning it loses nothing.
 */
public final class InterimRoster {
  /** With no hub's word, a change that is older than this is taken to have been published. */
  private static final Duration LONGEST_WAIT = Duration.ofDays(30);

  /** Each branch repeats the whole roster in the change's file. */
  private static final int MOST_BRANCHES = 4;

  private InterimRoster() {}

  /**
   * A branch for each change that may hold a revocation up, earliest first, since only a hub knows
   * which one does. A later call gives branches that go on from these.
   *
   * @param published rosters that hubs are known to have had
   */
  public static List<Roster> of(Roster whole, List<Roster> published, long nowMillis) {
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
    return waiting.stream()
        .skip(published.isEmpty() ? Math.max(0, waiting.size() - MOST_BRANCHES) : 0)
        .limit(MOST_BRANCHES)
        .filter(parting -> revokesFrom(whole, parting))
        .map(parting ->
            whole
                .at(parting)
                .applyAll(
                    records.stream()
                        .skip(parting)
                        .filter(
                            one -> sortOf(one) == Sort.REVOKES || sortOf(one) == Sort.GOES_ALONG)
                        .toList()))
        .toList();
  }

  /** Whether it revokes a unit or a token at that position or later. */
  public static boolean revokesFrom(Roster roster, long position) {
    return roster.records().stream().skip(position).anyMatch(one -> sortOf(one) == Sort.REVOKES);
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
