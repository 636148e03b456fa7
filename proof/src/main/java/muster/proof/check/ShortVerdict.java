package muster.proof.check;

import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import muster.proof.claim.Inventory;
import muster.proof.claim.Standing;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.Anchor;
import muster.proof.file.HubRoster;
import muster.proof.file.Label;
import muster.proof.file.ShortClaim;
import muster.proof.file.ShortFacts;
import muster.proof.file.ShortProof;
import muster.proof.file.SizedFrontier;
import muster.proof.file.Witness;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/**
 * A short proof that has passed. Each check throws {@link MalformedException} with the reason if it
 * does not.
 *
 * @param roster it has the hubs and the fault budget, and perhaps no units
 */
public record ShortVerdict(
    ShortProof proof, Roster roster, List<HubInfo> signers, Currency currency) {
  /** One of version 2, under its whole roster. It shows all that a decision needs of a proof. */
  public record WithRoster(ShortVerdict verdict, ShortFacts facts) implements CheckedProof {
    @Override
    public HubInfo hub() {
      return roster().hubs().get(facts.hub());
    }

    @Override
    public List<HubInfo> confirmedBy() {
      return verdict.signers.stream().filter(signer -> signer.id() != facts.hub()).toList();
    }

    @Override
    public Label label() {
      return Label.COMPLETE;
    }

    @Override
    public long ageMillis() {
      return facts.ageMillis();
    }

    @Override
    public Roster roster() {
      return verdict.roster;
    }

    @Override
    public Hash stateRoot() {
      return verdict.proof.stateRoot();
    }

    @Override
    public Currency currency() {
      return verdict.currency;
    }

    @Override
    public Frontier logOf(long unit) {
      List<Entry> entries = facts.logs().entriesOf(unit);
      MalformedException.require(
          !entries.isEmpty(), "it does not show the log of " + Completeness.nameOf(unit, roster()));
      return Frontier.of(entries);
    }

    /** The same verdict with the whole frontier, as an audit takes it. */
    public Verdict.Valid at(Frontier frontier, List<Roster> branches) {
      MalformedException.require(frontier.root().equals(stateRoot()), "that is another frontier");
      return new Verdict.Valid(
          hub(),
          confirmedBy(),
          label(),
          ageMillis(),
          facts.latestMillis(),
          roster(),
          branches,
          frontier,
          currency(),
          null);
    }

    /** The whole frontier, or null if the proof has no sizes, or these logs lack some of it. */
    public @Nullable Frontier frontierIn(SizedFrontier.Roots held) {
      SizedFrontier sized = verdict.proof.frontier();
      return sized == null ? null : sized.resolve(roster(), stateRoot(), held);
    }
  }

  /** Checks offline, as an outsider who has no roster. */
  public static ShortVerdict of(ShortProof proof, Trust trust) {
    return of(proof, trust, null);
  }

  /** The same, and its witnesses must follow any challenge that is given. */
  public static ShortVerdict of(ShortProof proof, Trust trust, @Nullable Hash challenge) {
    HubRoster hubs = proof.hubs();
    if (hubs == null) {
      throw new MalformedException("it was made for a reader that has the whole roster");
    }
    Roster roster = hubs.fold(trust.cluster());
    Hash hubsRoot = roster.entry().root();
    ShortFacts facts = proof.claim().facts();
    MalformedException.require(
        facts == null || facts.hubs().equals(hubsRoot), "its signers signed for other hubs");
    // Or else a change that no hub has yet could stand in for one that is left out.
    long leastSize = facts == null ? 0 : hubs.lastChangeIn(roster) + 1;
    int epoch = roster.quorum().epoch();
    ShortVerdict verdict =
        judge(
            proof,
            roster,
            hubsRoot,
            challenge,
            (_, said) ->
                !said.lost() && said.settledEpoch() == epoch && said.roster().size() >= leastSize);
    if (trust.roster() != null) {
      requirePinned(roster, trust.hubs());
    }
    return verdict;
  }

  /**
   * Checks one of version 2 under the whole of the roster that it names.
   *
   * @param branches each signed by the authority
   * @param challenge null to check offline
   * @return null if none of the branches starts with that roster
   */
  public static @Nullable WithRoster under(
      List<Roster> branches, ShortProof proof, @Nullable Hash challenge) {
    Roster roster = proof.rosterAmong(branches);
    if (roster == null) {
      return null;
    }
    BiPredicate<Integer, Standing> counts =
        (hub, said) -> said.countsFor(hub, roster, roster.quorum().epoch());
    ShortFacts facts = proof.facts();
    return new WithRoster(judge(proof, roster, facts.hubs(), challenge, counts), facts);
  }

  private static ShortVerdict judge(
      ShortProof proof,
      Roster roster,
      Hash hubsRoot,
      @Nullable Hash challenge,
      BiPredicate<Integer, Standing> counts) {
    Quorum quorum = roster.quorum();
    ShortClaim claim = proof.claim();
    List<Witness> witnesses = proof.witnesses().list();
    requireInService(witnesses, roster, counts);
    requireEnough(
        witnesses,
        one -> one.inventory().timeMillis() >= claim.asOfMillis(),
        quorum,
        "at that time");
    List<HubInfo> signers = Checker.signers(proof.signatures(), roster, proof.digest(hubsRoot));
    MalformedException.require(
        signers.size() > quorum.liars(),
        "it has only %d of %d signatures".formatted(signers.size(), quorum.liars() + 1));
    ShortFacts facts = claim.facts();
    if (facts != null) {
      requireBorneOut(facts, proof, roster);
    }
    Anchor anchor = proof.witnesses().anchor();
    MalformedException.require(
        challenge == null || (anchor != null && anchor.nonceParts().contains(challenge)),
        "its witnesses are not shown to follow the challenge");
    return new ShortVerdict(
        proof,
        roster,
        signers,
        new Currency(
            claim.asOfMillis(),
            facts == null ? claim.asOfMillis() : facts.latestMillis(),
            challenge != null,
            List.of(),
            witnesses.stream().map(one -> one.inventory().hub()).toList(),
            quorum.witnesses(),
            false,
            roster.lastForcedEpoch() > 0,
            facts == null ? List.of() : facts.lackedCutOffs()));
  }

  /** Without witnesses, a few retired keys could leave out the changes that retired them. */
  private static void requireInService(
      List<Witness> witnesses, Roster roster, BiPredicate<Integer, Standing> counts) {
    int last = -1;
    for (Witness witness : witnesses) {
      Inventory inventory = witness.inventory();
      MalformedException.require(inventory.hub() > last, "witnesses are repeated or out of order");
      last = inventory.hub();
      inventory.requireSigned(roster);
      MalformedException.require(
          roster.quorum().contains(last)
              && inventory.standing().equals(witness.standing().hash())
              && counts.test(last, witness.standing()),
          "hub " + last + " is no witness of these hubs");
    }
  }

  private static void requireBorneOut(ShortFacts facts, ShortProof proof, Roster roster) {
    MalformedException.require(
        proof.signatures().stream().anyMatch(one -> one.hub() == facts.hub())
            && facts.ageMillis() <= roster.maxAgeMillis(),
        "the hub that was asked did not sign it as complete");
    MalformedException.require(
        proof.frontier() == null || proof.frontier().hash().equals(facts.sizes()),
        "its sizes are not those that were signed");
    Anchor anchor = proof.witnesses().anchor();
    if (anchor != null) {
      anchor.requireChained(roster);
      MalformedException.require(
          anchor.nonce().equals(facts.nonce()), "its signers did not sign for its anchor");
      // If only the signers checked this, two retired keys could use old inventories again.
      requireEnough(
          proof.witnesses().list(), anchor::precedes, roster.quorum(), "after its anchor");
    }
  }

  private static void requireEnough(
      List<Witness> witnesses, Predicate<Witness> counts, Quorum quorum, String when) {
    long found = witnesses.stream().filter(counts).count();
    MalformedException.require(
        found >= quorum.witnesses(),
        "it has only %d of %d witnesses %s".formatted(found, quorum.witnesses(), when));
  }

  private static void requirePinned(Roster roster, @Nullable Hash pinned) {
    MalformedException.require(
        pinned != null, "the pin is from before short proofs, so pin again from a full proof");
    Peaks prefix = Peaks.EMPTY;
    for (FieldRecord record : roster.records()) {
      prefix = prefix.append(record.leafHash());
      if (prefix.root().equals(pinned)) {
        return;
      }
    }
    throw new MalformedException(
        "it lacks the pinned roster's hubs, so its signers and witnesses may have been retired");
  }
}
