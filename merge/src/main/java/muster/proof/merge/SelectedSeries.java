package muster.proof.merge;

import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/** The rows of one series that meet a question's filter. */
final class SelectedSeries {
  private final Query.Select query;
  private final Filter filter;
  private final Series series;
  private final RowSource.Rows rows;
  private final RowSource source;
  private @Nullable DoubtedKey doubts;

  SelectedSeries(Query.Select query, Series series, RowSource.Rows rows, RowSource source) {
    this.query = query;
    this.filter = query.filter();
    this.series = series;
    this.rows = rows;
    this.source = source;
  }

  /** A history hides nothing, so it has no doubts. */
  boolean inDoubt() {
    return !query.history() && doubts().inDoubt();
  }

  void count(RowCounter counter) {
    if (filter.contested() && !isContested()) {
      return;
    }
    if (!filter.contested() && inDoubt() && doubts().hasMatchBehind(series, rows)) {
      counter.noteDoubted(series.key());
    }
    if (query.history() || series.op() == Op.LOG) {
      rows.records()
          .filter(this::isRow)
          .forEach(record -> count(RowReport.of(record), standsForAMatch(record), counter));
    } else if (series.op() == Op.SET) {
      countSet(counter);
    } else {
      Result.Sum sum = rows.sum();
      if (!sum.parts().isEmpty()) {
        count(RowReport.of(sum, query, rows), hasDoubtedMatch(), counter);
      }
    }
  }

  void list(PageBuilder page) {
    if (filter.contested() && !isContested()) {
      return;
    }
    if (query.history() || series.op() == Op.LOG) {
      rows.list(
          record ->
              isRow(record) && (standsForAMatch(record) || query.matches(RowReport.of(record))),
          page);
    } else if (series.op() == Op.SET) {
      if (rows.candidates().anyMatch(one -> hasDoubtedMatch() || query.matches(reportOf(one)))) {
        page.add(rows.latest());
      }
    } else {
      Result.Sum sum = rows.sum();
      if (!sum.parts().isEmpty()
          && (hasDoubtedMatch() || query.matches(RowReport.of(sum, query, rows)))) {
        page.add(sum);
      }
    }
  }

  private void count(RowReport row, boolean matchesAnyway, RowCounter counter) {
    int lacked = matchesAnyway ? 0 : query.lacked(row);
    if (lacked == 0) {
      counter.add(row, false, inDoubt());
    } else {
      counter.leaveOut(lacked);
    }
  }

  /** A key is counted once, by the highest of its candidates that match, or else by its winner. */
  private void countSet(RowCounter counter) {
    Candidate winner = null;
    Candidate best = null;
    int lackedByAny = 0;
    Set<RowCounter.Figures> reported = new HashSet<>();
    for (Iterator<Candidate> all = rows.candidates().iterator(); all.hasNext(); ) {
      Candidate one = all.next();
      winner = higher(winner, one);
      RowReport report = reportOf(one);
      int lacked = query.lacked(report);
      if (lacked == 0) {
        best = higher(best, one);
        reported.add(counter.group(counter.grouping().groupOf(report)));
      } else if (lacked != Filter.FAILS) {
        lackedByAny |= lacked;
      }
    }
    Candidate counted = best == null && hasDoubtedMatch() ? winner : best;
    if (counted == null) {
      counter.leaveOut(lackedByAny);
    } else {
      counter.add(reportOf(counted), isContested(), inDoubt()).noteRivals(reported);
    }
  }

  private boolean isContested() {
    Candidate first = series.op() == Op.SET ? rows.candidates().findFirst().orElse(null) : null;
    return first != null
        && rows.candidates().anyMatch(one -> !one.content().agreesWith(first.content()));
  }

  private DoubtedKey doubts() {
    if (doubts == null) {
      doubts = new DoubtedKey(query, series, rows, source);
    }
    return doubts;
  }

  private static Candidate higher(@Nullable Candidate one, Candidate other) {
    return one != null && Mention.RANK.compare(one.mention(), other.mention()) > 0 ? one : other;
  }

  private RowReport reportOf(Candidate candidate) {
    return RowReport.of(series, candidate.timeMillis(), candidate.content());
  }

  private boolean isRow(Report record) {
    return (query.history() || !record.superseded())
        && (FileCarriers.areRowsOf(query) || !FileCarriers.hasId(record.requestId()));
  }

  private boolean hasDoubtedMatch() {
    return inDoubt() && doubts().hasMatch(series.op());
  }

  private boolean standsForAMatch(Report entry) {
    return inDoubt() && doubts().hasMatchFor(entry);
  }
}
