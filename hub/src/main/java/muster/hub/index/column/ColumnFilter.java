package muster.hub.index.column;

import java.util.ArrayList;
import java.util.List;
import muster.proof.field.Circle;
import muster.proof.merge.Comparison;
import muster.proof.merge.Filter;
import muster.proof.merge.Match;
import muster.proof.merge.Query;

/** A filter on a table's rows, for one thread. */
public final class ColumnFilter {
  private final Query.Select query;
  private final Filter filter;
  private final ColumnRows rows;
  private final boolean timed;
  private final List<CellMeanings<Match>> comparisons = new ArrayList<>();

  public ColumnFilter(Query.Select query, ColumnRows rows) {
    this.query = query;
    this.filter = query.filter();
    this.rows = rows;
    timed = filter.afterMillis() != null || filter.beforeMillis() != null;
    filter
        .where()
        .forEach(one ->
            comparisons.add(
                new CellMeanings<>(rows, one.field(), one.matcher(Comparison.RULES)::match)));
  }

  /** What {@link Filter#lacked} gives for the row's record. */
  public int lacked(int row) {
    int lacked = !timed || filter.hasTime(rows.timeMillis(row)) ? 0 : Filter.FAILS;
    for (int i = 0; i < comparisons.size() && lacked != Filter.FAILS; i++) {
      lacked |= Filter.bits(comparisons.get(i).of(row), i);
    }
    Circle near = filter.near();
    if (near == null || lacked == Filter.FAILS) {
      return lacked;
    }
    Match match = rows.fields().places().isNear(row, near);
    return match == null
        ? query.lacked(rows.read(row))
        : lacked | Filter.bits(match, comparisons.size());
  }
}
