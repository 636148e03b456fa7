package muster.proof.legacy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import muster.proof.log.Entry;
import muster.proof.merge.Part;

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
    // The retry that counts in its place may be dated later.
    missedOlder |= pieces.outrankedBeyond(seen).anyMatch(this::isOlder);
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

  /** {@code branches} are those of its unit that have the start. */
  boolean surelySaw(BatchStart start, List<Integer> branches) {
    long unit = start.unit();
    return reaches(start)
        && (!mixed.contains(unit)
            || pieces.isWithin(seen.entriesOf(unit), start.position(), branches));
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
    boolean whole = addsUpTo(part, pieces.isOpenFork(unit) ? seenOnFork(part, found) : found);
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

  /**
   * The records of the entries that it read. If none of those is lost and the count is as it was,
   * any other record is a retry that counts in place of one.
   */
  private List<Part> seenOnFork(Part part, List<Part> found) {
    List<Entry> read = seen.entriesOf(part.unit());
    if (found.size() == part.count() && read.stream().allMatch(pieces::includes)) {
      return found;
    }
    Map<Boolean, List<Part>> byRead = pieces.splitBy(part.unit(), read);
    missedOlder |= byRead.getOrDefault(false, List.of()).stream().anyMatch(this::isOlder);
    return byRead.getOrDefault(true, List.of());
  }

  private boolean isOlder(Part record) {
    return seen.time().isAfter(record);
  }

  private boolean hasReturned(Part piece) {
    return !reaches(piece.unit(), piece.position())
        && !pieces.isPastShortCarry(piece)
        && succession.mayStemFrom(seen.revoked(), piece.unit(), piece.position());
  }

  boolean reaches(long unit, long position) {
    return reach.getOrDefault(unit, -1L) >= position;
  }
}
