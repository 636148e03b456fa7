package muster.hub.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import muster.protocol.replica.Damage;

/** The ranges known to be unreadable: sorted, disjoint, and a bounded number for each branch. */
final class DamageList {
  /** Past this many, a branch's ranges are joined. Fetching good records again does no harm. */
  private static final int MAX_RANGES_PER_BRANCH = 256;

  private final Contents live;
  private final Runnable onFound;
  private final NavigableSet<Damage> ranges =
      new TreeSet<>(
          Comparator.comparingLong(Damage::unit)
              .thenComparingInt(Damage::branch)
              .thenComparingLong(Damage::from));

  DamageList(Contents live, Runnable onFound) {
    this.live = live;
    this.onFound = onFound;
  }

  synchronized List<Damage> all() {
    return List.copyOf(ranges);
  }

  /** Notes that a snapshot, however old, could not read these records. */
  void report(StoredBranch snapshot, long from, long to) {
    boolean changed = false;
    synchronized (this) {
      for (Damage range : owned(live.log(snapshot.unit()), snapshot, from, to)) {
        changed |= add(range);
      }
    }
    if (changed) {
      onFound.run();
    }
  }

  /** Notes that a snapshot, however old, could read these records after all. */
  void withdraw(StoredBranch snapshot, long from, long to) {
    if (from < to) {
      synchronized (this) {
        owned(live.log(snapshot.unit()), snapshot, from, to).forEach(this::remove);
      }
      onFound.run();
    }
  }

  /** Takes records out of the list. */
  synchronized void remove(Damage mended) {
    for (Damage range : List.copyOf(ofBranch(mended))) {
      if (range.from() < mended.to() && mended.from() < range.to()) {
        ranges.remove(range);
        addIfAny(range, range.from(), mended.from());
        addIfAny(range, mended.to(), range.to());
      }
    }
  }

  /** Runs {@code cutBack}, which may renumber a log's branches, and names its damage anew. */
  synchronized void renumber(long unit, Runnable cutBack) {
    List<StoredBranch> before = live.log(unit);
    cutBack.run();
    List<StoredBranch> after = live.log(unit);
    List<Damage> old = ranges.stream().filter(range -> range.unit() == unit).toList();
    old.forEach(ranges::remove);
    for (Damage range : old) {
      owned(after, before.get(range.branch()), range.from(), range.to()).forEach(this::add);
    }
  }

  /** Which branches of {@code log} own a snapshot's records {@code [from, to)}. */
  private static List<Damage> owned(
      List<StoredBranch> log, StoredBranch snapshot, long from, long to) {
    List<Damage> owned = new ArrayList<>();
    for (StoredBranch branch : log) {
      long first = Math.max(from, branch.forkAt());
      long end = Math.min(to, branch.tree().sharedWith(snapshot.tree()));
      if (first < end) {
        owned.add(new Damage(branch.unit(), branch.id(), first, end));
      }
    }
    return owned;
  }

  private boolean add(Damage found) {
    NavigableSet<Damage> ofBranch = ofBranch(found);
    Damage before = ofBranch.floor(found);
    if (before != null && found.to() <= before.to()) {
      return false;
    }
    boolean joinAll = ofBranch.size() >= MAX_RANGES_PER_BRANCH;
    long from = found.from();
    long to = found.to();
    for (Damage range : List.copyOf(ofBranch)) {
      if (joinAll || (range.from() <= found.to() && found.from() <= range.to())) {
        ranges.remove(range);
        from = Math.min(from, range.from());
        to = Math.max(to, range.to());
      }
    }
    addIfAny(found, from, to);
    return true;
  }

  private void addIfAny(Damage like, long from, long to) {
    if (from < to) {
      ranges.add(new Damage(like.unit(), like.branch(), from, to));
    }
  }

  private NavigableSet<Damage> ofBranch(Damage like) {
    Damage first = new Damage(like.unit(), like.branch(), 0, 0);
    Damage last = new Damage(like.unit(), like.branch(), Long.MAX_VALUE, 0);
    return ranges.subSet(first, true, last, true);
  }
}
