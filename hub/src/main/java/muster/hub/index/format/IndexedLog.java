package muster.hub.index.format;

import java.util.ArrayList;
import java.util.List;
import muster.hub.index.kv.StoreException;
import muster.proof.log.Entry;
import muster.protocol.replica.Branch;
import org.jspecify.annotations.Nullable;

/**
 * How much of one unit's log is indexed, and how that lies in the replica's branches. Immutable.
 *
 * @param segments oldest first
 * @param carriers for each segment, a branch that has its records
 * @param branches all of the unit's durable branches
 */
public record IndexedLog(
    long unit, List<BranchSegment> segments, List<Branch> carriers, List<Branch> branches) {
  /** Records of a branch that are not yet indexed, from the end of a segment that may be new. */
  public record Gap(BranchSegment segment, Branch branch) {
    public long length() {
      return branch.size() - segment.end();
    }

    /** The same, with this id for its segment if that is new. */
    public Gap numbered(int unusedId) {
      return segment.id() == BranchSegment.NONE ? new Gap(segment.withId(unusedId), branch) : this;
    }
  }

  /** Fails, as corrupt, if the index has a record that the branches do not. */
  public static IndexedLog match(long unit, List<BranchSegment> segments, List<Branch> branches) {
    List<Branch> carriers = new ArrayList<>(segments.size());
    for (BranchSegment segment : segments) {
      carriers.add(carrierOf(segment, branches));
    }
    return new IndexedLog(unit, segments, carriers, branches);
  }

  private static Branch carrierOf(BranchSegment segment, List<Branch> branches) {
    for (Branch branch : branches) {
      if (branch.holds(segment.end(), segment.root())) {
        return branch;
      }
    }
    throw new StoreException("it has records that the replica does not", true, null);
  }

  /**
   * What is left to index, for each branch that has any. A new segment has no id yet. Filling one
   * gap outdates the others.
   */
  public List<Gap> gaps() {
    List<Gap> gaps = new ArrayList<>(1);
    for (Branch branch : branches) {
      int carried = carriers.indexOf(branch);
      BranchSegment segment = carried >= 0 ? segments.get(carried) : segmentFor(branch);
      if (segment.end() < branch.size()) {
        gaps.add(new Gap(segment, branch));
      }
    }
    return gaps;
  }

  public IndexedLog with(BranchSegment segment, Branch carrier) {
    return new IndexedLog(
        unit,
        replaced(segments, indexOf(segment.id()), segment),
        replaced(carriers, indexOf(segment.id()), carrier),
        branches);
  }

  /** The segment on whose branch the entry lies, or null if the entry is not wholly indexed. */
  public @Nullable BranchSegment segmentWith(Entry entry) {
    for (BranchSegment segment : segments) {
      boolean holds =
          entry.size() == segment.end()
              ? entry.root().equals(segment.root())
              : entry.size() < segment.end()
                  && carrier(segment.id()).holds(entry.size(), entry.root());
      if (holds) {
        return segment;
      }
    }
    return null;
  }

  /** How many of a branch's first records are indexed. */
  public long indexedSizeOf(Branch branch) {
    return segmentFor(branch).end();
  }

  /** The first {@code size} records of a segment's branch, newest span first. */
  public List<Span> path(BranchSegment tip, long size) {
    List<Span> path = new ArrayList<>(1);
    BranchSegment segment = tip;
    long end = size;
    while (true) {
      if (end > segment.start()) {
        path.add(new Span(segment.id(), segment.start(), end));
        end = segment.start();
      }
      if (end == 0) {
        return path;
      }
      segment = segments.get(indexOf(segment.parent()));
    }
  }

  public Branch carrier(int segment) {
    return carriers.get(indexOf(segment));
  }

  /** A segment's place in the list, or the list's size if it is new. */
  private int indexOf(int id) {
    int index = 0;
    while (index < segments.size() && segments.get(index).id() != id) {
      index++;
    }
    return index;
  }

  /** The segment that the branch continues, or else an empty one where it leaves them all. */
  private BranchSegment segmentFor(Branch branch) {
    int parent = BranchSegment.NONE;
    long start = 0;
    for (BranchSegment segment : segments) {
      long shared = branch.sharedSize(carrier(segment.id()), segment.end());
      if (shared == segment.end()) {
        return segment;
      }
      if (shared > start) {
        parent = segment.id();
        start = shared;
      }
    }
    return new BranchSegment(
        unit, BranchSegment.NONE, parent, start, start, branch.rootAt(start), 0);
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
