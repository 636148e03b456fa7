package muster.protocol.prove;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import muster.proof.file.ProvedLog;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.Seal;
import muster.proof.log.Sizes;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.protocol.replica.Branch;
import muster.protocol.view.Holdings;
import muster.protocol.view.ReceivedInventory;
import org.jspecify.annotations.Nullable;

/** Finds, in what the hub holds, the entries of a proof's frontier and the means to prove them. */
final class ProvedLogs {
  private ProvedLogs() {}

  /**
   * The logs of this frontier.
   *
   * @throws IllegalArgumentException if the hub does not hold it
   */
  static List<ProvedLog> at(Holdings held, Frontier frontier) {
    List<ProvedLog> logs = new ArrayList<>(frontier.entries().size());
    for (Entry entry : frontier.entries()) {
      logs.add(at(held, entry));
    }
    return logs;
  }

  /**
   * The logs of a frontier that has all that the hub holds of what these inventories list, and
   * little more. Each record beyond theirs would add hashes to the proof, and nothing to its claim.
   *
   * @param floor by ordinal, sizes that the frontier must reach too, as far as they are held
   */
  static List<ProvedLog> over(Holdings held, List<ReceivedInventory> inventories, Sizes floor) {
    long[] least = floor.toArray();
    for (ReceivedInventory inventory : inventories) {
      long[] listed = inventory.sizes().toArray();
      for (int ordinal = 0; ordinal < Math.min(least.length, listed.length); ordinal++) {
        least[ordinal] = Math.max(least[ordinal], listed[ordinal]);
      }
      // A liar's sizes need not agree with the entries that it spells out.
      inventory.spelled().keySet().stream()
          .filter(ordinal -> ordinal < least.length)
          .forEach(ordinal -> least[ordinal] = Long.MAX_VALUE);
    }
    List<UnitInfo> units = held.roster().units();
    List<ProvedLog> logs = new ArrayList<>(held.count());
    for (int ordinal = 0; ordinal < held.count(); ordinal++) {
      List<Branch> branches = held.branchesAt(ordinal);
      // A cut-off may be all that accounts for a revoked log, and need not be in any inventory.
      if (ordinal > 0 && branches.size() == 1 && units.get(ordinal - 1).cutOff() == null) {
        logs.add(from(branches.getFirst(), least[ordinal]));
      } else {
        held.entriesAt(ordinal).forEach(entry -> logs.add(at(held, entry)));
      }
    }
    return logs;
  }

  /**
   * The logs of the least frontier that has all that the hub holds of what these witnesses list.
   *
   * @param floor by ordinal, sizes that logs with one branch must reach too, as far as they are
   *     held
   */
  static List<ProvedLog> least(Holdings held, List<ReceivedInventory> witnesses, long[] floor) {
    List<ProvedLog> logs = new ArrayList<>(held.count());
    for (int ordinal = 0; ordinal < held.count(); ordinal++) {
      leastEntries(held, ordinal, witnesses, floor[ordinal])
          .forEach(entry -> logs.add(at(held, entry)));
    }
    return logs;
  }

  private static List<Entry> leastEntries(
      Holdings held, int ordinal, List<ReceivedInventory> witnesses, long floor) {
    Entry cutOff = held.cutOff(held.unitAt(ordinal));
    if (ordinal == 0 || (cutOff != null && !held.holds(cutOff))) {
      return held.entriesAt(ordinal);
    }
    boolean forked = held.branchesAt(ordinal).size() > 1;
    List<@Nullable Entry> listed = new ArrayList<>();
    long size = forked ? 0 : Math.min(floor, held.sizeAt(ordinal));
    for (ReceivedInventory witness : witnesses) {
      List<Entry> spelled = witness.spelled().isEmpty() ? null : witness.spelled().get(ordinal);
      if (spelled != null) {
        listed.addAll(spelled);
      } else if (forked) {
        listed.add(held.prefixAt(ordinal, witness.sizeAt(ordinal)));
      } else {
        size = Math.max(size, witness.sizeAt(ordinal));
      }
    }
    Entry bySize = Objects.requireNonNull(held.prefixAt(ordinal, size));
    if (listed.isEmpty() && cutOff == null) {
      return List.of(bySize);
    }
    listed.add(bySize);
    listed.add(cutOff);
    return tips(held, bySize.unit(), listed);
  }

  /** Those held entries of the unit that are no prefix of another. */
  private static List<Entry> tips(Holdings held, long unit, List<@Nullable Entry> entries) {
    List<Entry> longestFirst =
        entries.stream()
            .filter(Objects::nonNull)
            .distinct()
            .filter(entry -> entry.unit() == unit && entry.size() > 0)
            .sorted(Comparator.comparingLong(Entry::size).reversed())
            .toList();
    List<Entry> tips = new ArrayList<>();
    List<Branch> branches = new ArrayList<>();
    for (Entry entry : longestFirst) {
      Branch branch = held.branchWith(entry);
      if (branch != null && branches.stream().noneMatch(b -> b.holds(entry.size(), entry.root()))) {
        tips.add(entry);
        branches.add(branch);
      }
    }
    return tips.isEmpty() ? List.of(Entry.empty(unit)) : tips;
  }

  /** The branch of the roster that has this prefix, and if possible the one in force. */
  static Roster rosterWith(Holdings held, Entry prefix) {
    return Stream.concat(Stream.of(held.roster()), held.rosterBranches().stream())
        .filter(branch -> branch.hasPrefix(prefix))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("this hub does not hold " + prefix));
  }

  private static ProvedLog from(Branch branch, long leastSize) {
    Seal seal = branch.sealFrom(leastSize);
    Entry entry = seal.size() == branch.size() ? branch.entry() : seal.head().entry();
    return new ProvedLog(entry, seal, branch, branch::rootAt);
  }

  private static ProvedLog at(Holdings held, Entry entry) {
    if (entry.size() == 0) {
      return ProvedLog.empty(entry.unit());
    }
    Branch branch =
        held.branchWith(entry.unit() == UnitId.ROSTER ? rosterWith(held, entry).entry() : entry);
    if (branch == null) {
      throw new IllegalArgumentException("this hub does not hold " + entry);
    }
    // The roster's records go on to its newest head, which names the hubs enrolled since.
    Seal seal = entry.unit() == UnitId.ROSTER ? branch.seal() : branch.sealFrom(entry.size());
    return new ProvedLog(entry, seal.at(branch, entry.size()), branch, branch::rootAt);
  }
}
