package muster.protocol.prove;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.proof.check.Currency;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.Anchor;
import muster.proof.file.Answers;
import muster.proof.file.HubRoster;
import muster.proof.file.ProofContents;
import muster.proof.file.ShortClaim;
import muster.proof.file.ShortFacts;
import muster.proof.file.ShortWitnesses;
import muster.proof.file.SizedFrontier;
import muster.proof.file.Witness;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.StateTrees;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.protocol.replica.Branch;
import muster.protocol.view.Holdings;
import muster.protocol.wire.ConfirmMessage;
import org.jspecify.annotations.Nullable;

/**
 * A short proof with no answers or signatures yet. Each signer works it out by a checker's rules,
 * but from its own trees.
 *
 * @param hubs {@link HubRoster#rootOf} the frontier's roster
 */
public record ShortDraft(
    ShortClaim claim, Hash hubs, ShortWitnesses witnesses, SizedFrontier frontier) {
  /**
   * For a frontier that the hub holds.
   *
   * @param asker the hub that the reader asked
   * @throws MalformedException unless the witnesses show it to be current
   */
  public static ShortDraft of(
      int asker,
      Holdings held,
      Frontier frontier,
      ConfirmMessage.Shortening asked,
      StateTrees trees) {
    List<Roster> branches = Prover.rostersAt(held, frontier);
    MalformedException.require(Roster.choose(branches) != null, "the roster is forked");
    Roster roster = Roster.governing(branches, frontier);
    requireTrueForks(held, frontier);
    ProofContents proof =
        ProofContents.over(
            asked.currency(),
            roster,
            frontier,
            (entry, size) -> branchWith(held, entry).rootAt(size));
    Currency currency = Currency.of(proof, roster, trees);
    Long asOfMillis = currency.asOfMillis();
    if (asOfMillis == null) {
      throw new MalformedException("the frontier is not shown to be current");
    }
    ConfirmMessage.FactsWanted wanted = asked.facts();
    Anchor anchor = wanted != null && currency.afterChallenge() ? proof.anchor() : null;
    Hash hubs = HubRoster.rootOf(roster);
    SizedFrontier sized = SizedFrontier.of(frontier);
    ShortFacts facts =
        wanted == null
            ? null
            : new ShortFacts(
                asker,
                wanted.ageMillis(),
                currency.latestMillis(),
                anchor == null ? Hash.ZERO : anchor.nonce(),
                roster.entry(),
                hubs,
                sized.hash(),
                currency.lackedCutOffs(),
                Frontier.of(
                    wanted.logs().stream()
                        .distinct()
                        .flatMap(unit -> frontier.entriesOf(unit).stream())
                        .toList()));
    return new ShortDraft(
        new ShortClaim(
            frontier.root(),
            asOfMillis,
            currency.lackedCutOffs().size(),
            names(asked.units(), roster),
            facts),
        hubs,
        fewestWitnesses(proof, currency, asOfMillis, anchor),
        sized);
  }

  /** What is signed for these answers. */
  public Hash digest(Answers answers) {
    return claim.digest(hubs, answers);
  }

  private static SortedMap<Long, String> names(List<Long> units, Roster roster) {
    SortedMap<Long, String> names = new TreeMap<>();
    for (long id : units) {
      UnitInfo unit = roster.unit(id);
      if (unit != null) {
        boolean plain = !unit.revoked() && unit.name().indexOf('@') < 0;
        names.put(id, plain ? unit.name() : unit.name() + "@" + UnitId.ordinal(id));
      }
    }
    return names;
  }

  /** Enough for the time, and enough for the anchor. As a rule the same ones will do for both. */
  private static ShortWitnesses fewestWitnesses(
      ProofContents proof, Currency currency, long asOfMillis, @Nullable Anchor anchor) {
    Predicate<Witness> timely = one -> one.inventory().timeMillis() >= asOfMillis;
    Predicate<Witness> anchored = anchor == null ? timely : anchor::precedes;
    Map<Boolean, List<Witness>> byBoth =
        proof.testimonies().stream()
            .map(ProofContents.Testimony::witness)
            .filter(one -> currency.witnesses().contains(one.inventory().hub()))
            .collect(Collectors.partitioningBy(timely.and(anchored)));
    SortedMap<Integer, Witness> chosen = new TreeMap<>();
    for (Predicate<Witness> counts : List.of(timely, anchored)) {
      Stream.of(true, false)
          .flatMap(both -> Objects.requireNonNull(byBoth.get(both)).stream())
          .filter(counts)
          .limit(currency.needed())
          .forEach(one -> chosen.put(one.inventory().hub(), one));
    }
    return new ShortWitnesses(List.copyOf(chosen.values()), anchor);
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
