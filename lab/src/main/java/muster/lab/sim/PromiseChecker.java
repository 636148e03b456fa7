package muster.lab.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import muster.proof.check.Checker;
import muster.proof.check.Verdict;
import muster.proof.file.Attestation;
import muster.proof.file.Label;
import muster.proof.file.ProofFile;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Sizes;
import muster.proof.log.UnitId;
import muster.proof.merge.Answer;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.protocol.Moment;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.node.Event;
import muster.protocol.prove.Claim;
import muster.protocol.prove.Prover;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import muster.protocol.view.Holdings;
import muster.protocol.view.HubView;
import muster.protocol.view.ReceivedInventory;

/** Holds what units are told and what hubs claim against what has really happened. */
final class PromiseChecker {
  private final SimWorld world;
  private final Checker checker;
  private final Map<SimHub, Prover> provers = new HashMap<>();

  /** When each acknowledgment was first given. */
  private final Map<Entry, Long> savedAtMicros = new LinkedHashMap<>();

  private final List<Frontier> proved = new ArrayList<>();

  /** Acknowledged records that a forced change may lose, since only the old hubs had saved them. */
  private final Set<Entry> leftBehind = new HashSet<>();

  private final Set<Entry> safeWhenSuspended = new HashSet<>();

  private boolean suspended;

  /** A proof speaks of the time of its evidence, which may still lie in the suspension. */
  private long resumedAtMicros = Long.MIN_VALUE;

  PromiseChecker(SimWorld world) {
    this.world = world;
    this.checker = new Checker(world.cluster);
  }

  /** Claim 2 is not promised across a forced change, until hubs have met. */
  void suspendClaimTwo(boolean suspend) {
    if (suspended && !suspend) {
      savedAtMicros.keySet().forEach(this::noteIfLeftBehind);
      resumedAtMicros = world.scheduler.micros();
    }
    if (suspend) {
      Quorum quorum = world.authority.roster().quorum();
      safeWhenSuspended.clear();
      savedAtMicros.keySet().stream()
          .filter(
              entry -> copies(entry, world.hubsOf(quorum)) > quorum.crashes() + 2L * quorum.liars())
          .forEach(safeWhenSuspended::add);
    }
    suspended = suspend;
  }

  /** A unit has been told that its log is saved up to here. */
  void saved(Entry entry) {
    if (entry.size() == 0 || savedAtMicros.putIfAbsent(entry, world.scheduler.micros()) != null) {
      return;
    }
    world.rarePaths.reach("saved");
    int needed = world.authority.fewestReceipts();
    long copies = copies(entry, world.hubs);
    if (copies < needed) {
      throw new BrokenPromise(entry + " was saved with " + copies + " of " + needed + " copies");
    }
  }

  private long copies(Entry entry, List<SimHub> hubs) {
    return hubs.stream().filter(hub -> world.isDishonest(hub) || hub.hasEverSynced(entry)).count();
  }

  /** Once {@code W} hubs of the forced epoch or a later one have had a record, it must stay. */
  private void noteIfLeftBehind(Entry entry) {
    Roster roster = world.authority.roster();
    int forced = roster.lastForcedEpoch();
    for (int epoch = forced; epoch <= roster.quorum().epoch(); epoch++) {
      Quorum quorum = roster.quorum(epoch);
      long copies = roster.unit(entry.unit()) == null ? 0 : copies(entry, world.hubsOf(quorum));
      if (forced == 0 || copies > quorum.crashes() + 2L * quorum.liars()) {
        return;
      }
    }
    world.rarePaths.reach("a forced change left a saved record behind");
    leftBehind.add(entry);
  }

  /** Reads at an honest hub, checks all that it claims, and says whether it was complete. */
  boolean read(SimHub hub) {
    boolean[] complete = {false};
    hub.guard(_ -> complete[0] = checkRead(hub));
    return complete[0];
  }

  private boolean checkRead(SimHub hub) {
    HubView view = hub.view();
    if (view == null || !hub.responsive() || view.damaged() || !view.enrolled()) {
      return false;
    }
    if (proved.size() % 3 == 0) {
      hub.post(new Event.FreshRead());
    }
    Moment now = hub.now();
    long maxAgeMillis = view.roster().maxAgeMillis();
    // Every other proof leaves out all that it may.
    Sizes floor =
        proved.size() % 2 == 0
            ? view.holdings().sizes()
            : Sizes.of(new long[view.holdings().count()]);
    // A build that finds false inventories changes what the next may choose from.
    var _ = Prover.prove(view, now, maxAgeMillis);
    Claim claim = proverOf(hub).proveOver(view, now, maxAgeMillis, floor, List.of());
    if (!claim
        .proof()
        .equals(new Prover().proveOver(view, now, maxAgeMillis, floor, List.of()).proof())) {
      throw new BrokenPromise(hub + " made another proof from its last than from nothing");
    }
    boolean complete = claim.completeAt(now, maxAgeMillis, view);
    world.rarePaths.reach(complete ? "a complete read" : "a provisional read");
    Frontier frontier = claim.proof().frontier();
    checkProof(hub, claim, complete ? Label.COMPLETE : Label.PROVISIONAL);
    Set<Entry> included = included(frontier);
    if (complete && !suspended) {
      checkCurrent(hub, claim, included);
    }
    if (complete) {
      checkWitnesses(hub, view, Objects.requireNonNull(claim.asOf()));
      checkLean(hub, view, Objects.requireNonNull(claim.asOf()));
    }
    boolean answered = checkAnswer(hub, frontier, claim.roster());
    proved.add(frontier);
    Frontier earlier = proved.get(world.random.nextInt(proved.size()));
    if (Prover.missing(view, earlier).isEmpty() && Prover.canSignAt(view, earlier)) {
      Claim historical = Prover.proveAt(view, earlier, now);
      checkProof(hub, historical, Label.HISTORICAL);
      checkAnswer(hub, earlier, historical.roster());
      world.rarePaths.reach("a historical read");
    }
    return complete && answered;
  }

  private Prover proverOf(SimHub hub) {
    return provers.computeIfAbsent(hub, _ -> new Prover());
  }

  /** A proof that is made to be confirmed must be as sound as any other. */
  private void checkLean(SimHub hub, HubView view, Moment since) {
    Claim lean = proverOf(hub).proveLean(view, hub.now(), since, since, null);
    if (lean != null && lean.completeAt(hub.now(), Long.MAX_VALUE, view)) {
      world.rarePaths.reach("a lean proof");
      checkProof(hub, lean, Label.COMPLETE);
      Set<Entry> included = included(lean.proof().frontier());
      if (!suspended) {
        checkCurrent(hub, lean, included);
      }
    }
  }

  /** Reads every record back from a hub that has caught up, and finds every saved one there. */
  void audit(SimHub hub, Holdings held) {
    for (int ordinal = 1; ordinal < held.count(); ordinal++) {
      if (held.branchesAt(ordinal).size() > 1 && !world.truth.wasCopied(held.unitAt(ordinal))) {
        throw new BrokenPromise("log " + held.unitAt(ordinal) + " has forked for no reason");
      }
      for (Branch branch : held.branchesAt(ordinal)) {
        List<FieldRecord> records = LogsOnDisk.readAll(branch);
        world.erasures.checkRead(hub, held, records);
        if (!records.equals(world.truth.records(branch.entry()))) {
          throw new BrokenPromise(hub + " does not hold what was written in " + branch.entry());
        }
      }
    }
    for (Entry entry : savedAtMicros.keySet()) {
      if (!held.holds(entry) && !leftBehind.contains(entry)) {
        throw new BrokenPromise(entry + " was saved, and " + hub + " has ended without it");
      }
    }
  }

  private Set<Entry> included(Frontier frontier) {
    Set<Entry> included = new HashSet<>();
    for (Entry entry : frontier.entries()) {
      if (entry.unit() != UnitId.ROSTER) {
        List<Entry> prefixes = world.truth.prefixes(entry);
        List<Entry> siblings = frontier.entriesOf(entry.unit());
        if (prefixes.stream().filter(siblings::contains).count() > 1) {
          throw new BrokenPromise("a frontier lists " + entry + " and a prefix of it");
        }
        included.addAll(prefixes);
      }
    }
    return included;
  }

  private void checkProof(SimHub hub, Claim claim, Label label) {
    Moment asOf = claim.asOf();
    long ageMillis = label == Label.COMPLETE && asOf != null ? hub.now().millisSince(asOf) : 0;
    Attestation attestation =
        Attestation.sign(
            world.cluster,
            hub.key(),
            hub.id,
            claim.proof(),
            label,
            ageMillis,
            hub.now().wallMillis());
    Verdict verdict = checker.check(ProofFile.of(claim.proof(), attestation).toBytes());
    if (verdict instanceof Verdict.Invalid(String reason)) {
      throw new BrokenPromise(hub + " gave a " + label + " proof that fails: " + reason);
    }
  }

  private void checkCurrent(SimHub hub, Claim claim, Set<Entry> included) {
    long asOfMicros = hub.trueMicros(Objects.requireNonNull(claim.asOf()));
    if (world.scheduler.micros() - asOfMicros > claim.roster().maxAgeMillis() * 1000) {
      throw new BrokenPromise(hub + " is complete on evidence that is too old");
    }
    boolean early = asOfMicros < resumedAtMicros;
    savedAtMicros.forEach((entry, atMicros) -> {
      if (atMicros < asOfMicros
          && !included.contains(entry)
          && isOwed(claim.roster(), entry)
          && (!early || safeWhenSuspended.contains(entry))) {
        throw new BrokenPromise(
            "%s is complete as of %d ms without %s, saved at %d ms"
                .formatted(hub, asOfMicros / 1000, entry, atMicros / 1000));
      }
    });
  }

  /** Too few witnesses seldom happen to miss a record, so they are counted as well. */
  private void checkWitnesses(SimHub hub, HubView view, Moment asOf) {
    Quorum quorum = view.roster().quorum();
    Predicate<ReceivedInventory> counts =
        received -> {
          Moment after = received.after();
          return after != null
              && after.monotonicNanos() >= asOf.monotonicNanos()
              && !received.standing().lost();
        };
    long witnesses =
        quorum.hubs().stream()
            .filter(id -> view.witnesses().get(id).inventories().stream().anyMatch(counts))
            .count();
    if (witnesses < quorum.hubs().size() - quorum.crashes() - quorum.liars()) {
      throw new BrokenPromise(hub + " is complete with only " + witnesses + " sound witnesses");
    }
  }

  private boolean isOwed(Roster roster, Entry saved) {
    return !isCutOff(roster, saved) && !leftBehind.contains(saved);
  }

  private boolean isCutOff(Roster roster, Entry entry) {
    UnitInfo unit = roster.unit(entry.unit());
    Entry cutOff = unit == null ? null : unit.cutOff();
    return cutOff != null && !world.truth.prefixes(cutOff).contains(entry);
  }

  private boolean checkAnswer(SimHub hub, Frontier frontier, Roster roster) {
    Query query = world.work.query(roster);
    try {
      Answer answer = hub.answer(query, frontier, roster);
      if (answer != null && !answer.equals(world.truth.answer(query, frontier, roster))) {
        throw new BrokenPromise(hub + " gave a wrong answer to " + query);
      }
      if (answer != null
          && answer.results().stream()
              .anyMatch(row -> row instanceof Report one && one.isDenied())) {
        world.rarePaths.reach("a record was shown as denied");
      }
      world.rarePaths.reach(answer == null ? "an answer was refused" : "an answer was checked");
      return answer != null;
    } catch (DamagedException e) {
      world.rarePaths.reach("a read found damage");
      return false;
    }
  }
}
