package muster.proof.merge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import muster.proof.log.UnitId;

/**
 * The counted records of one sum. Each of a forked or revoked unit is a piece, and so is each copy.
 * A unit's other records can be lost only from the end, and are one piece together.
 */
public final class SumPieces {
  static final Comparator<Part> IN_ORDER =
      Comparator.comparingInt((Part piece) -> UnitId.ordinal(piece.unit()))
          .thenComparingLong(Part::position)
          .thenComparingLong(Part::timeMillis)
          .thenComparing(Part::sum);

  private final Succession succession;
  private final Map<Long, List<Part>> single = new HashMap<>();
  private final Map<Long, Part> joined = new HashMap<>();
  private final Set<Long> forkedUnits = new HashSet<>();

  public SumPieces(Succession succession) {
    this.succession = succession;
  }

  /** If not, the unit's whole part may be added in place of its records. */
  public boolean needsRecords(long unit, boolean forked) {
    return isSingle(unit, 0, forked);
  }

  /** {@code forked} is whether the record's unit has several standing branches. */
  public void add(Part record, boolean forked) {
    if (forked) {
      forkedUnits.add(record.unit());
    }
    if (isSingle(record.unit(), record.position(), forked)) {
      single.computeIfAbsent(record.unit(), _ -> new ArrayList<>()).add(record);
    } else {
      joined.merge(record.unit(), record, Part::plus);
    }
  }

  /** Whether records may still join the unit's below those that it has. */
  boolean isOpenFork(long unit) {
    return forkedUnits.contains(unit) && !succession.isRevoked(unit);
  }

  /** In no order. */
  Stream<Part> of(long unit) {
    return Stream.concat(
        single.getOrDefault(unit, List.of()).stream(), Stream.ofNullable(joined.get(unit)));
  }

  /** The pieces of revoked and forked units, and the copies. */
  Stream<Part> singles() {
    return single.values().stream().flatMap(List::stream);
  }

  /** The copies in the logs of the later holders of a unit's name, oldest first. */
  Stream<Part> copiesAfter(long unit) {
    return single.keySet().stream()
        .filter(heir -> succession.predecessors(heir).contains(unit))
        .flatMap(this::of)
        .filter(piece -> succession.isCopy(piece.unit(), piece.position()))
        .sorted(IN_ORDER);
  }

  private boolean isSingle(long unit, long position, boolean forked) {
    return forked || succession.isRevoked(unit) || succession.isCopy(unit, position);
  }
}
