package muster.protocol.intake;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import muster.proof.log.Entry;
import muster.proof.log.Run;
import muster.proof.log.Sizes;
import muster.protocol.replica.Branch;
import muster.protocol.replica.BranchPrefix;
import muster.protocol.view.Holdings;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.WitnessLog;

/**
 * The part of its holdings that a hub signs for, in inventories and in receipts alike. It shrinks
 * only by records that no valid head covers, so an inventory lists all that any earlier receipt
 * covers, if a unit can count that receipt.
 *
 * <p>Records that came straight from their unit are left out until they are known to have passed
 * between two hubs. Otherwise a hub that cannot pass them on would be no witness to anyone. Two
 * hubs that both have them from the unit do not persuade each other, since neither signs for them.
 */
public final class Listing {
  /** The records {@code [start, end)} of a log, which are left out with any that follow them. */
  private static final class Tail {
    long start;
    long end;
    boolean reviewed;
    private List<Branch> prefix = List.of();

    Tail(long start) {
      this.start = start;
    }

    /** The same list until the log or its start changes, so that it is not hashed again. */
    @SuppressWarnings("ReferenceEquality")
    List<Branch> prefixOf(Branch whole) {
      boolean current =
          !prefix.isEmpty()
              && prefix.getFirst() instanceof BranchPrefix last
              && last.whole() == whole
              && last.size() == start;
      if (!current && start > 0) {
        prefix = List.of(new BranchPrefix(whole, start));
      }
      return prefix;
    }
  }

  private final LogsOnDisk onDisk;
  private final Map<Long, Tail> tails = new HashMap<>();
  private List<WitnessLog> reviewedWitnesses = List.of();
  private boolean grown;

  Listing(LogsOnDisk onDisk) {
    this.onDisk = onDisk;
  }

  /** Whether an entry reaches into records that are left out. */
  public boolean leavesOut(Entry entry) {
    Tail tail = tails.get(entry.unit());
    return tail != null && entry.size() > tail.start;
  }

  /** The ordinals of the logs that are not listed whole. */
  public BitSet shortened() {
    Holdings held = onDisk.stored();
    BitSet ordinals = new BitSet();
    tails.forEach((unit, tail) -> {
      int ordinal = held.ordinalOf(unit);
      if (ordinal >= 0 && held.sizeAt(ordinal) > tail.start) {
        ordinals.set(ordinal);
      }
    });
    held.forked().forEach(ordinals::clear);
    return ordinals;
  }

  /** What an inventory lists now. */
  public Holdings listed() {
    Holdings held = onDisk.stored();
    return held.with(
        shortened(), at -> tailOf(held.unitAt(at)).prefixOf(held.branchesAt(at).getFirst()));
  }

  /** How many records are listed of a log that is {@link #shortened}. */
  public long listedOf(long unit) {
    return tailOf(unit).start;
  }

  private Tail tailOf(long unit) {
    return Objects.requireNonNull(tails.get(unit));
  }

  /** Says whether records that were left out have been listed since the last call. */
  public boolean pollGrown() {
    boolean was = grown;
    grown = false;
    return was;
  }

  /** Lists so many of a log's records. That is always safe, so anyone's word will do. */
  public void listUpTo(long unit, long size) {
    Tail tail = tails.get(unit);
    if (tail != null && size > tail.start) {
      tail.start = size;
      onDisk.mayHaveGrown(unit);
      grown = true;
      if (size >= tail.end) {
        tails.remove(unit);
      }
    }
  }

  /**
   * Lists all that is held. A hub that recovers or settles does so on what it holds, and its
   * inventories must show that, so this goes with every change of its standing.
   */
  public void listAll() {
    grown |= !tails.isEmpty();
    tails.clear();
    onDisk.allMayHaveGrown();
  }

  /** Follows the peers' inventories, and lists forked logs whole. */
  public void review(List<WitnessLog> witnesses) {
    Holdings held = onDisk.holdings();
    List<Sizes> all = new ArrayList<>();
    List<Sizes> news = new ArrayList<>();
    for (int hub = 0; hub < witnesses.size(); hub++) {
      ReceivedInventory newest = witnesses.get(hub).newest();
      if (newest != null) {
        all.add(newest.sizes());
        if (hub >= reviewedWitnesses.size()
            || !witnesses.get(hub).equals(reviewedWitnesses.get(hub))) {
          news.add(newest.sizes());
        }
      }
    }
    reviewedWitnesses = List.copyOf(witnesses);
    for (long unit : List.copyOf(tails.keySet())) {
      int ordinal = held.ordinalOf(unit);
      Tail tail = tailOf(unit);
      if (ordinal < 0 || (!held.forked().isEmpty() && held.branchesAt(ordinal).size() > 1)) {
        tails.remove(unit);
        grown = true;
        onDisk.mayHaveGrown(unit);
      } else {
        listUpTo(unit, longest(tail.reviewed ? news : all, ordinal));
        tail.reviewed = true;
      }
    }
  }

  private static long longest(List<Sizes> listed, int ordinal) {
    long longest = 0;
    for (int i = 0; i < listed.size(); i++) {
      longest = Math.max(longest, listed.get(i).get(ordinal));
    }
    return longest;
  }

  /**
   * A run from its own unit has been stored, or kept beyond a gap.
   *
   * @param sizeBefore how many of that log's records were written before it came
   */
  void fromUnit(Run run, long sizeBefore) {
    // Where one receipt saves a record, there may be no peer to wait for.
    if (run.end() > sizeBefore && onDisk.roster().quorum().receipts() > 1) {
      Tail tail = tails.computeIfAbsent(run.unit(), _ -> new Tail(sizeBefore));
      tail.end = Math.max(tail.end, run.end());
    }
  }

  /** A run has come some other way. One that begins within a tail says nothing of its start. */
  void fromElsewhere(Run run) {
    Tail tail = tails.get(run.unit());
    if (tail != null && run.start() <= tail.start) {
      listUpTo(run.unit(), run.end());
    }
  }
}
