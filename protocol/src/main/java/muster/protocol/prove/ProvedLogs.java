package muster.protocol.prove;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import muster.proof.file.ProvedLog;
import muster.proof.log.Entry;
import muster.proof.log.Seal;
import muster.proof.log.Sizes;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.protocol.replica.Branch;
import muster.protocol.view.Holdings;
import muster.protocol.view.ReceivedInventory;
import org.jspecify.annotations.Nullable;

/** Finds, in what the hub holds, the entries of a proof's frontier and the means to prove them. */
final class ProvedLogs {
  private final Holdings held;
  private final BitSet shortened;
  private final IntFunction<List<ProvedLog>> shortenedAt;
  private final Sizes floor;

  private ProvedLogs(
      Holdings held, Sizes least, BitSet shortened, IntFunction<List<ProvedLog>> shortenedAt) {
    this.held = held;
    this.shortened = shortened;
    this.shortenedAt = shortenedAt;
    // The roster is always whole.
    shortened.clear(0);
    this.floor = held.sizes().with(shortened, least::get);
  }

  /** All that is held. */
  static ProvedLogs whole(Holdings held) {
    return new ProvedLogs(held, held.sizes(), new BitSet(), _ -> List.of());
  }

  /** The ordinals of the logs of which the frontier may have less than is held. */
  BitSet shortened() {
    return shortened;
  }

  List<ProvedLog> at(int ordinal) {
    return shortened.get(ordinal) ? shortenedAt.apply(ordinal) : wholeAt(held, ordinal);
  }

  /** By ordinal, sizes that the frontier reaches at least. */
  Sizes floor() {
    return floor;
  }

  /** The size of a log's longest branch in the frontier. */
  long sizeAt(int ordinal) {
    return shortened.get(ordinal)
        ? at(ordinal).stream().mapToLong(log -> log.entry().size()).max().orElse(0)
        : held.sizeAt(ordinal);
  }

  /** Whether the frontier has all the records of an entry. */
  boolean has(Entry entry) {
    int ordinal = held.ordinalOf(entry.unit());
    if (ordinal < 0 || !held.holds(entry)) {
      return false;
    }
    if (held.branchesAt(ordinal).size() <= 1) {
      return entry.size() <= sizeAt(ordinal);
    }
    return !shortened.get(ordinal)
        || at(ordinal).stream()
            .filter(log -> log.entry().size() >= entry.size())
            .map(log -> held.branchWith(log.entry()))
            .anyMatch(branch -> branch != null && branch.holds(entry.size(), entry.root()));
  }

  private static List<ProvedLog> wholeAt(Holdings held, int ordinal) {
    List<Branch> branches = held.branchesAt(ordinal);
    return ordinal > 0 && branches.size() == 1
        ? List.of(from(branches.getFirst(), Long.MAX_VALUE))
        : ofEntries(held, held.entriesAt(ordinal));
  }

  /**
   * The logs with these entries.
   *
   * @throws IllegalArgumentException if the hub does not hold them
   */
  static List<ProvedLog> ofEntries(Holdings held, List<Entry> entries) {
    List<ProvedLog> logs = new ArrayList<>(entries.size());
    for (Entry entry : entries) {
      logs.add(ofEntry(held, entry));
    }
    return logs;
  }

  /**
   * The logs of a frontier that has all that the hub holds of what these inventories list, and
   * little more. Each record beyond theirs would add hashes to the proof, and nothing to its claim.
   *
   * @param floor by ordinal, sizes that the frontier must reach too, as far as they are held
   */
  static ProvedLogs over(Holdings held, List<ReceivedInventory> inventories, Sizes floor) {
    BitSet shortened = held.sizes().above(floor);
    held.forked().forEach(shortened::clear);
    // A liar's sizes need not agree with the entries that it spells out.
    inventories.forEach(inventory -> inventory.spelled().keySet().forEach(shortened::clear));
    // A cut-off may be all that accounts for a revoked log, and need not be in any inventory.
    held.roster().revoked().forEach(unit -> shortened.clear(UnitId.ordinal(unit.id())));
    Sizes least =
        floor.with(
            shortened,
            ordinal -> {
              long size = floor.get(ordinal);
              long whole = held.sizeAt(ordinal);
              for (int i = 0; i < inventories.size() && size < whole; i++) {
                size = Math.max(size, inventories.get(i).sizeAt(ordinal));
              }
              return Math.min(size, whole);
            });
    shortened.and(held.sizes().above(least));
    return new ProvedLogs(
        held,
        least,
        shortened,
        ordinal -> List.of(from(held.branchesAt(ordinal).getFirst(), least.get(ordinal))));
  }

  /**
   * The logs of the least frontier that has all that the hub holds of what these witnesses list.
   *
   * @param floor by ordinal, sizes that logs with one branch must reach too, as far as they are
   *     held
   */
  static ProvedLogs least(Holdings held, List<ReceivedInventory> witnesses, Sizes floor) {
    BitSet shortened = held.sizes().above(floor);
    BitSet forked = new BitSet();
    held.forked().forEach(forked::set);
    shortened.or(forked);
    return new ProvedLogs(
        held,
        floor.with(forked, _ -> 0),
        shortened,
        ordinal -> ofEntries(held, leastEntries(held, ordinal, witnesses, floor.get(ordinal))));
  }

  private static List<Entry> leastEntries(
      Holdings held, int ordinal, List<ReceivedInventory> witnesses, long floor) {
    Entry cutOff = held.cutOff(held.unitAt(ordinal));
    if (cutOff != null && !held.holds(cutOff)) {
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

  private static ProvedLog ofEntry(Holdings held, Entry entry) {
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
