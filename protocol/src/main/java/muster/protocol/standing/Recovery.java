package muster.protocol.standing;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import muster.proof.claim.LossNotice;
import muster.proof.claim.Standing;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;
import muster.protocol.node.Turn;
import muster.protocol.view.Coverage;
import muster.protocol.view.Holdings;
import muster.protocol.view.Sighting;
import muster.protocol.view.WitnessLog;

/**
 * Decides when a hub may count again: after losing its disk, and after the roster has changed the
 * hubs or the fault budget. In each case it must first hold all that may have been saved before.
 */
public final class Recovery {
  private final Identity identity;
  private final Turn turn;

  public Recovery(Identity identity, Turn turn) {
    this.identity = identity;
    this.turn = turn;
  }

  public void check(Holdings held, List<WitnessLog> logs) {
    Roster roster = held.roster();
    int epoch = roster.quorum().epoch();
    LossNotice loss = identity.openLoss();
    int settled = identity.settledEpoch(roster);
    if ((loss == null && settled == epoch) || held.rosterForked()) {
      return;
    }
    // A notice may have come before the roster by which it can be checked.
    for (WitnessLog log : logs) {
      log.sightings().forEach(sighting -> identity.learn(sighting.standing(), roster));
    }
    if (loss != null) {
      if (hasRecovered(held, logs, loss) || hasNothingToWaitFor(held, logs)) {
        turn.note("this hub has recovered from its loss, and counts again");
        identity.settle(epoch, roster);
      }
    } else if (identity.openLoss() == null) {
      int next = nextSettled(held, logs, settled);
      if (next > settled) {
        turn.note("this hub has taken over for epoch " + next + " of the roster");
        identity.settle(next, roster);
      }
    }
  }

  /** R other hubs, none of them lost, made inventories after the loss, and we hold all of it. */
  private boolean hasRecovered(Holdings held, List<WitnessLog> logs, LossNotice loss) {
    Quorum quorum = held.roster().quorum();
    Predicate<Sighting> admitted =
        sighting ->
            sighting.hub() != identity.hub()
                && sighting.after() != null
                && sighting.standing().lists(loss)
                && sighting.standing().countsFor(sighting.hub(), held.roster(), quorum.epoch());
    return covered(held, logs, admitted, quorum.witnesses());
  }

  /**
   * A disk that is only in doubt must not wait for hubs that wait for it. It is enough to hold all
   * that every other hub had after the last loss of any, since a saved record was then on one.
   */
  private boolean hasNothingToWaitFor(Holdings held, List<WitnessLog> logs) {
    Roster roster = held.roster();
    Quorum quorum = roster.quorum();
    Predicate<Sighting> admitted =
        holdsChange(roster, quorum, quorum.epoch())
            .and(sighting ->
                sighting.hub() != identity.hub()
                    && sighting.after() != null
                    && identity.notices().stream().allMatch(sighting.standing()::lists));
    return identity.isOnlyInDoubt(roster)
        && covered(held, logs, admitted, quorum.hubs().size() - 1);
  }

  private int nextSettled(Holdings held, List<WitnessLog> logs, int settled) {
    Roster roster = held.roster();
    int epoch = roster.quorum().epoch();
    if (followsSettledHubs(held, logs)) {
      return epoch;
    }
    int forced = roster.lastForcedEpoch();
    if (forced > settled) {
      Quorum quorum = roster.quorum(forced);
      boolean done =
          roster.expected().stream().allMatch(held::holds)
              && covered(
                  held,
                  logs,
                  holdsChange(roster, quorum, forced).and(Recovery::isSound),
                  quorum.witnesses());
      return done ? forced : settled;
    }
    Quorum old = roster.quorum(settled);
    Predicate<Sighting> admitted = holdsChange(roster, old, settled + 1);
    // With W of them holding the change, no R can still prove a hub current under the old roster.
    // A lost hub serves for that, or hubs that wait to recover could block the hand-over for ever.
    boolean changeSaved = countSigned(roster, logs, admitted) >= old.receipts();
    return changeSaved && covered(held, logs, admitted.and(Recovery::isSound), old.witnesses())
        ? settled + 1
        : settled;
  }

  /** Among b + 1 settled hubs one is honest, and has done the hand-over for us. */
  private boolean followsSettledHubs(Holdings held, List<WitnessLog> logs) {
    Roster roster = held.roster();
    int epoch = roster.quorum().epoch();
    int liars = IntStream.rangeClosed(0, epoch).map(e -> roster.quorum(e).liars()).max().orElse(0);
    Predicate<Sighting> settled = other -> other.standing().countsFor(other.hub(), roster, epoch);
    return covered(held, logs, settled, liars + 1);
  }

  private static Predicate<Sighting> holdsChange(Roster roster, Quorum of, int epoch) {
    return sighting -> {
      Standing standing = sighting.standing();
      return of.contains(sighting.hub())
          && roster.hasPrefix(standing.roster())
          && roster.epochAt(standing.roster().size()) >= epoch;
    };
  }

  private long countSigned(Roster roster, List<WitnessLog> logs, Predicate<Sighting> admitted) {
    return logs.stream()
        .map(WitnessLog::newest)
        .filter(
            s -> s != null && admitted.test(s) && isCurrent(s) && s.statement().verifies(roster))
        .count();
  }

  private boolean covered(
      Holdings held, List<WitnessLog> logs, Predicate<Sighting> admitted, int needed) {
    return Coverage.confirmed(held, logs, admitted.and(this::isCurrent), needed) != null;
  }

  /** An inventory that lacks a notice of its own hub is from a disk that has since been lost. */
  private boolean isCurrent(Sighting sighting) {
    for (LossNotice notice : identity.notices()) {
      if (notice.hub() == sighting.hub() && !sighting.standing().lists(notice)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isSound(Sighting sighting) {
    return !sighting.standing().lost();
  }
}
