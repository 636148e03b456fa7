package muster.protocol.prove;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import muster.proof.claim.Inventory;
import muster.proof.crypto.Hash;
import muster.proof.file.Anchor;
import muster.proof.file.Proof;
import muster.proof.file.SizedWitness;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.Sizes;
import muster.proof.log.StateTree;
import muster.proof.log.UnitId;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.protocol.Moment;
import muster.protocol.prove.Reasons.Range;
import muster.protocol.replica.Branch;
import muster.protocol.view.Holdings;
import muster.protocol.view.HubView;
import muster.protocol.view.OwnInventory;
import muster.protocol.view.ReceivedInventory;
import org.jspecify.annotations.Nullable;

/**
 * Makes proofs from a hub's view, and may wait for the disk. An instance is for one thread, and
 * makes each proof from its last. The static methods are safe on any.
 */
public final class Prover {
  private final ProofDraft draft = new ProofDraft();

  /** Takes in what has changed since the last proof, so that the next has little left to do. */
  public void workAhead(HubView view) {
    Holdings held = view.holdings();
    var _ = draft.at(held, ProvedLogs.whole(held)).stateRoot();
    var _ = held.withTree(StateTree::root);
  }

  /** Whether a proof from this view would be current as of that moment. */
  public static boolean currentSince(HubView view, Moment asked) {
    return Reasons.faultsOf(view).isEmpty()
        && CurrencyEvidence.since(view, asked.monotonicNanos()) != null;
  }

  /** The latest moment as of which all that the hub holds is current, however long ago. */
  public static @Nullable Moment lastCurrent(HubView view, Moment now) {
    CurrencyEvidence currency =
        Reasons.faultsOf(view).isEmpty()
            ? CurrencyEvidence.freshest(view, now, Long.MAX_VALUE, List.of())
            : null;
    return currency == null || !new Shortfall(view, now).faults().isEmpty()
        ? null
        : currency.asOf();
  }

  /**
   * Whether a proof is worth building for someone who asked at that moment. It checks no hash or
   * signature. A build remembers which inventories were false, so this is not fooled by them twice.
   */
  public static boolean seemsCurrentSince(HubView view, Moment asked) {
    return Reasons.faultsOf(view).isEmpty()
        && isHeard(view, asked)
        && CurrencyEvidence.seemsCovered(view, asked.monotonicNanos());
  }

  /** Whether a quorum's inventories have come since that moment, whatever they list. */
  public static boolean isHeard(HubView view, Moment asked) {
    return CurrencyEvidence.heardSince(view, asked.monotonicNanos())
        >= view.roster().quorum().witnesses();
  }

  /** Whether most of the witnesses that someone who asked then needs have come. It is cheap. */
  public static boolean isNearlyHeard(HubView view, Moment asked) {
    return 4 * CurrencyEvidence.heardSince(view, asked.monotonicNanos())
        >= 3 * view.roster().quorum().witnesses();
  }

  /** Uses the wait of someone who asked at that moment to check the signatures that have come. */
  public static void prepare(HubView view, Moment asked) {
    CurrencyEvidence.prepare(view, asked.monotonicNanos());
  }

  /** As {@link #seemsCurrentSince}, for someone who sent that challenge. */
  public static boolean seemsToAnswer(HubView view, Moment now, Hash challenge) {
    List<OwnInventory> chain = chainFrom(view, challenge);
    return !chain.isEmpty()
        && Reasons.faultsOf(view).isEmpty()
        && CurrencyEvidence.seemsCovered(view, answering(view, chain.getFirst(), now));
  }

  /** The freshest proof that there is, at the hub's newest frontier. */
  public static Claim prove(HubView view, Moment now, long maxAgeMillis) {
    return new Prover().proveOver(view, now, maxAgeMillis, view.holdings().sizes(), List.of());
  }

  /**
   * A proof that is about the freshest there is. If it is current, it may leave out records that
   * none of its witnesses lists.
   *
   * @param floor by ordinal, how many of each log's held records it must have all the same
   * @param asked when its readers asked. It is current as of each that any proof could be.
   */
  public Claim proveOver(
      HubView view, Moment now, long maxAgeMillis, Sizes floor, List<Moment> asked) {
    long ageMillis = Math.min(maxAgeMillis, view.roster().maxAgeMillis());
    return claim(
        view, now, ageMillis, CurrencyEvidence.freshest(view, now, ageMillis, asked), null, floor);
  }

  /** A proof whose witnesses all follow a challenge; provisional if there is none yet. */
  public Claim proveAfter(HubView view, Moment now, long maxAgeMillis, Hash challenge) {
    long ageMillis = Math.min(maxAgeMillis, view.roster().maxAgeMillis());
    Sizes floor = view.holdings().sizes();
    List<OwnInventory> chain = chainFrom(view, challenge);
    CurrencyEvidence currency =
        chain.isEmpty()
            ? null
            : CurrencyEvidence.among(view, answering(view, chain.getFirst(), now));
    if (currency == null || now.millisSince(currency.asOf()) > ageMillis) {
      return claim(view, now, ageMillis, null, null, floor);
    }
    return claim(view, now, ageMillis, currency, anchor(chain, currency), floor);
  }

  /**
   * A current proof that other hubs can confirm at once, since it has little that they do not list.
   * Null if there is none yet.
   *
   * @param since it is current as of this moment
   * @param asked it has what the other hubs had listed by this moment
   */
  public @Nullable Claim proveLean(
      HubView view, Moment now, Moment since, Moment asked, @Nullable Hash challenge) {
    List<OwnInventory> chain = challenge == null ? List.of() : chainFrom(view, challenge);
    if (!isHeard(view, since) || (challenge != null && chain.isEmpty())) {
      return null;
    }
    Predicate<ReceivedInventory> inTime =
        chain.isEmpty()
            ? CurrencyEvidence.madeSince(view.roster(), since.monotonicNanos())
            : answering(view, chain.getFirst(), now);
    if (!CurrencyEvidence.seemsCovered(view, inTime)) {
      return null;
    }
    Spread spread = new Spread(view);
    CurrencyEvidence currency =
        CurrencyEvidence.among(view, inTime.and(spread.withoutBacklogs(asked, now)));
    Shortfall shortfall = new Shortfall(view, now);
    if (currency == null || !shortfall.faults().isEmpty()) {
      return null;
    }
    Holdings held = view.holdings();
    ProvedLogs logs = ProvedLogs.least(held, currency.witnesses(), spread.sizesBy(asked.millis()));
    Proof proof =
        draft
            .at(held, logs)
            .write(
                currency.witnesses().stream().map(seen -> seen.asWitness(held)).toList(),
                chain.isEmpty() ? null : anchor(chain, currency));
    Reasons notes = shortfall.notes(shortfall.unheard(view.roster().maxAgeMillis()), logs);
    return new Claim(proof, held.roster(), currency.asOf(), notes, held.version());
  }

  /** Whether enough other hubs list all of a frontier for it to be confirmed at once. */
  public static boolean hasSpread(HubView view, Frontier frontier, Moment now) {
    Spread peers = new Spread(view);
    Sizes spread = peers.sizesBy(now.millis());
    Holdings held = view.holdings();
    return frontier.entries().stream()
        .allMatch(entry -> {
          int ordinal = held.ordinalOf(entry.unit());
          return ordinal >= 0
              && (held.branchesAt(ordinal).size() > 1
                  ? peers.lists(ordinal, entry)
                  : entry.size() <= spread.get(ordinal));
        });
  }

  /** The witnesses that will do for the challenge which that inventory took in. */
  private static Predicate<ReceivedInventory> answering(
      HubView view, OwnInventory own, Moment now) {
    return CurrencyEvidence.following(view.roster(), own)
        .and(FastClocks.leftOut(view, own.madeAt(), now));
  }

  private static Anchor anchor(List<OwnInventory> chain, CurrencyEvidence currency) {
    long last =
        currency.witnesses().stream().mapToLong(seen -> seen.echo().counter()).max().orElseThrow();
    long end = Math.max(last, chain.getFirst().inventory().counter());
    List<Inventory> links =
        chain.stream().map(OwnInventory::inventory).filter(own -> own.counter() <= end).toList();
    return new Anchor(chain.getFirst().nonceParts(), links);
  }

  /** Why a read that is no older than {@code maxAgeMillis} cannot be complete. */
  public static Reasons reasons(HubView view, Moment now, long maxAgeMillis) {
    return new Shortfall(view, now).explain(Math.min(maxAgeMillis, view.roster().maxAgeMillis()));
  }

  /** What the hub lacks of a frontier. */
  public static List<Range> missing(HubView view, Frontier frontier) {
    Holdings held = view.holdings();
    List<Range> missing = new ArrayList<>();
    for (Entry entry : frontier.entries()) {
      if (!held.holds(entry)) {
        int ordinal = held.ordinalOf(entry.unit());
        missing.add(
            Range.toward(entry.unit(), ordinal < 0 ? 0 : held.sizeAt(ordinal), entry.size()));
      }
    }
    return missing;
  }

  /**
   * Claim 1 alone, at a frontier of which nothing is {@link #missing}.
   *
   * @throws IllegalArgumentException if the entries are not a whole frontier, or the hub cannot
   *     {@linkplain #canSignAt sign at it}
   */
  public static Claim proveAt(HubView view, Frontier frontier, Moment now) {
    if (!canSignAt(view, frontier)) {
      throw new IllegalArgumentException(
          "a proof at that frontier could not name this hub; ask an older one");
    }
    Holdings held = view.holdings();
    Proof proof =
        ProofDraft.writerOf(held, ProvedLogs.ofEntries(held, frontier.entries()))
            .write(List.of(), null);
    Roster roster = rosterAt(held, frontier);
    Reasons notes = new Shortfall(view, now).notes(List.of(), ProvedLogs.whole(held));
    return new Claim(proof, roster, null, notes, held.version());
  }

  /** Claim 1 alone, by the proof of a claim that this hub made and has not withdrawn. */
  public static Claim recall(HubView view, Claim earlier, Moment now) {
    Reasons notes = new Shortfall(view, now).notes(List.of(), ProvedLogs.whole(view.holdings()));
    return new Claim(earlier.proof(), earlier.roster(), null, notes, earlier.version());
  }

  /**
   * Whether a checker of a proof at that frontier would know this hub. The proof carries the roster
   * as far as its signed head, which names hubs that were enrolled later, but only on that branch.
   */
  public static boolean canSignAt(HubView view, Frontier frontier) {
    Holdings held = view.holdings();
    Entry governing = rosterAt(held, frontier).entry();
    Roster whole = ProvedLogs.rosterWith(held, governing);
    Branch branch = Objects.requireNonNull(held.branchWith(whole.entry()));
    Roster carried = branch.seal().tail().isEmpty() ? whole : whole.at(governing.size());
    HubInfo self = view.roster().hub(view.hub());
    return self != null && carried.hubWithKey(self.key()) != null;
  }

  /** The roster that governs a frontier which the hub holds. */
  public static Roster rosterAt(Holdings held, Frontier frontier) {
    return Roster.governing(rostersAt(held, frontier), frontier);
  }

  /** Each of the roster's branches there. */
  public static List<Roster> rostersAt(Holdings held, Frontier frontier) {
    return frontier.entriesOf(UnitId.ROSTER).stream()
        .map(entry -> ProvedLogs.rosterWith(held, entry).at(entry.size()))
        .toList();
  }

  private Claim claim(
      HubView view,
      Moment now,
      long maxAgeMillis,
      @Nullable CurrencyEvidence currency,
      @Nullable Anchor anchor,
      Sizes floor) {
    Holdings held = view.holdings();
    Shortfall shortfall = new Shortfall(view, now);
    if (currency == null || !shortfall.faults().isEmpty()) {
      Proof proof = draft.at(held, ProvedLogs.whole(held)).write(List.of(), null);
      Roster roster = rosterAt(held, proof.frontier());
      return new Claim(proof, roster, null, shortfall.explain(maxAgeMillis), held.version());
    }
    List<SizedWitness> witnesses =
        currency.witnesses().stream().map(seen -> seen.asWitness(held)).toList();
    // What hubs have long listed is no longer in flight, so readers get it, saved or not.
    List<ReceivedInventory> covered = new ArrayList<>(currency.witnesses());
    covered.addAll(shortfall.aged());
    ProvedLogs logs = ProvedLogs.over(held, covered, floor);
    Proof proof = draft.at(held, logs).write(witnesses, anchor);
    Reasons notes = shortfall.notes(shortfall.unheard(maxAgeMillis), logs);
    return new Claim(proof, held.roster(), currency.asOf(), notes, held.version());
  }

  /** The hub's own inventories, from the last that took in the challenge. */
  private static List<OwnInventory> chainFrom(HubView view, Hash challenge) {
    List<OwnInventory> own = view.own();
    for (int i = own.size() - 1; i >= 0; i--) {
      if (own.get(i).nonceParts().contains(challenge)) {
        return own.subList(i, own.size());
      }
    }
    return List.of();
  }
}
