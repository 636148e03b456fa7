package muster.protocol.prove;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import muster.proof.check.Currency;
import muster.proof.codec.MalformedException;
import muster.proof.file.ProofContents;
import muster.proof.file.ShortClaim;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.StateTrees;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.protocol.replica.Branch;
import muster.protocol.view.Holdings;
import muster.protocol.wire.ConfirmMessage;

/** Works out the claim of a short proof, by a checker's rules but from the hub's own trees. */
public final class ShortClaims {
  private ShortClaims() {}

  /**
   * The claim about a frontier that the hub holds.
   *
   * @throws MalformedException unless the witnesses show it to be current
   */
  public static ShortClaim of(
      Holdings held, Frontier frontier, ConfirmMessage.Shortening asked, StateTrees trees) {
    List<Roster> branches = Prover.rostersAt(held, frontier);
    MalformedException.require(Roster.choose(branches) != null, "the roster is forked");
    Roster roster = Roster.governing(branches, frontier);
    requireTrueForks(held, frontier);
    Currency currency =
        Currency.of(
            ProofContents.over(
                asked.currency(),
                roster,
                frontier,
                (entry, size) -> branchWith(held, entry).rootAt(size)),
            roster,
            trees);
    Long asOfMillis = currency.asOfMillis();
    if (asOfMillis == null) {
      throw new MalformedException("the frontier is not shown to be current");
    }
    SortedMap<Long, String> names = new TreeMap<>();
    for (long id : asked.units()) {
      UnitInfo unit = roster.unit(id);
      if (unit != null) {
        boolean plain = !unit.revoked() && unit.name().indexOf('@') < 0;
        names.put(id, plain ? unit.name() : unit.name() + "@" + UnitId.ordinal(id));
      }
    }
    return new ShortClaim(frontier.root(), asOfMillis, currency.lackedCutOffs().size(), names);
  }

  /** A prefix that posed as a branch could bring an old value back. */
  private static void requireTrueForks(Holdings held, Frontier frontier) {
    for (int first = 0; first < frontier.entries().size(); ) {
      long unit = frontier.entries().get(first).unit();
      List<Entry> tips = frontier.entriesOf(unit);
      MalformedException.require(
          tips.size() == 1
              || (tips.size() <= held.branches(unit).size()
                  && tips.stream().noneMatch(tip -> hasPrefixAmong(held, tip, tips))),
          "an entry is a prefix of another");
      first += tips.size();
    }
  }

  private static boolean hasPrefixAmong(Holdings held, Entry tip, List<Entry> others) {
    Branch branch = branchWith(held, tip);
    return others.stream()
        .anyMatch(other -> other.size() < tip.size() && branch.holds(other.size(), other.root()));
  }

  private static Branch branchWith(Holdings held, Entry entry) {
    Branch branch = held.branchWith(entry);
    if (branch == null) {
      throw new MalformedException("this hub no longer holds the frontier");
    }
    return branch;
  }
}
