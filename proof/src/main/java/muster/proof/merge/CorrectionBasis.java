package muster.proof.merge;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds what a correction saw among the records that count now. A copy passes for its original. */
final class CorrectionBasis {
  private final BatchStart correction;
  private final SeenSum seen;
  private final SumPieces pieces;
  private final Succession succession;

  /** How far along each log it saw. */
  private final Map<Long, Long> reach = new HashMap<>();

  /** How far along each log those records go that count now, and that it surely saw. */
  private final Map<Long, Long> confirmed = new HashMap<>();

  /** Units that now have records within its reach which it did not see. */
  private final Set<Long> mixed = new HashSet<>();

  private boolean holds = true;
  private boolean missedOlder;

  CorrectionBasis(BatchStart correction, SeenSum seen, SumPieces pieces, Succession succession) {
    this.correction = correction;
    this.seen = seen;
    this.pieces = pieces;
    this.succession = succession;
    seen.parts().forEach(this::find);
    holds &= seen.revoked().isEmpty() || pieces.singles().noneMatch(this::hasReturned);
    missedOlder |=
        pieces.oldest().anyMatch(one -> isOlder(one) && !reaches(one.unit(), one.position()));
  }

  /** Whether all that counted for it still counts, and nothing that was excluded does. */
  boolean holds() {
    return holds;
  }

  /** Whether a record counts that it did not see, and that its true amount may have included. */
  boolean missedOlder() {
    return missedOlder;
  }

  /** Whether it went as far along that log. On a fork it may have gone another way. */
  boolean reaches(BatchStart start) {
    return reaches(start.unit(), start.position());
  }

  boolean surelySaw(BatchStart start) {
    return reaches(start) && !mixed.contains(start.unit());
  }

  /** Whether records count that an earlier correction saw, and that were lost for this one. */
  boolean missed(CorrectionBasis earlier) {
    return earlier.confirmed.entrySet().stream()
        .anyMatch(end -> !reaches(end.getKey(), end.getValue()));
  }

  private void find(Part part) {
    long unit = part.unit();
    List<Part> found =
        new ArrayList<>(
            pieces.of(unit).filter(piece -> piece.position() <= part.position()).toList());
    long lacking = part.count() - found.stream().mapToLong(Part::count).sum();
    if (lacking > 0 && !seen.revoked().contains(unit)) {
      pieces.copiesAfter(unit).limit(lacking).forEach(found::add);
    }
    reach.merge(unit, part.position(), Math::max);
    found.forEach(piece -> reach.merge(piece.unit(), piece.position(), Math::max));
    int itself = correction.unit() == unit && reaches(correction) ? 1 : 0;
    if (lacking + itself < 0) {
      mixed.add(unit);
    }
    List<Part> likely = found;
    if (lacking < 0 && pieces.isOpenFork(unit)) {
      found.sort(likeliestSeenFirst(part));
      likely = found.subList(0, (int) part.count());
      missedOlder |= found.stream().skip(part.count()).anyMatch(this::isOlder);
    }
    boolean whole = addsUpTo(part, likely);
    holds &= whole;
    if (whole || succession.isRevoked(unit)) {
      found.forEach(piece -> confirmed.merge(piece.unit(), piece.position(), Math::max));
    }
  }

  private static boolean addsUpTo(Part part, List<Part> found) {
    Part last = found.stream().max(SumPieces.IN_ORDER).orElse(null);
    return last != null
        && last.timeMillis() == part.timeMillis()
        && found.stream()
            .reduce(Part::plus)
            .filter(all -> all.count() == part.count() && all.sum().equals(part.sum()))
            .isPresent();
  }

  /** Another branch has added records since. The part names its last, and the rest came first. */
  private Comparator<Part> likeliestSeenFirst(Part part) {
    return Comparator.comparing(this::mayBeItself)
        .thenComparing(
            one -> one.position() != part.position() || one.timeMillis() != part.timeMillis())
        .thenComparingLong(Part::timeMillis)
        .thenComparing(SumPieces.IN_ORDER);
  }

  private boolean mayBeItself(Part record) {
    return record.unit() == correction.unit()
        && record.position() == correction.position()
        && record.sum().equals(new BigInteger(correction.amount()));
  }

  private boolean isOlder(Part record) {
    return record.timeMillis() < seen.countMillis();
  }

  private boolean hasReturned(Part piece) {
    return !reaches(piece.unit(), piece.position())
        && succession.mayStemFrom(seen.revoked(), piece.unit(), piece.position());
  }

  boolean reaches(long unit, long position) {
    return reach.getOrDefault(unit, -1L) >= position;
  }
}
