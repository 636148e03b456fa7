package muster.protocol.standing;

import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import muster.proof.claim.Standing;
import muster.proof.log.Entry;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;

/**
 * A hub counts in an epoch only once it holds all that may have been saved in any earlier one, or
 * the authority has declared the loss. {@code HandOverModelTest} checks this class in every state
 * of small clusters.
 */
public final class HandOverRule {
  /** What a hub knows from the inventories of hubs, each given as its id and its standing. */
  public interface Inventories {
    /** Whether so many hubs have each signed an inventory that is admitted. */
    boolean signed(BiPredicate<Integer, Standing> admitted, int needed);

    /** Whether, in every log, the hub also holds all that so many of those list. */
    boolean covered(BiPredicate<Integer, Standing> admitted, int needed);

    /** Whether the hub lacks records of an expected entry that a hand-over would carry. */
    boolean awaits(Entry entry);
  }

  private final Roster roster;
  private final Inventories inventories;

  /** The roster must have been chosen over every other branch, and undo none of them. */
  public HandOverRule(Roster roster, Inventories inventories) {
    this.roster = roster;
    this.inventories = inventories;
  }

  /** The latest epoch in which a hub that is settled in {@code settled} may now settle. */
  public int advance(int settled) {
    int earliest = Math.max(settled + 1, roster.lastForcedEpoch());
    for (int epoch = roster.quorum().epoch(); epoch >= earliest; epoch--) {
      if (followsItsHubs(epoch) || isFirstHand(epoch, settled)) {
        return advance(epoch);
      }
    }
    return settled;
  }

  /**
   * Whether a lost hub may begin again as one that has yet to settle, since a forced change is
   * still waiting for hubs. Without that, empty disks could vouch for each other ever after one
   * such change. The inventories must be from after every known loss. Some may have settled and
   * saved all the same, and {@code b + 1} hubs then have those records, so only {@code b} may be
   * unheard, in its epoch and in each later one.
   */
  public boolean excusesLoss(int self) {
    Quorum forced = roster.quorum(roster.lastForcedEpoch());
    return forced.forced()
        && (forced.contains(self) || forced.equals(roster.quorum()))
        && inventories.signed(
            others(forced, self)
                .and((_, other) -> !other.lost() && other.settledEpoch() < forced.epoch()),
            1)
        && holdsWhatIsExpected()
        && IntStream.rangeClosed(forced.epoch(), roster.quorum().epoch())
            .mapToObj(roster::quorum)
            .allMatch(quorum -> {
              int own = quorum.contains(self) || quorum.equals(forced) ? 1 : 0;
              return inventories.covered(
                  others(quorum, self), quorum.hubs().size() - own - quorum.liars());
            });
  }

  private BiPredicate<Integer, Standing> others(Quorum of, int self) {
    return reached(roster, of, roster.quorum().epoch()).and((hub, _) -> hub != self);
  }

  /** The hubs of one epoch whose roster, which is not in doubt, has reached another. */
  static BiPredicate<Integer, Standing> reached(Roster roster, Quorum of, int epoch) {
    return (hub, standing) ->
        of.contains(hub)
            && standing.settledEpoch() != Standing.NO_EPOCH
            && roster.hasPrefix(standing.roster())
            && roster.epochAt(standing.roster().size()) >= epoch;
  }

  /** Among b + 1 settled hubs one is honest, so the hubs before them are no longer needed. */
  private boolean followsItsHubs(int epoch) {
    int liars =
        IntStream.rangeClosed(epoch, roster.quorum().epoch())
            .map(each -> roster.quorum(each).liars())
            .max()
            .orElseThrow();
    return inventories.covered(settledIn(roster.quorum(epoch), epoch), liars + 1);
  }

  private boolean isFirstHand(int epoch, int settled) {
    Quorum next = roster.quorum(epoch);
    if (next.forced()) {
      return holdsWhatIsExpected() && inventories.covered(sound(next, epoch), next.witnesses());
    }
    // With W of them past it, no R can still prove a hub current there. A lost hub serves for that,
    // or hubs that wait to recover could block the hand-over for ever.
    Quorum last = roster.quorum(epoch - 1);
    // R that are settled there also hold all that came before, however many later hubs may lie.
    return inventories.signed(reached(roster, last, epoch), last.receipts())
        && inventories.covered(
            settled == last.epoch() ? sound(last, epoch) : settledIn(last, epoch),
            last.witnesses());
  }

  private BiPredicate<Integer, Standing> settledIn(Quorum of, int reachedEpoch) {
    return sound(of, reachedEpoch)
        .and((hub, standing) -> standing.settledEpoch() >= of.epoch() && !standing.exhausts(hub));
  }

  private boolean holdsWhatIsExpected() {
    return roster.expected().stream().noneMatch(inventories::awaits);
  }

  private BiPredicate<Integer, Standing> sound(Quorum of, int epoch) {
    return reached(roster, of, epoch).and((_, standing) -> !standing.lost());
  }
}
