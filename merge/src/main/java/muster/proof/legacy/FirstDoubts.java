package muster.proof.legacy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.proof.log.Op;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.Keys;
import muster.proof.merge.Report;
import muster.proof.merge.Report.Status;
import muster.proof.merge.Result;
import muster.proof.merge.Series;

/** Gathers doubts by {@link DoubtRules#FIRST}, by which old answers are audited. */
final class FirstDoubts implements DoubtedRecords {
  private record BranchValue(Series series, long unit, int branch) {}

  /** The counted records of one branch that have the highest position, and the highest time. */
  private record Ends(Report last, Report newest) {}

  private record UnitBatch(long unit, Series series, String batch) {}

  private final Keys keys;
  private final List<Report> clashing = new ArrayList<>();
  private final Map<BranchValue, Ends> ends = new HashMap<>();
  private final Map<UnitBatch, Report> firstOfBatch = new HashMap<>();

  FirstDoubts(Keys keys) {
    this.keys = keys;
  }

  @Override
  public boolean add(Selected record) {
    Report report = record.report();
    if (!keys.contains(report.series())) {
      return false;
    }
    if (report.status() != Status.EXCLUDED) {
      addStanding(report, record.branches(), record.clashes());
    }
    return true;
  }

  private void addStanding(Report report, List<Integer> branches, boolean clashes) {
    Series series = report.series();
    long unit = report.id().unit();
    if (clashes) {
      clashing.add(report);
    }
    String batch = SharedIds.batchOf(series.op(), report.requestId());
    if (batch != null) {
      firstOfBatch.putIfAbsent(new UnitBatch(unit, series, batch), report);
    }
    if (keys.exact() && series.op() == Op.SET && report.status() == Status.COUNTED) {
      for (int branch : branches) {
        ends.merge(
            new BranchValue(series, unit, branch),
            new Ends(report, report),
            (before, now) ->
                before.newest().timeMillis() > report.timeMillis()
                    ? new Ends(report, before.newest())
                    : now);
      }
    }
  }

  @Override
  public List<Result.Sum> sums() {
    return List.of();
  }

  @Override
  public List<Report> reports(Supersessions superseded) {
    List<Report> found = new ArrayList<>(clashing);
    for (Ends branch : ends.values()) {
      if (!branch.newest().content().equals(branch.last().content())
          && !superseded.contains(branch.last().id())) {
        found.add(branch.newest());
      }
    }
    firstOfBatch.replaceAll(
        (_, first) -> first.marked(first.status(), superseded.contains(first.id())));
    found.addAll(SharedIds.doubled(firstOfBatch.values()));
    found.removeIf(report -> superseded.contains(report.id()));
    return found;
  }
}
