package muster.proof.merge;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import muster.proof.crypto.Hash;
import muster.proof.log.SheetRow;
import muster.proof.log.SheetVersion;
import org.jspecify.annotations.Nullable;

/**
 * Which version of a sheet counts.
 *
 * @param candidates in the order in which they were given
 * @param current the candidate that gives the parts; null if there is none
 */
public record SheetChoice(List<Report> candidates, @Nullable Report current, Set<Hash> parts) {
  /** From each branch's last sheet record, leaving out those that a sheet record supersedes. */
  public static SheetChoice among(List<Report> lasts, QueryVersion version) {
    // Whoever follows the version of a return may know only its first import.
    List<Report> candidates =
        lasts.stream()
            .filter(one ->
                (version != QueryVersion.V1 && sheetOf(one).isReturn())
                    || lasts.stream()
                        .noneMatch(
                            other -> follows(other, one) && Report.RANK.compare(other, one) > 0))
            .toList();
    if (candidates.isEmpty()) {
      return new SheetChoice(candidates, null, Set.of());
    }
    Comparator<Report> unfollowed =
        Comparator.comparing(one -> candidates.stream().noneMatch(other -> follows(other, one)));
    Report winner = Collections.max(candidates, unfollowed.thenComparing(Report.RANK));
    Report current =
        candidates.stream().filter(one -> agree(one, winner)).min(Report.RANK).orElseThrow();
    return new SheetChoice(
        candidates, current, sheetOf(current).parts().stream().collect(Collectors.toSet()));
  }

  public static SheetVersion sheetOf(Report sheetRecord) {
    return Objects.requireNonNull(sheetRecord.details().sheet());
  }

  public boolean counts(SheetRow row) {
    return parts.contains(row.part());
  }

  /** Whether the current record lists a part that another unit has rows of, as after a carry. */
  public boolean inherits(SheetRow row, long writer) {
    return counts(row) && Objects.requireNonNull(current).id().unit() != writer;
  }

  /** Whether the current record lists a part, and is of the unit that wrote this row of it. */
  public boolean listsOwn(SheetRow row, long writer) {
    return counts(row) && !inherits(row, writer);
  }

  /** Not so if the sheet is undone, or if the row at this place may be of its next version. */
  public boolean mayHaveDropped(long unit, long position) {
    return current != null
        && !parts.isEmpty()
        && (current.id().unit() != unit || current.id().position() > position);
  }

  /** The candidates with the version that counts. */
  public List<Report> agreeing() {
    return candidates.stream().filter(one -> statusOf(one) != Report.Status.VOID).toList();
  }

  /** The candidates with another version. */
  public List<Report> rivals() {
    return candidates.stream().filter(one -> statusOf(one) == Report.Status.VOID).toList();
  }

  /** As a {@link Query.Sheets} lists a candidate. */
  public Report.Status statusOf(Report candidate) {
    Report chosen = Objects.requireNonNull(current);
    if (candidate.id().equals(chosen.id())) {
      return Report.Status.COUNTED;
    }
    return agree(candidate, chosen) ? Report.Status.DUPLICATE : Report.Status.VOID;
  }

  private static boolean agree(Report one, Report other) {
    return sheetOf(one).version().equals(sheetOf(other).version());
  }

  /** A sheet that has returned to an earlier version does not follow itself. */
  private static boolean follows(Report later, Report earlier) {
    return !agree(later, earlier) && sheetOf(later).follows().contains(sheetOf(earlier).version());
  }
}
