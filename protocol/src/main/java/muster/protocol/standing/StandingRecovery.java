package muster.protocol.standing;

import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import muster.proof.claim.LossNotice;
import muster.proof.claim.Standing;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;
import muster.protocol.node.Turn;
import muster.protocol.view.Holdings;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.WitnessLog;

/**
 * Decides when a hub may count again: after losing its disk, and after the roster has changed the
 * hubs or the fault budget. In each case it must first hold all that may have been saved before.
 */
public final class StandingRecovery {
  private final Identity identity;
  private final RosterRepair repair;
  private final Turn turn;

  public StandingRecovery(Identity identity, RosterRepair repair, Turn turn) {
    this.identity = identity;
    this.repair = repair;
    this.turn = turn;
  }

  public void check(Holdings held, List<WitnessLog> logs) {
    Roster roster = held.roster();
    int epoch = roster.quorum().epoch();
    if (repair.isPending(held)) {
      giveUpWhatNoPeerHas(held, logs);
      return;
    }
    int settled = identity.settledEpoch(held);
    if ((identity.openLoss() == null && settled == epoch) || !identity.isSureOfRoster()) {
      return;
    }
    // A notice may have come before the roster by which it can be checked.
    for (WitnessLog log : logs) {
      log.inventories().forEach(received -> identity.learn(received.standing(), roster));
    }
    HeardInventories heard = HeardInventories.of(held, logs, identity.notices());
    LossNotice loss = identity.openLoss();
    if (loss == null) {
      int next = new HandOverRule(roster, heard).advance(settled);
      if (next > settled) {
        turn.note("this hub has taken over for epoch " + next + " of the roster");
        identity.settle(next, roster);
      }
    } else if (hasRecovered(heard, loss) || hasNothingToWaitFor(heard)) {
      turn.note("this hub has recovered from its loss, and counts again");
      identity.settle(epoch, roster);
    } else if (new HandOverRule(roster, sinceEveryLoss(heard)).excusesLoss(identity.hub())) {
      turn.note("this hub is no longer lost, since the authority has declared the loss");
      identity.settle(0, roster);
    }
  }

  /** Damaged records of the roster that R other hubs lack were never saved. */
  private void giveUpWhatNoPeerHas(Holdings held, List<WitnessLog> logs) {
    HeardInventories heard = HeardInventories.of(held, logs, identity.notices());
    if (heard.coveredBy(countingPeers(held.roster()), held.roster().quorum().witnesses())) {
      identity.lose("it has damaged records of the roster that no other hub holds");
      repair.giveUp();
    }
  }

  /** R other hubs, none of them lost, made inventories after the loss, and we hold all of it. */
  private boolean hasRecovered(HeardInventories heard, LossNotice loss) {
    Roster roster = heard.held().roster();
    return heard.coveredBy(
        countingPeers(roster).and(received -> received.standing().lists(loss)),
        roster.quorum().witnesses());
  }

  /**
   * A disk that is only in doubt must not wait for hubs that wait for it. It is enough to hold all
   * that every other hub had after the last loss of any, since a saved record was then on one.
   */
  private boolean hasNothingToWaitFor(HeardInventories heard) {
    Roster roster = heard.held().roster();
    Quorum quorum = roster.quorum();
    BiPredicate<Integer, Standing> present = HandOverRule.reached(roster, quorum, quorum.epoch());
    return identity.isOnlyInDoubt(heard.held())
        && sinceEveryLoss(heard).covered(present, quorum.hubs().size() - 1);
  }

  private HeardInventories sinceEveryLoss(HeardInventories heard) {
    List<LossNotice> notices = identity.notices();
    return heard.only(received ->
        isFromAPeerInThisRun(received) && notices.stream().allMatch(received.standing()::lists));
  }

  private Predicate<ReceivedInventory> countingPeers(Roster roster) {
    return received ->
        isFromAPeerInThisRun(received)
            && received.standing().countsFor(received.hub(), roster, roster.quorum().epoch());
  }

  private boolean isFromAPeerInThisRun(ReceivedInventory received) {
    return received.hub() != identity.hub() && received.after() != null;
  }
}
