package muster.proof.check;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import muster.proof.claim.Inventory;
import muster.proof.claim.Standing;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.Anchor;
import muster.proof.file.ProofContents;
import muster.proof.file.ProofContents.Log;
import muster.proof.file.ProofContents.Testimony;
import muster.proof.file.Witness;
import muster.proof.log.Entry;
import muster.proof.log.StateRoots;
import muster.proof.log.StateTree;
import muster.proof.log.StateTrees;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;

/** Counts, for each log, the witnesses that vouch for it: the evidence for claim 2. */
final class WitnessTally {
  /** A witness that counts, and by ordinal the logs that it vouches for. */
  private record Counted(Inventory inventory, boolean followsAnchor, BitSet logs) {}

  /**
   * The witnesses of one log.
   *
   * @param asOfMillis the time of the one that made them enough
   */
  private record Count(int vouching, int anchored, long asOfMillis) {}

  private final ProofContents proof;
  private final Roster roster;
  private final boolean rosterForked;
  private final int needed;
  private final int logCount;

  /** The latest first. */
  private final List<Counted> counted = new ArrayList<>();

  private WitnessTally(ProofContents proof, Roster roster, boolean rosterForked) {
    this.proof = proof;
    this.roster = roster;
    this.rosterForked = rosterForked;
    this.needed = roster.quorum().witnesses();
    this.logCount = roster.units().size() + 1;
  }

  /**
   * The currency of a proof whose frontier has been checked. {@code afterChallenge} is for any
   * challenge that is a part of the anchor's nonce.
   *
   * @throws MalformedException if a witness or the anchor is forged
   */
  static Currency of(ProofContents proof, Roster roster, boolean rosterForked, StateTrees trees) {
    WitnessTally call = new WitnessTally(proof, roster, rosterForked);
    Anchor anchor = proof.anchor();
    if (anchor != null) {
      anchor.requireChained(roster);
    }
    call.requireSignedAsGiven(trees);
    Comparator<Testimony> byTime =
        Comparator.comparingLong(testimony -> testimony.witness().inventory().timeMillis());
    proof.testimonies().stream().sorted(byTime.reversed()).forEachOrdered(call::hear);
    return call.result();
  }

  /** A witness that the roster does not know is ignored. */
  private void requireSignedAsGiven(StateTrees trees) {
    List<Witness> alike = new ArrayList<>();
    List<List<Entry>> theirEntries = new ArrayList<>();
    List<Witness> others = new ArrayList<>();
    for (Testimony testimony : proof.testimonies()) {
      Witness witness = testimony.witness();
      if (roster.hub(witness.inventory().hub()) == null) {
        continue;
      }
      witness.inventory().requireSigned(roster);
      if (testimony.atVarying() == null) {
        others.add(witness);
      } else {
        alike.add(witness);
        theirEntries.add(testimony.atVarying());
      }
    }
    requireRoots(alike, trees.with(proof.frontier(), tree -> rootsOf(theirEntries, tree)));
    requireRoots(others, StateRoots.of(others.stream().map(Witness::frontier).toList()));
  }

  private List<Hash> rootsOf(List<List<Entry>> atVarying, StateTree tree) {
    int[] places = proof.varying().stream().toArray();
    int[] ranks = new int[proof.varying().length()];
    for (int rank = 0; rank < places.length; rank++) {
      ranks[places[rank]] = rank;
    }
    return StateRoots.of(
        tree, proof.varying(), atVarying.size(), (i, place) -> atVarying.get(i).get(ranks[place]));
  }

  private static void requireRoots(List<Witness> witnesses, List<Hash> roots) {
    for (int i = 0; i < roots.size(); i++) {
      Inventory inventory = witnesses.get(i).inventory();
      if (!roots.get(i).equals(inventory.stateRoot())) {
        throw new MalformedException(
            "the entries given for hub " + inventory.hub() + " are not those that it signed");
      }
    }
  }

  private void hear(Testimony testimony) {
    Witness witness = testimony.witness();
    Inventory inventory = witness.inventory();
    if (roster.hub(inventory.hub()) == null
        || !witness.standing().countsFor(inventory.hub(), roster, roster.quorum().epoch())) {
      return;
    }
    Anchor anchor = proof.anchor();
    counted.add(
        new Counted(inventory, anchor != null && anchor.precedes(witness), vouchedBy(testimony)));
  }

  private Count countOf(int log) {
    int vouching = 0;
    int anchored = 0;
    long asOfMillis = 0;
    for (Counted witness : counted) {
      if (witness.logs().get(log)) {
        anchored += witness.followsAnchor() ? 1 : 0;
        if (++vouching == needed) {
          asOfMillis = witness.inventory().timeMillis();
        }
      }
    }
    return new Count(vouching, anchored, asOfMillis);
  }

  /** By ordinal, the logs of which the witness holds nothing that the frontier lacks. */
  private BitSet vouchedBy(Testimony testimony) {
    Standing standing = testimony.witness().standing();
    BitSet logs = new BitSet(logCount);
    if (testimony.atVarying() != null) {
      logs.set(0, logCount);
    } else {
      // A hub takes no records of a unit that its roster does not have yet.
      logs.set(roster.unitCountAt(standing.roster().size()) + 1, logCount);
      testimony.witness().frontier().entries().forEach(entry -> mark(logs, entry.unit(), true));
    }
    testimony.beyond().forEach(entry -> mark(logs, entry.unit(), false));
    standing.damaged().forEach(unit -> mark(logs, unit, false));
    return logs;
  }

  private void mark(BitSet logs, long unit, boolean vouched) {
    if (unit == UnitId.ROSTER || roster.unit(unit) != null) {
      logs.set(UnitId.ordinal(unit), vouched);
    }
  }

  private Currency result() {
    BitSet closed = closedByCutOff();
    List<Long> unaccounted = new ArrayList<>();
    long oldestMillis = Long.MAX_VALUE;
    boolean allAnchored = true;
    BitSet byAll = new BitSet();
    byAll.set(0, logCount);
    counted.forEach(witness -> byAll.and(witness.logs()));
    Count ofAll = countOf(Math.max(0, byAll.nextSetBit(0)));
    for (int log = closed.nextClearBit(0); log < logCount; log = closed.nextClearBit(log + 1)) {
      Count count = byAll.get(log) ? ofAll : countOf(log);
      if (count.vouching() < needed) {
        unaccounted.add(log == 0 ? UnitId.ROSTER : roster.units().get(log - 1).id());
      }
      oldestMillis = Math.min(oldestMillis, count.asOfMillis());
      allAnchored &= count.anchored() >= needed;
    }
    boolean shown = unaccounted.isEmpty() && !rosterForked;
    return new Currency(
        shown ? oldestMillis : null,
        counted.isEmpty() ? Long.MIN_VALUE : counted.getFirst().inventory().timeMillis(),
        shown && allAnchored,
        List.copyOf(unaccounted),
        counted.stream().map(witness -> witness.inventory().hub()).sorted().toList(),
        needed,
        rosterForked,
        roster.lastForcedEpoch() > 0,
        roster.revoked().stream()
            .filter(unit -> !closed.get(UnitId.ordinal(unit.id())))
            .map(UnitInfo::id)
            .toList());
  }

  /** By ordinal, the revoked logs whose cut-off the frontier includes. They need no witness. */
  private BitSet closedByCutOff() {
    BitSet closed = new BitSet();
    for (Log log : roster.revoked().isEmpty() ? List.<Log>of() : proof.logs()) {
      UnitInfo unit = roster.unit(log.entry().unit());
      Entry cutOff = unit == null ? null : unit.cutOff();
      if (cutOff != null && log.shows(cutOff)) {
        closed.set(UnitId.ordinal(cutOff.unit()));
      }
    }
    return closed;
  }
}
