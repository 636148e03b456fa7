package muster.hub.index.scope;

import io.netty.util.collection.IntObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import muster.hub.index.format.Fold;
import muster.hub.index.format.Group;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.IndexedLog;
import muster.hub.index.format.Posting;
import muster.hub.index.format.Span;
import muster.proof.log.Entry;
import muster.proof.log.UnitId;
import muster.proof.merge.Revocation;
import muster.proof.roster.Roster;
import muster.proof.roster.WriteGrant;
import org.jspecify.annotations.Nullable;

/**
 * A frontier in the index's own terms. It stays true while the index grows.
 *
 * <p>Scopes are cached and replaced many times a second, so a unit with one segment is kept only in
 * flat arrays, which cost the collector nothing.
 */
public final class Scope {
  /** With more tallies, looking up every unit is quicker than sorting. */
  private static final int MAX_SORTED = 2_000;

  private final Map<Long, UnitScope> withSeveralSegments = new HashMap<>();

  private final Set<Long> lackingCutOff = new HashSet<>();
  private final Map<Long, GrantScope> grants = new HashMap<>();

  // By segment id.
  private long[] units = {};
  private long[] ends = {};
  private long[] standingEnds = {};

  private int[] inUnitOrder = {};
  private int segmentCount;
  private final AtomicLong epochGuess = new AtomicLong(Long.MAX_VALUE);

  private final Roster roster;
  private @Nullable Scope withoutPending;
  private @Nullable Scope withPending;

  /** An empty scope, with room for about so many segments. {@link Scopes} fills it. */
  Scope(Roster roster, int segments) {
    this.roster = roster;
    resize(segments);
  }

  /** Null if the frontier has no record of the unit. */
  public @Nullable UnitScope unit(long id) {
    int low = 0;
    for (int high = segmentCount; low < high; ) {
      int middle = (low + high) >>> 1;
      if (Long.compareUnsigned(units[inUnitOrder[middle]], id) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < segmentCount && units[inUnitOrder[low]] == id ? ownerOf(inUnitOrder[low]) : null;
  }

  /** The sum of the segments' ends: the number of records, or more if logs have forked. */
  public long records() {
    return Arrays.stream(ends).sum();
  }

  /** About which epoch the frontier lies in. What one series finds out holds for all. */
  public AtomicLong epochGuess() {
    return epochGuess;
  }

  /** The segments that have records in the frontier. */
  public int[] segmentsInUnitOrder() {
    return Arrays.copyOf(inUnitOrder, segmentCount);
  }

  /** The unit of a segment that has records in the frontier. */
  public long unitOf(int segment) {
    return units[segment];
  }

  /** All that the frontier has of that unit. */
  public UnitScope ownerOf(int segment) {
    UnitScope known = withSeveralSegments.get(units[segment]);
    if (known != null) {
      return known;
    }
    List<Span> all = List.of(new Span(segment, 0, ends[segment]));
    if (standingEnds[segment] == 0) {
      return new UnitScope(units[segment], all, List.of(), List.of());
    }
    List<Span> standing = List.of(new Span(segment, 0, standingEnds[segment]));
    return new UnitScope(units[segment], all, standing, List.of(standing));
  }

  /** Whether the frontier has no other segment of that unit. */
  public boolean isAlone(int segment) {
    return withSeveralSegments.isEmpty() || !withSeveralSegments.containsKey(units[segment]);
  }

  /** Whether that unit has more than one standing branch. */
  public boolean forked(int segment) {
    return !isAlone(segment) && isForked(units[segment]);
  }

  /** Whether any unit has several segments. */
  public boolean hasForks() {
    return !withSeveralSegments.isEmpty();
  }

  public boolean isForked(long id) {
    UnitScope unit = withSeveralSegments.get(id);
    return unit != null && unit.branches().size() > 1;
  }

  public Roster roster() {
    return roster;
  }

  /** The units of which {@link #lacksCutOff} holds. */
  public Set<Long> lackingCutOff() {
    return Collections.unmodifiableSet(lackingCutOff);
  }

  /** Whether that unit is revoked or narrowed at a record that the frontier lacks. */
  public boolean lacksCutOff(int segment) {
    return lackingCutOff.contains(units[segment]);
  }

  /** The frontier has the segment's records below this position. */
  public long end(int segment) {
    return segment < ends.length ? ends[segment] : 0;
  }

  /** The segment's records below this position are in the frontier, and not excluded. */
  public long standingEnd(int segment) {
    return segment < standingEnds.length ? standingEnds[segment] : 0;
  }

  /** Whether it was made by {@link #withPending}, and gives some unit a further grant. */
  public boolean countsPending() {
    return withoutPending != null;
  }

  /** The scope that has only the units' real grants. */
  public Scope withoutPending() {
    return withoutPending == null ? this : withoutPending;
  }

  /** A full scope, with each unit's {@link Roster#pendingGrant}. */
  public synchronized Scope withPending() {
    if (withPending == null) {
      withPending = roster.hasPendingGrants() ? copy(true, this::withPendingGrant) : this;
    }
    return withPending;
  }

  private GrantScope withPendingGrant(long id, GrantScope limits) {
    WriteGrant pending = roster.pendingGrant(id);
    return pending == null ? limits : limits.with(pending, Objects.requireNonNull(unit(id)).all());
  }

  private Scope copy(boolean pending, BiFunction<Long, GrantScope, GrantScope> otherGrants) {
    Scope copy = new Scope(roster, 0);
    copy.withoutPending = pending ? this : null;
    copy.withSeveralSegments.putAll(withSeveralSegments);
    copy.lackingCutOff.addAll(lackingCutOff);
    copy.units = units;
    copy.ends = ends;
    copy.standingEnds = standingEnds;
    copy.inUnitOrder = inUnitOrder;
    copy.segmentCount = segmentCount;
    copy.grants.putAll(grants);
    copy.grants.replaceAll(otherGrants);
    return copy;
  }

  public boolean hasGrants() {
    return !grants.isEmpty();
  }

  /** Null if the unit was never limited, or has no record in the frontier. */
  public @Nullable GrantScope grantsOf(long unit) {
    return grants.isEmpty() ? null : grants.get(unit);
  }

  /** The same for the unit of a segment. */
  public @Nullable GrantScope grantsOn(int segment) {
    return grants.isEmpty() || end(segment) == 0 ? null : grants.get(units[segment]);
  }

  /** The group's records in the series are denied from this position on. */
  public long allowedEnd(byte[] series, Group group) {
    GrantScope limits = grantsOn(group.segment());
    return limits == null ? Long.MAX_VALUE : limits.allowedEnd(IndexKeys.parse(series), group);
  }

  public List<Fold.Tally> talliesInUnitOrder(Fold fold) {
    IntObjectMap<Fold.Tally> bySegment = fold.bySegment();
    List<Fold.Tally> inOrder = new ArrayList<>(bySegment.size());
    if (bySegment.size() > MAX_SORTED && !hasForks()) {
      for (int segment : segmentsInUnitOrder()) {
        Fold.Tally tally = bySegment.get(segment);
        if (tally != null) {
          inOrder.add(tally);
        }
      }
      return inOrder;
    }
    long[] keys = new long[bySegment.size()];
    int count = 0;
    for (Fold.Tally tally : fold.tallies()) {
      long ordinal = UnitId.ordinal(unitOf(tally.segment()));
      keys[count++] = ordinal << Integer.SIZE | tally.segment();
    }
    Arrays.sort(keys);

    for (long key : keys) {
      inOrder.add(bySegment.get((int) key));
    }
    return inOrder;
  }

  public boolean denies(Posting record) {
    return record.position() >= allowedEnd(record.series(), record.group());
  }

  void limit(long unit, GrantScope limits) {
    grants.put(unit, limits);
    if (limits.lacksCutOff() && Revocation.of(roster, unit) == null) {
      lackingCutOff.add(unit);
    }
  }

  /** Takes the next unit, which has just this entry, on one segment, and is not revoked. */
  void addStanding(Entry entry, int segment) {
    add(entry.unit(), segment, entry.size());
    standingEnds[segment] = entry.size();
  }

  /** Takes the next unit. Returns false, with nothing changed, unless its entries are indexed. */
  boolean add(IndexedLog log, List<Entry> entries, @Nullable Revocation revocation) {
    UnitScope unit = UnitScope.of(log, entries, revocation);
    if (unit == null) {
      return false;
    }
    unit.all().forEach(span -> add(unit.unit(), span.segment(), span.end()));
    unit.standing().forEach(span -> standingEnds[span.segment()] = span.end());
    if (revocation != null
        && revocation.cutOff().size() > 0
        && unit.standing().stream().allMatch(span -> span.end() < revocation.cutOff().size())) {
      lackingCutOff.add(unit.unit());
    }
    if (unit.all().size() > 1) {
      withSeveralSegments.put(unit.unit(), unit);
    }
    return true;
  }

  private void add(long unit, int segment, long end) {
    if (segment >= units.length) {
      resize(2 * segment + 1);
    }
    inUnitOrder[segmentCount++] = segment;
    units[segment] = unit;
    ends[segment] = end;
  }

  private void resize(int segments) {
    units = Arrays.copyOf(units, segments);
    ends = Arrays.copyOf(ends, segments);
    standingEnds = Arrays.copyOf(standingEnds, segments);
    inUnitOrder = Arrays.copyOf(inUnitOrder, segments);
  }
}
