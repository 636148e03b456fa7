package muster.hub.index;

import java.util.ArrayList;
import java.util.List;
import muster.hub.index.kv.StoreException;
import muster.proof.log.Entry;
import muster.protocol.replica.Branch;
import org.jspecify.annotations.Nullable;

/**
 * How much of one unit's log is indexed, and how that lies in the replica's branches. Immutable.
 *
 * @param strands oldest first
 * @param carriers for each strand, a branch that has its records
 * @param branches all of the unit's durable branches
 */
record IndexedLog(long unit, List<Strand> strands, List<Branch> carriers, List<Branch> branches) {
  /** Records of a branch that are not yet indexed, from the end of a strand that may be new. */
  record Gap(Strand strand, Branch branch) {
    long length() {
      return branch.size() - strand.end();
    }

    /** The same, with this id for its strand if that is new. */
    Gap numbered(int unusedId) {
      return strand.id() == Strand.NONE ? new Gap(strand.withId(unusedId), branch) : this;
    }
  }

  /** Fails, as corrupt, if the index has a record that the branches do not. */
  static IndexedLog match(long unit, List<Strand> strands, List<Branch> branches) {
    List<Branch> carriers = new ArrayList<>(strands.size());
    for (Strand strand : strands) {
      carriers.add(carrierOf(strand, branches));
    }
    return new IndexedLog(unit, strands, carriers, branches);
  }

  private static Branch carrierOf(Strand strand, List<Branch> branches) {
    for (Branch branch : branches) {
      if (branch.holds(strand.end(), strand.root())) {
        return branch;
      }
    }
    throw new StoreException("it has records that the replica does not", true, null);
  }

  /**
   * What is left to index, for each branch that has any. A new strand has no id yet. Filling one
   * gap outdates the others.
   */
  List<Gap> gaps() {
    List<Gap> gaps = new ArrayList<>(1);
    for (Branch branch : branches) {
      int carried = carriers.indexOf(branch);
      Strand strand = carried >= 0 ? strands.get(carried) : strandFor(branch);
      if (strand.end() < branch.size()) {
        gaps.add(new Gap(strand, branch));
      }
    }
    return gaps;
  }

  IndexedLog with(Strand strand, Branch carrier) {
    return new IndexedLog(
        unit,
        replaced(strands, indexOf(strand.id()), strand),
        replaced(carriers, indexOf(strand.id()), carrier),
        branches);
  }

  /** The strand on whose branch the entry lies, or null if the entry is not wholly indexed. */
  @Nullable Strand strandWith(Entry entry) {
    for (Strand strand : strands) {
      boolean holds =
          entry.size() == strand.end()
              ? entry.root().equals(strand.root())
              : entry.size() < strand.end()
                  && carrier(strand.id()).holds(entry.size(), entry.root());
      if (holds) {
        return strand;
      }
    }
    return null;
  }

  /** How many of a branch's first records are indexed. */
  long indexedSizeOf(Branch branch) {
    return strandFor(branch).end();
  }

  /** The first {@code size} records of a strand's branch, newest span first. */
  List<Span> path(Strand tip, long size) {
    List<Span> path = new ArrayList<>(1);
    Strand strand = tip;
    long end = size;
    while (true) {
      if (end > strand.start()) {
        path.add(new Span(strand.id(), strand.start(), end));
        end = strand.start();
      }
      if (end == 0) {
        return path;
      }
      strand = strands.get(indexOf(strand.parent()));
    }
  }

  Branch carrier(int strand) {
    return carriers.get(indexOf(strand));
  }

  /** A strand's place in the list, or the list's size if it is new. */
  private int indexOf(int id) {
    int index = 0;
    while (index < strands.size() && strands.get(index).id() != id) {
      index++;
    }
    return index;
  }

  /** The strand that the branch continues, or else an empty one where it leaves them all. */
  private Strand strandFor(Branch branch) {
    int parent = Strand.NONE;
    long start = 0;
    for (Strand strand : strands) {
      long shared = branch.sharedSize(carrier(strand.id()), strand.end());
      if (shared == strand.end()) {
        return strand;
      }
      if (shared > start) {
        parent = strand.id();
        start = shared;
      }
    }
    return new Strand(unit, Strand.NONE, parent, start, start, branch.rootAt(start), 0);
  }

  private static <T> List<T> replaced(List<T> items, int index, T item) {
    if (index == 0 && items.size() <= 1) {
      return List.of(item);
    }
    List<T> copy = new ArrayList<>(items);
    if (index == copy.size()) {
      copy.add(item);
    } else {
      copy.set(index, item);
    }
    return copy;
  }
}
