package muster.proof.merge;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/**
 * Whether a key is in doubt, and which of the records behind its doubts meet a filter. Such a
 * record may be the true report, so the row that stands in its place matches too.
 */
public final class DoubtedKey {
  /** A look-alike log with more entries is taken to have a match, since it may have millions. */
  private static final int MAX_ALIKE_ENTRIES = 100;

  private record Request(long unit, String id) {}

  private final Set<Op> ops = EnumSet.noneOf(Op.class);
  private final Set<String> logNames = new HashSet<>();
  private final Set<Request> logRequests = new HashSet<>();
  private final Map<Series, Integer> alikeEntries = new HashMap<>();
  private final Query.Select query;
  private final Keys key;
  private final boolean inDoubt;
  private boolean hasOwnMatch;

  /** The key is that of the series, whose rows are given. */
  public DoubtedKey(Query.Select query, Series series, RowSource.Rows rows, RowSource source) {
    this.query = query;
    key = Keys.one(series.kind(), series.key());
    Page first = Page.first(1).abridging().in(query.version());
    inDoubt = !rows.doubts(new Query.Doubts(key, first)).results().isEmpty();
    Page some = Page.first(MAX_ALIKE_ENTRIES + 1).abridging().in(query.version());
    for (Page wanted = inDoubt ? some : null; wanted != null; ) {
      Place next = take(rows.doubts(new Query.Doubts(key, wanted)), source);
      wanted = next == null ? null : some.startingAfter(next);
    }
  }

  /** Returns the place after which to go on, if there may be more. */
  private @Nullable Place take(Answer doubts, RowSource source) {
    for (Result row : doubts.results()) {
      Series series = row.series();
      if (query.version() != QueryVersion.V1
          && series.op() == Op.LOG
          && !key.contains(series)
          && alikeEntries.merge(series, 1, Integer::sum) > MAX_ALIKE_ENTRIES) {
        ops.add(Op.LOG);
        return new Place(new Series(series.kind(), series.key(), Op.SHEET), null);
      }
      if (row instanceof Result.Doubt(_, Result subject) && matches(subject, source)) {
        note(subject);
      }
    }
    return doubts.next();
  }

  public boolean inDoubt() {
    return inDoubt;
  }

  /**
   * Whether a match puts the key among the doubted. A look-alike's does if the series has a value.
   */
  public boolean hasMatchBehind(Series series, RowSource.Rows rows) {
    return hasOwnMatch || (hasMatch() && hasValue(series, rows));
  }

  private static boolean hasValue(Series series, RowSource.Rows rows) {
    return series.op() == Op.ADD
        ? !rows.sum().parts().isEmpty()
        : (series.op() == Op.SET ? rows.candidates() : rows.records()).findAny().isPresent();
  }

  /** Whether some log entry may match for another's sake. */
  public boolean hasMatchForAnEntry() {
    return !logNames.isEmpty() || !logRequests.isEmpty();
  }

  boolean hasMatch() {
    return !ops.isEmpty();
  }

  boolean hasMatch(Op op) {
    return ops.contains(op);
  }

  /** Whether a matching record has the name or the request id of this log entry. */
  boolean hasMatchFor(Report entry) {
    return logNames.contains(entry.details().name())
        || logRequests.contains(new Request(entry.id().unit(), entry.requestId()));
  }

  /** The key's own value is a row, and is judged as one. */
  private boolean matches(Result subject, RowSource source) {
    Series series = subject.series();
    if (subject instanceof Report record) {
      return matches(RowReport.of(record));
    }
    if (key.contains(series)) {
      return false;
    }
    return subject instanceof Result.Sum sum
        ? source.test(query, series, rows -> matches(RowReport.of(sum, query, rows)))
        : source.test(
            query,
            series,
            set ->
                set.candidates()
                    .anyMatch(
                        one -> matches(RowReport.of(series, one.timeMillis(), one.content()))));
  }

  /** A look-alike's report is judged as if it had been made on this key. */
  private boolean matches(RowReport report) {
    return query.matches(new RowReport(key.text(), report.timeMillis(), report.value()));
  }

  private void note(Result subject) {
    ops.add(subject.series().op());
    hasOwnMatch |= key.contains(subject.series());
    if (subject instanceof Report record
        && record.series().op() == Op.LOG
        && (query.version() == QueryVersion.V1 || key.contains(record.series()))) {
      if (!record.details().name().isEmpty()) {
        logNames.add(record.details().name());
      }
      if (!record.requestId().isEmpty()) {
        logRequests.add(new Request(record.id().unit(), record.requestId()));
      }
    }
  }
}
