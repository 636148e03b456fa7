package muster.protocol.intake;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.KeyChain;
import muster.proof.log.Run;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.protocol.replica.Branch;
import muster.protocol.replica.BranchPrefix;
import muster.protocol.view.OustedRoster;
import org.jspecify.annotations.Nullable;

/** The roster's written branches in memory, and whose word a hub takes for more of them. */
final class StoredRosters {
  /** The branches that a hub shows to others, and those that it has beyond them. */
  record Listing(List<Branch> branches, List<Roster> rosters, List<OustedRoster> ousted) {}

  private final Map<Hash, List<FieldRecord>> recordsByRoot = new HashMap<>();
  private List<Branch> durable = List.of();
  private List<Roster> held = List.of();

  /** From heads, so that the first part of a change already shuts a replaced key out. */
  private KeyChain keys = KeyChain.NONE;

  void add(Hash root, List<FieldRecord> records, Head head) {
    recordsByRoot.put(root, records);
    keys = head.keyChain().outranks(keys) ? head.keyChain() : keys;
  }

  /** Why a run of the roster is not taken, or null. */
  @Nullable Outcome refusal(Run run, JoinPoint splice, Roster inForce) {
    KeyChain shown = run.head().keyChain();
    if (!inForce.isAnyAuthoritys(run.head())
        || !shown.startsWith(RosterChange.Rotate.among(after(splice, run)))) {
      return Outcome.UNSIGNED;
    }
    if (splice.base() == null) {
      // Another first record is another cluster.
      return Outcome.MISMATCH;
    }
    boolean isNamed =
        inForce.keyChain().equals(keys)
            && keys.outranks(shown)
            && (inForce.abandons(Entry.of(UnitId.ROSTER, splice.after()))
                || inForce.abandons(run.head().entry()));
    return keys.admits(shown) || isNamed ? null : Outcome.OUTRANKED;
  }

  /** All records of the branch that the run would end. */
  List<FieldRecord> after(JoinPoint splice, Run run) {
    List<FieldRecord> records = new ArrayList<>();
    if (splice.base() != null) {
      records.addAll(recordsOf(splice.base()).subList(0, (int) splice.position()));
    }
    run.records().stream()
        .skip(splice.position() - run.start())
        .forEach(record -> records.add(record.detached()));
    return records;
  }

  Roster of(Branch branch) {
    return of(recordsOf(branch));
  }

  /** Goes on from an earlier fold where it can, so that the two share their units. */
  Roster of(List<FieldRecord> records) {
    for (Roster earlier : held) {
      int size = (int) earlier.size();
      if (size <= records.size() && earlier.records().equals(records.subList(0, size))) {
        return size == records.size()
            ? earlier
            : earlier.applyAll(records.subList(size, records.size()));
      }
    }
    return Roster.of(records);
  }

  void keepOnly(Set<Hash> roots) {
    recordsByRoot.keySet().retainAll(roots);
  }

  /** Takes the durable branches, which later folds go on from. */
  void hold(List<Branch> branches) {
    durable = branches;
    held = branches.stream().map(this::of).toList();
  }

  List<Roster> held() {
    return held;
  }

  /**
   * Other hubs refuse a replaced key's branch, so to list one would keep this hub from being their
   * witness. They do take as much of it as the authority has named.
   */
  Listing list() {
    List<Roster> ruling = held.stream().filter(one -> !isOutranked(one.keyChain())).toList();
    List<Branch> shown = new ArrayList<>();
    List<OustedRoster> ousted = new ArrayList<>();
    for (Branch branch : durable) {
      long size = branch.size();
      if (isOutranked(branch.seal().head().keyChain())) {
        while (size > 0 && !isNamed(new BranchPrefix(branch, size).entry(), ruling)) {
          size--;
        }
      }
      if (size < branch.size()) {
        ousted.add(new OustedRoster(of(branch), branch.seal()));
      }
      if (size > 0) {
        shown.add(size == branch.size() ? branch : new BranchPrefix(branch, size));
      }
    }
    List<Branch> tips = new ArrayList<>();
    shown.sort(Comparator.comparingLong(Branch::size).reversed());
    for (Branch one : shown) {
      if (!LogsOnDisk.holds(tips, one.entry())) {
        tips.add(one);
      }
    }
    tips.sort(Comparator.comparingInt(Branch::id));
    return new Listing(tips, tips.stream().map(this::listed).toList(), ousted);
  }

  private Roster listed(Branch tip) {
    return tip instanceof BranchPrefix prefix ? of(prefix.whole()).at(tip.size()) : of(tip);
  }

  private boolean isOutranked(KeyChain chain) {
    return held.stream().anyMatch(other -> other.keyChain().outranks(chain));
  }

  private static boolean isNamed(Entry tip, List<Roster> ruling) {
    return ruling.stream().anyMatch(one -> one.abandons(tip));
  }

  private List<FieldRecord> recordsOf(Branch branch) {
    return Objects.requireNonNull(recordsByRoot.get(branch.root()));
  }
}
