package muster.protocol.sample;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import muster.proof.log.Entry;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import muster.protocol.stripe.Stripe;
import org.jspecify.annotations.Nullable;

/** How far this hub's columns of one branch reach without a gap, and whether another is due. */
final class CodedBranch {
  /** A tail is coded once its branch has not grown for this long. */
  static final long IDLE_MILLIS = 20_000;

  /** Stands in for the size of a log's records until some have been seen. */
  static final double USUAL_RECORD_BYTES = 700;

  private static final int PROBES = 8;

  /** Before this, the branch is left alone. */
  long restUntilMillis;

  /** The stripes that it does not share with its parent, in order. */
  private final List<Stripe> fullStripes = new ArrayList<>();

  private Branch branch;
  private long ownFrom;
  private long lastForkAt;
  private @Nullable Stripe tail;
  private long boundary;
  private long grewAtMillis;
  private double recordBytes = USUAL_RECORD_BYTES;
  private long probedRecords;

  CodedBranch(Branch branch, long nowMillis) {
    this.branch = branch;
    this.restUntilMillis = nowMillis;
    this.grewAtMillis = nowMillis;
  }

  Branch branch() {
    return branch;
  }

  /** The records before this are counted with another branch. */
  long ownFrom() {
    return ownFrom;
  }

  /** Where the first stripe starts of which this hub has no full column. */
  long boundary() {
    return boundary;
  }

  /** The first position that no column here covers. */
  long codedTo() {
    return tail == null ? boundary : tail.to();
  }

  /** The shortest prefix that has that record and is on no other branch here. */
  Entry prefixWith(long position) {
    long size = Math.min(branch.size(), Math.max(position, lastForkAt) + 1);
    return new Entry(branch.unit(), size, branch.rootAt(size));
  }

  int codedStripes() {
    return fullStripes.size() + (tail != null && tail.to() > ownFrom ? 1 : 0);
  }

  /** One of the {@link #codedStripes}, by its place among them. */
  Stripe codedStripe(int index) {
    return index < fullStripes.size() ? fullStripes.get(index) : Objects.requireNonNull(tail);
  }

  /** How many stripes of its own it has at that size; those not yet coded are estimated. */
  long stripes(long records) {
    double bytes = Math.max(0, records - Math.max(boundary, ownFrom)) * recordBytes;
    return fullStripes.size() + (long) Math.ceil(bytes / Stripe.FULL_BYTES);
  }

  /** Takes the branch as it is now, among all that are coded of its log. */
  void observe(Branch newest, List<Branch> all, long nowMillis) {
    if (newest.size() != branch.size()) {
      grewAtMillis = nowMillis;
    }
    branch = newest;
    ownFrom = 0;
    lastForkAt = newest.forkAt();
    for (Branch other : all) {
      if (other.id() == newest.parent()) {
        ownFrom = newest.forkAt();
      } else if (other.parent() == newest.id()) {
        lastForkAt = Math.max(lastForkAt, other.forkAt());
      }
    }
  }

  /** Goes on through those of the log's stripes, by their starts, that are on this branch. */
  void advance(Map<Long, List<Stripe>> kept) {
    tail = next(kept);
    while (tail != null && tail.isFull()) {
      if (tail.to() > ownFrom) {
        fullStripes.add(tail);
      }
      boundary = tail.to();
      probedRecords = 0;
      tail = next(kept);
    }
  }

  void rewind() {
    boundary = 0;
    fullStripes.clear();
    tail = null;
  }

  /** Whether a full stripe seems to lie past the boundary, going by the sizes of a few records. */
  boolean hasFullStripe(RandomGenerator random) {
    long records = branch.size() - boundary;
    if (records >= Math.max(4, 4 * probedRecords)) {
      probedRecords = records;
      try {
        recordBytes =
            random
                .longs(PROBES, boundary, branch.size())
                .map(at -> branch.recordBytes(at) + 2)
                .average()
                .orElseThrow();
      } catch (DamagedException _) {
        return false;
      }
    }
    return seemsToHaveFullStripe();
  }

  /** The same with no new look at any record. */
  boolean seemsToHaveFullStripe() {
    return (branch.size() - boundary) * recordBytes >= Stripe.FULL_BYTES;
  }

  /** Corrects the estimate with a stripe that has been read. */
  void measured(Stripe stripe) {
    probedRecords = stripe.to() - stripe.from();
    // Erring low saves reading the stripe again only to find it a few records short.
    recordBytes = 0.98 * stripe.bytes() / probedRecords;
  }

  boolean hasIdleTail(long nowMillis) {
    return branch.size() > codedTo() && nowMillis - grewAtMillis >= IDLE_MILLIS;
  }

  private @Nullable Stripe next(Map<Long, List<Stripe>> kept) {
    return kept.getOrDefault(boundary, List.of()).stream()
        .filter(stripe -> branch.holds(stripe.to(), stripe.root()))
        .max(Comparator.comparingLong(Stripe::to))
        .orElse(null);
  }
}
