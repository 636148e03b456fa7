package muster.proof.roster;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import muster.proof.log.Entry;
import muster.proof.roster.Grants.Ended;

/**
 * What one branch of a forked roster has made of a unit's grants.
 *
 * @param history its grants at the fork, and after each change since
 */
public record ForkedGrants(List<Grants> history) {
  public ForkedGrants {
    history = List.copyOf(history);
  }

  public Grants now() {
    return history.getLast();
  }

  /**
   * Each right that either branch gives, unless the other has taken it away. If that loses more,
   * since an area cannot have a hole, the wider grant is ended at the ends of the unit's log.
   */
  public Grants merged(ForkedGrants other, Supplier<List<Entry>> logEnds) {
    if (other.isUnchanged() || isUnchanged()) {
      return other.isUnchanged() ? now() : other.now();
    }
    WriteGrant both = presentBeside(other).or(other.presentBeside(this));
    List<Ended> past = new ArrayList<>(pastBeside(other, both, logEnds));
    past.addAll(other.pastBeside(this, both, logEnds));
    Grants.Used used = now().used();
    Grants.Used theirs = other.now().used();
    return new Grants(both, List.of(), used.records() >= theirs.records() ? used : theirs)
        .with(past);
  }

  private boolean isUnchanged() {
    return history.stream().allMatch(now()::equals);
  }

  private WriteGrant presentBeside(ForkedGrants other) {
    return now().present().lessWithdrawn(other.everGiven(), other.now().present());
  }

  private List<Ended> pastBeside(
      ForkedGrants other, WriteGrant both, Supplier<List<Entry>> logEnds) {
    List<Ended> left = new ArrayList<>();
    for (Ended own : now().ended()) {
      boolean untouched = endedAtFork().contains(own) && other.now().ended().contains(own);
      left.addAll(untouched ? List.of(own) : other.leavesOf(own));
    }
    if (!both.or(other.everGiven()).includes(now().present())) {
      logEnds.get().forEach(end -> left.add(new Ended(now().present(), end)));
    }
    return left;
  }

  /** What this branch has not taken away of the other's ended grant, and how far each part goes. */
  private List<Ended> leavesOf(Ended rival) {
    WriteGrant weighed = weighedAgainst(rival.grant());
    WriteGrant throughout = rival.grant().lessWithdrawn(weighed, now().present());
    List<Ended> left = new ArrayList<>(List.of(new Ended(throughout, rival.cutOff())));
    for (Ended own : now().ended()) {
      WriteGrant shared = rival.grant().lessWithdrawn(weighed, own.grant());
      if (!throughout.includes(shared)) {
        Ended lower = rival.cutOff().size() <= own.cutOff().size() ? rival : own;
        left.add(new Ended(shared, lower.cutOff()));
      }
    }
    return left;
  }

  /**
   * The rights that it withholds on purpose wherever it lacks them: those that it once gave, those
   * whose cut-off it has moved, and those of {@code rival} if it has ended the same grant.
   */
  private WriteGrant weighedAgainst(WriteGrant rival) {
    List<Ended> ended = now().ended();
    return Stream.concat(
            endedAtFork().stream().filter(old -> !ended.contains(old)),
            ended.stream().filter(own -> !endedAtFork().contains(own) && own.grant().equals(rival)))
        .map(Ended::grant)
        .reduce(everGiven(), WriteGrant::or);
  }

  private WriteGrant everGiven() {
    return history.stream().map(Grants::present).reduce(WriteGrant::or).orElseThrow();
  }

  private List<Ended> endedAtFork() {
    return history.getFirst().ended();
  }
}
