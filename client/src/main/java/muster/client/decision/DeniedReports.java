package muster.client.decision;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import muster.api.Names;
import muster.proof.log.Count;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Answer;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import muster.proof.roster.GrantHistory;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;

/**
 * The denied records that a go must heed: those of a unit in service that may write their key, or
 * once could. It may have been away when its grant ended, or have passed its quota. Any other
 * denied record blocks nothing, so a thief gets no say on a key that the stolen unit never had.
 */
public final class DeniedReports {
  private final Roster roster;
  private final List<Report> heeded;

  /** From the answer to a {@link Query.Overruled}, which has each unit's last denied record. */
  public DeniedReports(Answer overruled, Roster roster) {
    this.roster = roster;
    this.heeded = overruled.reports().filter(report -> hasASay(report, roster)).toList();
  }

  /** Whether the sum's counts are needed to judge that answer. */
  static boolean needsCounts(Answer overruled) {
    return overruled.reports().anyMatch(report -> report.series().op() == Op.ADD);
  }

  /** The {@code set} reports that nobody has superseded. */
  public Stream<Report> unsettled() {
    return heeded.stream().filter(report -> report.op() == Op.SET && !report.superseded());
  }

  /** Why one of those stands against the requirement; null if none does. */
  @Nullable String objectionTo(Requirement requirement, Answer values, Occasion occasion) {
    return unsettled()
        .filter(report ->
            values.results().stream().flatMap(Result::ids).noneMatch(id -> follows(id, report)))
        .filter(report -> !requirement.isSurelyMetBy(report, occasion))
        .findFirst()
        .map(report -> text(report, "may say otherwise; settle it with `muster resolve`"))
        .orElse(null);
  }

  /** Whether any of them is in a sum. */
  boolean changeSum() {
    return heeded.stream().anyMatch(report -> report.series().op() == Op.ADD);
  }

  /** Whatever the last one's amount, since those before it are not shown. */
  @Nullable String objectionToSum(Answer openCounts) {
    List<Count> counts =
        openCounts.reports().map(one -> one.details().count()).filter(Objects::nonNull).toList();
    return heeded.stream()
        .filter(report -> report.series().op() == Op.ADD)
        .filter(report -> counts.stream().noneMatch(count -> covers(count, report.id())))
        .findFirst()
        .map(report -> text(report, "is not in the sum; settle it with `muster count`"))
        .orElse(null);
  }

  private static boolean covers(Count count, RecordId id) {
    return count.covers().stream()
        .anyMatch(log -> log.unit() == id.unit() && log.size() > id.position());
  }

  /** A phone's report is not replaced by another phone's. */
  private static boolean follows(RecordId counted, Report denied) {
    return counted.unit() == denied.id().unit()
        && counted.position() > denied.id().position()
        && !denied.content().ofDevice();
  }

  private String text(Report report, String trouble) {
    return "%s #%d is outside that unit's grant, and %s, or give --override REASON"
        .formatted(new Names(roster).unit(report.id().unit()), report.id().position(), trouble);
  }

  private static boolean hasASay(Report report, Roster roster) {
    Series series = report.series();
    UnitInfo unit = roster.unit(report.id().unit());
    return unit != null
        && !unit.revoked()
        && GrantHistory.of(roster, unit.id()).stream()
            .anyMatch(grant ->
                Stream.of(series.op(), report.op())
                    .anyMatch(op -> grant.allows(op, series.kind(), series.key(), false)));
  }
}
