package muster.hub.index;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import muster.proof.log.Entry;
import muster.proof.merge.Revocation;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * A frontier in the index's own terms. It stays true while the index grows.
 *
 * <p>Scopes are cached and replaced many times a second, so a unit with one strand is kept only in
 * flat arrays, which cost the collector nothing.
 */
final class Scope {
  private final Map<Long, UnitScope> withSeveralStrands = new HashMap<>();

  private final Set<Long> lackingCutOff = new HashSet<>();
  private final Map<Long, GrantScope> grants = new HashMap<>();

  // By strand id.
  private long[] units = {};
  private long[] ends = {};
  private long[] standingEnds = {};

  private int[] inUnitOrder = {};
  private int strandCount;
  private final AtomicLong epochGuess = new AtomicLong(Long.MAX_VALUE);

  private final Roster roster;

  /** An empty scope, with room for about so many strands. {@link Scopes} fills it. */
  Scope(Roster roster, int strands) {
    this.roster = roster;
    resize(strands);
  }

  /** Null if the frontier has no record of the unit. */
  @Nullable UnitScope unit(long id) {
    int low = 0;
    for (int high = strandCount; low < high; ) {
      int middle = (low + high) >>> 1;
      if (Long.compareUnsigned(units[inUnitOrder[middle]], id) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < strandCount && units[inUnitOrder[low]] == id ? ownerOf(inUnitOrder[low]) : null;
  }

  /** The sum of the strands' ends: the number of records, or more if logs have forked. */
  long records() {
    return Arrays.stream(ends).sum();
  }

  /** About which epoch the frontier lies in. What one series finds out holds for all. */
  AtomicLong epochGuess() {
    return epochGuess;
  }

  /** The strands that have records in the frontier. */
  int[] strandsInUnitOrder() {
    return Arrays.copyOf(inUnitOrder, strandCount);
  }

  /** The unit of a strand that has records in the frontier. */
  long unitOf(int strand) {
    return units[strand];
  }

  /** All that the frontier has of that unit. */
  UnitScope ownerOf(int strand) {
    UnitScope known = withSeveralStrands.get(units[strand]);
    if (known != null) {
      return known;
    }
    List<Span> all = List.of(new Span(strand, 0, ends[strand]));
    if (standingEnds[strand] == 0) {
      return new UnitScope(units[strand], all, List.of(), List.of());
    }
    List<Span> standing = List.of(new Span(strand, 0, standingEnds[strand]));
    return new UnitScope(units[strand], all, standing, List.of(standing));
  }

  /** Whether the frontier has no other strand of that unit. */
  boolean isAlone(int strand) {
    return withSeveralStrands.isEmpty() || !withSeveralStrands.containsKey(units[strand]);
  }

  /** Whether that unit has more than one standing branch. */
  boolean forked(int strand) {
    return !isAlone(strand) && isForked(units[strand]);
  }

  /** Whether any unit has several strands. */
  boolean hasForks() {
    return !withSeveralStrands.isEmpty();
  }

  boolean isForked(long id) {
    UnitScope unit = withSeveralStrands.get(id);
    return unit != null && unit.branches().size() > 1;
  }

  Roster roster() {
    return roster;
  }

  /** The units of which {@link #lacksCutOff} holds. */
  Set<Long> lackingCutOff() {
    return Collections.unmodifiableSet(lackingCutOff);
  }

  /** Whether that unit is revoked or narrowed at a record that the frontier lacks. */
  boolean lacksCutOff(int strand) {
    return lackingCutOff.contains(units[strand]);
  }

  /** The frontier has the strand's records below this position. */
  long end(int strand) {
    return strand < ends.length ? ends[strand] : 0;
  }

  /** The strand's records below this position are in the frontier, and not excluded. */
  long standingEnd(int strand) {
    return strand < standingEnds.length ? standingEnds[strand] : 0;
  }

  boolean hasGrants() {
    return !grants.isEmpty();
  }

  /** Null if the unit was never limited, or has no record in the frontier. */
  @Nullable GrantScope grantsOf(long unit) {
    return grants.isEmpty() ? null : grants.get(unit);
  }

  /** The same for the unit of a strand. */
  @Nullable GrantScope grantsOn(int strand) {
    return grants.isEmpty() || end(strand) == 0 ? null : grants.get(units[strand]);
  }

  /** The group's records in the series are denied from this position on. */
  long allowedEnd(byte[] series, Group group) {
    GrantScope limits = grantsOn(group.strand());
    return limits == null ? Long.MAX_VALUE : limits.allowedEnd(IndexKeys.parse(series), group);
  }

  boolean denies(Posting record) {
    return record.position() >= allowedEnd(record.series(), record.group());
  }

  void limit(long unit, GrantScope limits) {
    grants.put(unit, limits);
    if (limits.lacksCutOff() && Revocation.of(roster, unit) == null) {
      lackingCutOff.add(unit);
    }
  }

  /** Takes the next unit, which has just this entry, on one strand, and is not revoked. */
  void addStanding(Entry entry, int strand) {
    add(entry.unit(), strand, entry.size());
    standingEnds[strand] = entry.size();
  }

  /** Takes the next unit. Returns false, with nothing changed, unless its entries are indexed. */
  boolean add(IndexedLog log, List<Entry> entries, @Nullable Revocation revocation) {
    UnitScope unit = UnitScope.of(log, entries, revocation);
    if (unit == null) {
      return false;
    }
    unit.all().forEach(span -> add(unit.unit(), span.strand(), span.end()));
    unit.standing().forEach(span -> standingEnds[span.strand()] = span.end());
    if (revocation != null
        && revocation.cutOff().size() > 0
        && unit.standing().stream().allMatch(span -> span.end() < revocation.cutOff().size())) {
      lackingCutOff.add(unit.unit());
    }
    if (unit.all().size() > 1) {
      withSeveralStrands.put(unit.unit(), unit);
    }
    return true;
  }

  private void add(long unit, int strand, long end) {
    if (strand >= units.length) {
      resize(2 * strand + 1);
    }
    inUnitOrder[strandCount++] = strand;
    units[strand] = unit;
    ends[strand] = end;
  }

  private void resize(int strands) {
    units = Arrays.copyOf(units, strands);
    ends = Arrays.copyOf(ends, strands);
    standingEnds = Arrays.copyOf(standingEnds, strands);
    inUnitOrder = Arrays.copyOf(inUnitOrder, strands);
  }
}
