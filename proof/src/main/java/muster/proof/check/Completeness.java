package muster.proof.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import muster.proof.cache.BoundedCache;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.ProofContents;
import muster.proof.file.ProofContents.Log;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.UnitInfo;
import muster.proof.tree.Peaks;

/** Checks what a proof can show of claim 1: the roster, an entry for each unit, and the heads. */
public final class Completeness {
  private static final int MAX_ROSTERS = 16;

  /**
   * The rosters of a proof that passed.
   *
   * @param roster the one that governs the frontier
   * @param signing those whose hubs may sign for it: the same branch, as far as the proof carries
   *     it, or every branch while the authority has not chosen
   * @param carried every branch, as far as the proof carries it
   */
  record Rosters(Roster roster, List<Roster> signing, List<Roster> carried, boolean forked) {}

  private final Hash cluster;
  private final UnaryOperator<Stream<Head>> spread;
  private final BoundedCache<Hash, Roster> rosters = new BoundedCache<>(MAX_ROSTERS);
  private final SignedHeads heads;

  Completeness(Hash cluster, UnaryOperator<Stream<Head>> spread) {
    this.spread = spread;
    this.cluster = cluster;
    this.heads = new SignedHeads(cluster);
  }

  /** Throws {@link MalformedException} with the reason if the proof fails. */
  Rosters check(ProofContents proof) {
    MalformedException.require(
        proof.cluster().equals(cluster), "the proof is from another cluster");
    int branchCount = proof.frontier().entriesOf(UnitId.ROSTER).size();
    MalformedException.require(
        branchCount > 0 && branchCount == proof.rosterBranches().size(),
        "the proof does not carry each branch of the roster");
    List<Roster> carried = new ArrayList<>();
    List<Roster> branches = new ArrayList<>();
    for (int i = 0; i < branchCount; i++) {
      Log log = proof.logs().get(i);
      carried.add(branch(proof.rosterBranches().get(i), log));
      branches.add(carried.getLast().at(log.entry().size()));
    }
    Roster roster = Roster.governing(branches, proof.frontier());
    requireSigned(
        proof.logs().stream().skip(branchCount).map(Log::head).filter(Objects::nonNull).toList(),
        roster);
    if (proof.logs().size() > roster.units().size() + 1) {
      requireNoEntryIsAPrefix(proof);
    }
    boolean forked = Roster.choose(branches) == null;
    return new Rosters(
        roster, forked ? carried : List.of(carried.get(branches.indexOf(roster))), carried, forked);
  }

  /** Folds a branch only once the authority is known to have signed it. */
  private Roster branch(List<FieldRecord> records, Log log) {
    MalformedException.require(
        !records.isEmpty() && records.getFirst().leafHash().equals(cluster),
        "the roster is another cluster's");
    Entry carried = Entry.of(UnitId.ROSTER, Peaks.EMPTY.appendAll(FieldRecord.leafHashes(records)));
    Head head = log.head();
    if (head == null || !(carried.equals(log.entry()) || carried.equals(head.entry()))) {
      throw new MalformedException("the roster's records are not the frontier's");
    }
    Roster genesis = rosters.get(cluster, () -> Roster.of(records.subList(0, 1)));
    MalformedException.require(
        heads.verifies(head, head.keyChain().authority(genesis.authority()))
            && head.keyChain().holds(cluster, genesis.authority())
            && head.keyChain().startsWith(RosterChange.Rotate.among(records)),
        "the entry of the roster is not a prefix of a signed head");
    return rosters.get(carried.root(), () -> Roster.of(records));
  }

  private void requireSigned(List<Head> all, Roster roster) {
    Head forged =
        spread.apply(all.stream()).filter(head -> !isSigned(head, roster)).findFirst().orElse(null);
    if (forged != null) {
      throw new MalformedException(
          "the entry of " + nameOf(forged.unit(), roster) + " is not a prefix of a signed head");
    }
  }

  private boolean isSigned(Head head, Roster roster) {
    return heads.verifies(head, Objects.requireNonNull(roster.keyOf(head.unit())));
  }

  private static void requireNoEntryIsAPrefix(ProofContents proof) {
    for (int first = 0; first < proof.logs().size(); ) {
      List<Entry> branches = proof.frontier().entriesOf(proof.logs().get(first).entry().unit());
      if (branches.size() > 1) {
        requireTrueFork(
            proof.logs().subList(first, first + branches.size()),
            proof.frontier().shortestOf(branches.getFirst().unit()));
      }
      first += branches.size();
    }
  }

  private static void requireTrueFork(List<Log> logs, List<Entry> branches) {
    Set<Entry> tips = new HashSet<>(branches);
    TreeSet<Long> sizes = new TreeSet<>(branches.stream().map(Entry::size).toList());
    for (Log log : logs.stream().filter(log -> tips.contains(log.entry())).toList()) {
      for (long shorter : sizes.headSet(log.entry().size())) {
        Entry prefix = log.prefix(shorter);
        MalformedException.require(
            prefix != null && !tips.contains(prefix),
            "the proof does not show that a forked log's branches differ");
      }
    }
  }

  public static String nameOf(long unit, Roster roster) {
    UnitInfo info = roster.unit(unit);
    return info == null ? "the roster" : info.name();
  }
}
