package muster.protocol.view;

import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import muster.proof.crypto.Hash;
import muster.proof.file.ShortProof;
import muster.proof.file.SizedFrontier;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.Sizes;
import muster.proof.log.StateTree;
import muster.proof.log.UnitId;
import muster.proof.roster.Erasures;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.proof.tree.Merkle;
import muster.protocol.replica.Branch;
import org.jspecify.annotations.Nullable;

/** What a hub holds on disk, synced: its frontier, with the means to read it. */
public final class Holdings {
  /** The most branches that a hub takes from a unit, and lists once that unit is revoked. */
  public static final int MAX_BRANCHES = 8;

  private static final int MAX_IDLE_TREES = 3;

  private static final Comparator<Entry> LONGEST_FIRST =
      Comparator.comparingLong(Entry::size).reversed().thenComparing(Entry::root);

  private final Roster roster;

  /** By ordinal. The roster has them too, but spread over too much memory for the caches. */
  private final long[] units;

  private final List<Roster> rosterBranches;
  private final List<OustedRoster> ousted;
  private final boolean rosterForked;
  private final SharedArray<List<Branch>> logs;
  private final Sizes sizes;
  private final List<Integer> forked;
  private final long version;

  /** Shared with the holdings that this was made from. A thread takes one out while it uses it. */
  private final Deque<RunningTree> idleTrees;

  private final Map<Integer, List<Entry>> forkedEntries = new ConcurrentHashMap<>();
  private volatile @Nullable Frontier frontier;
  private volatile @Nullable Map<Entry, Branch> forkedTips;

  /**
   * Takes over its arguments.
   *
   * @param roster the roster in force; while that is in doubt, the branch that was in force last
   * @param logs by ordinal, with the roster's own log first
   * @param sizes by ordinal, the size of each log's longest branch
   * @param forked the ordinals of logs with several branches
   */
  public Holdings(
      Roster roster,
      List<Roster> rosterBranches,
      boolean rosterForked,
      List<List<Branch>> logs,
      Sizes sizes,
      List<Integer> forked,
      long version) {
    this(
        roster,
        LongStream.concat(
                LongStream.of(UnitId.ROSTER), roster.units().stream().mapToLong(UnitInfo::id))
            .toArray(),
        rosterBranches,
        List.of(),
        rosterForked,
        logs,
        sizes,
        forked,
        version,
        new LinkedBlockingDeque<>(MAX_IDLE_TREES));
  }

  private Holdings(
      Roster roster,
      long[] units,
      List<Roster> rosterBranches,
      List<OustedRoster> ousted,
      boolean rosterForked,
      List<List<Branch>> logs,
      Sizes sizes,
      List<Integer> forked,
      long version,
      Deque<RunningTree> idleTrees) {
    this.idleTrees = idleTrees;
    this.roster = roster;
    this.units = units;
    this.rosterBranches = rosterBranches;
    this.ousted = ousted;
    this.rosterForked = rosterForked;
    this.logs = SharedArray.copyOf(logs);
    this.sizes = sizes;
    this.forked = forked;
    this.version = version;
  }

  public Roster roster() {
    return roster;
  }

  public List<Roster> rosterBranches() {
    return rosterBranches;
  }

  public List<OustedRoster> ousted() {
    return ousted;
  }

  /** With those that are not listed, under which records may have been saved all the same. */
  public List<Roster> everyRosterBranch() {
    return ousted.isEmpty()
        ? rosterBranches
        : Stream.concat(rosterBranches.stream(), ousted.stream().map(OustedRoster::roster))
            .toList();
  }

  /**
   * Whether it has wiped keys by an order that no other hub takes, so that none takes its copies.
   */
  public boolean hasUnlistedOrder() {
    return ousted.stream()
        .flatMap(one -> one.roster().orders().stream())
        .anyMatch(order -> !Erasures.onAny(rosterBranches).includes(order));
  }

  /** The unlisted branches with a protection or an order that the authority has not seen. */
  public List<Roster> overlooked() {
    return ousted.stream().map(OustedRoster::roster).filter(roster::overlooks).toList();
  }

  public Holdings withOusted(List<OustedRoster> others) {
    return new Holdings(
        roster,
        units,
        rosterBranches,
        others,
        rosterForked,
        logs,
        sizes,
        forked,
        version,
        idleTrees);
  }

  /** Whether the roster has branches that the authority has not chosen between. */
  public boolean rosterForked() {
    return rosterForked;
  }

  /** Tells this from the hub's earlier holdings since it started: it grows with each change. */
  public long version() {
    return version;
  }

  /** The same, but with other branches for the logs at these ordinals. */
  public Holdings with(BitSet ordinals, IntFunction<List<Branch>> logAt) {
    if (ordinals.isEmpty()) {
      return this;
    }
    SharedArray<List<Branch>> otherLogs = logs.with(ordinals, logAt);
    Sizes otherSizes = sizes.with(ordinals, at -> Branch.longest(otherLogs.get(at)));
    Set<Integer> otherForked = new LinkedHashSet<>(forked);
    for (int at = ordinals.nextSetBit(0); at >= 0; at = ordinals.nextSetBit(at + 1)) {
      if (otherLogs.get(at).size() > 1) {
        otherForked.add(at);
      } else if (!otherForked.isEmpty()) {
        otherForked.remove(at);
      }
    }
    return new Holdings(
        roster,
        units,
        rosterBranches,
        ousted,
        rosterForked,
        otherLogs,
        otherSizes,
        List.copyOf(otherForked),
        version + 1,
        idleTrees);
  }

  /**
   * The ordinals of its logs that may differ in other holdings of the same hub, earlier or later.
   * It is all of them if the rosters differ.
   */
  public BitSet changedSince(Holdings other) {
    if (roster.entry().equals(other.roster.entry())) {
      return logs.differences(other.logs);
    }
    BitSet all = new BitSet();
    all.set(0, count());
    return all;
  }

  /** The number of logs, the roster's included. */
  public int count() {
    return sizes.count();
  }

  public long unitAt(int ordinal) {
    return units[ordinal];
  }

  /** A log's ordinal, or -1 if the roster does not have that unit. */
  public int ordinalOf(long unit) {
    int ordinal = UnitId.ordinal(unit);
    return ordinal >= 0 && ordinal < count() && unitAt(ordinal) == unit ? ordinal : -1;
  }

  /** The size of a log's longest branch. */
  public long sizeAt(int ordinal) {
    return sizes.get(ordinal);
  }

  public Sizes sizes() {
    return sizes;
  }

  /** About how many records it has. */
  public long records() {
    return sizes.sum();
  }

  /** The ordinals of logs with several branches. */
  public List<Integer> forked() {
    return forked;
  }

  /** The only prefix of that size that a log has here, or null if it has none or several. */
  public @Nullable Entry prefixAt(int ordinal, long size) {
    if (size == 0) {
      return Entry.empty(unitAt(ordinal));
    }
    List<Branch> branches = logs.get(ordinal);
    Entry found = null;
    for (int i = 0; i < branches.size(); i++) {
      Branch branch = branches.get(i);
      if (branch.size() >= size) {
        Entry prefix =
            size == branch.size()
                ? branch.entry()
                : new Entry(branch.unit(), size, branch.rootAt(size));
        if (found != null && !found.equals(prefix)) {
          return null;
        }
        found = prefix;
      }
    }
    return found;
  }

  /** Each log's branches, by ordinal. */
  public List<List<Branch>> logs() {
    return Collections.unmodifiableList(logs);
  }

  public List<Branch> branchesAt(int ordinal) {
    return logs.get(ordinal);
  }

  /** The branches that {@link #entriesAt} lists. */
  public List<Branch> listedAt(int ordinal) {
    return listed(logs.get(ordinal));
  }

  public List<Branch> branches(long unit) {
    int ordinal = ordinalOf(unit);
    return ordinal < 0 ? List.of() : logs.get(ordinal);
  }

  /** A branch of which the entry is a prefix. */
  public @Nullable Branch branchWith(Entry entry) {
    int ordinal = ordinalOf(entry.unit());
    if (ordinal < 0 || entry.size() > sizes.get(ordinal)) {
      return null;
    }
    Branch whole = logs.get(ordinal).size() > 1 ? forkedTips().get(entry) : null;
    if (whole != null) {
      return whole;
    }
    for (Branch branch : logs.get(ordinal)) {
      if (branch.holds(entry.size(), entry.root())) {
        return branch;
      }
    }
    return null;
  }

  /** Whether the entry is the whole of a branch of a forked log. It takes no hashing. */
  public boolean isTip(Entry entry) {
    return forkedTips().containsKey(entry);
  }

  private Map<Entry, Branch> forkedTips() {
    Map<Entry, Branch> known = forkedTips;
    if (known == null) {
      known = new HashMap<>();
      for (int ordinal : forked) {
        for (Branch branch : logs.get(ordinal)) {
          known.put(branch.entry(), branch);
        }
      }
      forkedTips = known;
    }
    return known;
  }

  public boolean holds(Entry entry) {
    return entry.size() == 0 ? entry.root().equals(Merkle.EMPTY) : branchWith(entry) != null;
  }

  /** A log's entries: one for each branch that is listed, or one of size 0. */
  public List<Entry> entriesAt(int ordinal) {
    List<Branch> branches = logs.get(ordinal);
    return switch (branches.size()) {
      case 0 -> List.of(new Entry(unitAt(ordinal), 0, Merkle.EMPTY));
      case 1 -> List.of(branches.getFirst().entry());
      default ->
          forkedEntries.computeIfAbsent(
              ordinal, _ -> listed(branches).stream().map(Branch::entry).toList());
    };
  }

  /** Null unless the unit is revoked. */
  public @Nullable Entry cutOff(long unit) {
    UnitInfo info = roster.unit(unit);
    return info == null ? null : info.cutOff();
  }

  public int entryCountAt(int ordinal) {
    return logs.get(ordinal).size() <= 1 ? 1 : entriesAt(ordinal).size();
  }

  /**
   * Nothing counts in a revoked log but its cut-off, so once that is held, its branch and the
   * longest few others are enough. Hubs that pull what each other lists end with the same ones.
   */
  private List<Branch> listed(List<Branch> branches) {
    List<Branch> leading = branches.size() > MAX_BRANCHES ? leading(branches) : null;
    return leading == null ? branches : leading;
  }

  /** Those few, with the least last. Null unless so many are held, and a cut-off among them. */
  private @Nullable List<Branch> leading(List<Branch> branches) {
    Entry cutOff = branches.size() >= MAX_BRANCHES ? cutOff(branches.getFirst().unit()) : null;
    if (cutOff == null || !holds(cutOff)) {
      return null;
    }
    List<Branch> ranked =
        branches.stream().sorted(Comparator.comparing(Branch::entry, LONGEST_FIRST)).toList();
    Stream<Branch> standing =
        ranked.stream().filter(branch -> branch.holds(cutOff.size(), cutOff.root())).limit(1);
    return Stream.concat(standing, ranked.stream()).distinct().limit(MAX_BRANCHES).toList();
  }

  /** Whether the entry is lacking, and a hub that held it beside all this would list it. */
  public boolean awaits(Entry entry) {
    if (holds(entry)) {
      return false;
    }
    List<Branch> leading = leading(branches(entry.unit()));
    return leading == null || LONGEST_FIRST.compare(entry, leading.getLast().entry()) < 0;
  }

  /** Lends out its state tree, which must not be changed. That costs what has changed lately. */
  public <T> T withTree(Function<StateTree, T> use) {
    RunningTree tree = Objects.requireNonNullElseGet(idleTrees.pollFirst(), RunningTree::new);
    T result = use.apply(tree.of(this));
    idleTrees.offerFirst(tree);
    return result;
  }

  public Frontier frontier() {
    Frontier known = frontier;
    if (known == null) {
      known = withTree(StateTree::frontier);
      frontier = known;
    }
    return known;
  }

  /** The roots that a log's branches have at that size. */
  public List<Hash> rootsAt(long unit, long size) {
    return branches(unit).stream()
        .filter(branch -> branch.size() >= size)
        .map(branch -> branch.rootAt(size))
        .distinct()
        .toList();
  }

  /** Null unless the proof has its frontier's sizes, and all of that frontier is held. */
  public @Nullable Frontier frontierOf(ShortProof proof) {
    SizedFrontier sized = proof.frontier();
    return sized == null ? null : frontierOf(sized, proof.facts().roster(), proof.stateRoot());
  }

  /** The same from those parts of a short proof. */
  public @Nullable Frontier frontierOf(SizedFrontier sized, Entry roster, Hash stateRoot) {
    return rosterBranches.stream()
        .filter(
            branch -> branch.hasPrefix(roster) && sized.spelled().stream().allMatch(this::holds))
        .findFirst()
        .map(branch -> sized.resolve(branch.at(roster.size()), stateRoot, this::rootsAt))
        .orElse(null);
  }
}
