package muster.proof.legacy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.proof.log.Entry;
import muster.proof.log.UnitId;
import muster.proof.merge.Part;
import org.jspecify.annotations.Nullable;

/**
 * The counted records of one sum. Each of a forked or revoked unit is a piece, and so is each copy.
 * A unit's other records are joined into pieces that end where a correction stopped reading.
 */
public final class SumPieces {
  static final Comparator<Part> IN_ORDER =
      Comparator.comparingInt((Part piece) -> UnitId.ordinal(piece.unit()))
          .thenComparingLong(Part::position)
          .thenComparingLong(Part::timeMillis)
          .thenComparing(Part::sum);

  /** The records of one unit between two ends. */
  private static final class Stretch {
    @Nullable Part joined;
    @Nullable Part oldest;

    void add(Part record) {
      joined = joined == null ? record : joined.plus(record);
      oldest = oldest == null || record.timeMillis() < oldest.timeMillis() ? record : oldest;
    }
  }

  private record OnBranches(Part record, List<Integer> branches) {}

  private record Forked(Fork fork, List<OnBranches> records) {}

  private final Succession succession;
  private final Map<Long, List<Part>> single = new HashMap<>();

  /** Each unit's stretches, by the last position that they may have. */
  private final Map<Long, NavigableMap<Long, Stretch>> stretches = new HashMap<>();

  /** Corrections in the places of copies, which were made after those copies' unit was revoked. */
  private final List<BatchStart> inPlaceOfCopies = new ArrayList<>();

  private final Map<Long, Forked> forked = new HashMap<>();
  private final List<OnBranches> outranked = new ArrayList<>();
  private boolean hasExcluded;

  SumPieces(Succession succession, Map<BatchStart, SeenSum> seenBy) {
    this.succession = succession;
    seenBy.forEach((correction, seen) -> {
      seen.parts().forEach(part -> stretchesOf(part.unit()).put(part.position(), new Stretch()));
      if (succession.isCopy(correction.unit(), correction.position())
          && seen.revoked().contains(succession.origin(correction.unit(), correction.position()))) {
        inPlaceOfCopies.add(correction);
      }
    });
  }

  /** Takes a record of a unit that has several branches, with the indexes of those that have it. */
  public void add(Part record, Fork fork, List<Integer> branches) {
    forked
        .computeIfAbsent(record.unit(), _ -> new Forked(fork, new ArrayList<>()))
        .records()
        .add(new OnBranches(record, branches));
    add(record);
  }

  /** Takes the records in any order. */
  public void add(Part record) {
    long unit = record.unit();
    if (forked.containsKey(unit)
        || succession.isRevoked(unit)
        || succession.isCopy(unit, record.position())) {
      single.computeIfAbsent(unit, _ -> new ArrayList<>()).add(record);
    } else {
      Objects.requireNonNull(stretchesOf(unit).ceilingEntry(record.position()))
          .getValue()
          .add(record);
    }
  }

  /** Takes a record that would count, but for one with its request id on another branch. */
  public void addOutranked(Part record, List<Integer> branches) {
    outranked.add(new OnBranches(record, branches));
  }

  /** The outranked records that a correction did not read, of open forks that add to the sum. */
  Stream<Part> outrankedBeyond(SeenSum seen) {
    return outranked.stream()
        .filter(one -> isOpenFork(one.record().unit()))
        .filter(one ->
            !isWithin(seen.entriesOf(one.record().unit()), one.record().position(), one.branches()))
        .map(OnBranches::record);
  }

  /** Notes that a revocation excludes a record of the sum. */
  public void addExcluded() {
    hasExcluded = true;
  }

  boolean hasExcluded() {
    return hasExcluded;
  }

  /** Whether records may still join the unit's below those that it has. */
  boolean isOpenFork(long unit) {
    return forked.containsKey(unit) && !succession.isRevoked(unit);
  }

  /** Whether a branch of its forked unit begins with the entry. */
  boolean includes(Entry entry) {
    return !branchesWith(entry).isEmpty();
  }

  /**
   * Whether one of these entries of a forked unit has the record that those branches have there.
   */
  boolean isWithin(List<Entry> entries, long position, List<Integer> branches) {
    return entries.stream()
        .filter(entry -> forked.containsKey(entry.unit()) && position < entry.size())
        .anyMatch(entry -> !Collections.disjoint(branchesWith(entry), branches));
  }

  /** The records of a forked unit, by whether they lie within one of these entries of it. */
  Map<Boolean, List<Part>> splitBy(long unit, List<Entry> entries) {
    Map<Integer, Long> sizes = new HashMap<>();
    for (Entry entry : entries) {
      branchesWith(entry).forEach(branch -> sizes.merge(branch, entry.size(), Math::max));
    }
    return Objects.requireNonNull(forked.get(unit)).records().stream()
        .collect(
            Collectors.partitioningBy(
                one ->
                    one.branches().stream()
                        .anyMatch(
                            branch -> one.record().position() < sizes.getOrDefault(branch, 0L)),
                Collectors.mapping(OnBranches::record, Collectors.toList())));
  }

  private List<Integer> branchesWith(Entry entry) {
    return Objects.requireNonNull(forked.get(entry.unit())).fork().branchesWith(entry);
  }

  /** In no order. */
  Stream<Part> of(long unit) {
    return Stream.concat(
        single.getOrDefault(unit, List.of()).stream(),
        stretchesOf(unit).values().stream().flatMap(one -> Stream.ofNullable(one.joined)));
  }

  /** The pieces of revoked and forked units, and the copies. */
  Stream<Part> singles() {
    return single.values().stream().flatMap(List::stream);
  }

  /** Of each piece, a record that has its earliest time. */
  Stream<Part> oldest() {
    return Stream.concat(
        singles(),
        stretches.values().stream()
            .flatMap(unit -> unit.values().stream())
            .flatMap(one -> Stream.ofNullable(one.oldest)));
  }

  /** The copies in the logs of the later holders of a unit's name, oldest first. */
  Stream<Part> copiesAfter(long unit) {
    return single.keySet().stream()
        .filter(heir -> succession.predecessors(heir).contains(unit))
        .flatMap(this::of)
        .filter(piece -> succession.isCopy(piece.unit(), piece.position()))
        .filter(piece -> !isPastShortCarry(piece))
        .sorted(IN_ORDER);
  }

  /**
   * Whether a record is surely no copy, though the marks may say so: a restore has cut the carry
   * short, and the unit has written on. On a fork, another branch may have all the copies.
   */
  boolean isPastShortCarry(Part record) {
    return inPlaceOfCopies.stream()
        .filter(correction -> correction.unit() == record.unit())
        .anyMatch(correction ->
            forked.containsKey(record.unit())
                ? record.position() == correction.position()
                    && record.sum().toString().equals(correction.amount())
                : record.position() >= correction.position());
  }

  private NavigableMap<Long, Stretch> stretchesOf(long unit) {
    return stretches.computeIfAbsent(
        unit, _ -> new TreeMap<>(Map.of(Long.MAX_VALUE, new Stretch())));
  }
}
