package muster.hub.index.feed;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import muster.hub.index.answer.IndexedRows;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Subtotal;
import muster.hub.index.judge.ByStatus;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.judge.Selector;
import muster.hub.index.scope.Scope;
import muster.proof.field.FieldName;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Filter;
import muster.proof.merge.Grouping;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.RowReport;
import muster.proof.merge.SelectedRows;
import muster.proof.merge.Series;

/**
 * The new records that a follower with a filter must see: those that meet it, and those that may
 * change a row which met it. A closed road is opened by a report that does not match.
 *
 * @param unmatched the ids of the second sort
 * @param lacking how many are left out because the filter cannot judge them
 */
public record FilteredChanges(List<Report> listed, Set<RecordId> unmatched, int lacking) {
  public static FilteredChanges of(List<Report> records, Filter filter, QuerySource source) {
    if (filter.equals(Filter.NONE)) {
      return new FilteredChanges(records, Set.of(), 0);
    }
    Filter onKeys =
        new Filter(
            filter.where().stream().filter(one -> FieldName.isOfKey(one.field())).toList(),
            null,
            null,
            null);
    List<Report> listed = new ArrayList<>();
    Set<RecordId> unmatched = new HashSet<>();
    Map<Series, Boolean> shown = new HashMap<>();
    int lacking = 0;
    for (Report record : records) {
      RowReport report = RowReport.of(record);
      Op op = record.series().op();
      int lacked =
          op == Op.SET || op == Op.LOG ? filter.lacked(report, source.version()) : Filter.FAILS;
      if (lacked == 0) {
        listed.add(record);
      } else if (!record.supersedes().isEmpty()
          || (op == Op.ADD && onKeys.matches(report, source.version()))
          || (op == Op.SET
              && onKeys.matches(report, source.version())
              && (shown.computeIfAbsent(record.series(), set -> isShown(set, filter, source))
                  || overtakesAMatch(record, filter, source)))) {
        listed.add(record);
        unmatched.add(record.id());
      } else if (lacked != Filter.FAILS) {
        lacking++;
      }
    }
    return new FilteredChanges(listed, unmatched, lacking);
  }

  private static boolean isShown(Series set, Filter filter, QuerySource source) {
    Query.Select query =
        new Query.Select(
            Keys.one(set.kind(), set.key()), false, filter, Grouping.COUNT, Page.FIRST);
    return Objects.requireNonNull(SelectedRows.answer(query, new IndexedRows(source)).summary())
            .groups()
            .getFirst()
            .count()
        > 0;
  }

  /** Whether its unit's last or newest report before it matches, or that of any phone there. */
  private static boolean overtakesAMatch(Report record, Filter filter, QuerySource source) {
    Scope scope = source.scope();
    RecordId id = record.id();
    Selector.Range before =
        new Selector.Range(
            _ -> 0,
            segment ->
                scope.end(segment) > 0 && scope.unitOf(segment) == id.unit()
                    ? Math.min(id.position(), scope.standingEnd(segment))
                    : 0);
    return source
        .withSeries(
            record.series(),
            set -> set.selector().totals(ByStatus.COUNTED, before, Subtotal::group))
        .values()
        .stream()
        .flatMap(some ->
            Stream.of(
                new RecordAddress(some.segment(), some.last()),
                new RecordAddress(some.segment(), some.newest())))
        .anyMatch(address -> filter.matches(RowReport.of(source.read(address)), source.version()));
  }
}
