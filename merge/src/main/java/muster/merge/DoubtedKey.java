package muster.merge;

import java.util.EnumSet;
import java.util.HashSet;
import java.util.Set;
import muster.proof.log.Op;

/**
 * Whether a key is in doubt, and which of the records behind its doubts meet a filter. Such a
 * record may be the true report, so the row that stands in its place matches too.
 */
public final class DoubtedKey {
  private static final Page FIRST_ROWS = Page.first(100).abridging();

  private record Request(long unit, String id) {}

  private final Set<Op> ops = EnumSet.noneOf(Op.class);
  private final Set<String> logNames = new HashSet<>();
  private final Set<Request> logRequests = new HashSet<>();
  private final Query.Select query;
  private final Keys key;
  private final boolean inDoubt;
  private boolean hasOwnMatch;

  /** The key is that of the series, whose rows are given. */
  public DoubtedKey(Query.Select query, Series series, RowSource.Rows rows, RowSource source) {
    this.query = query;
    key = Keys.one(series.kind(), series.key());
    inDoubt = !rows.doubts(new Query.Doubts(key, Page.first(1).abridging())).results().isEmpty();
    for (Page wanted = inDoubt ? FIRST_ROWS : null; wanted != null; ) {
      Answer page = rows.doubts(new Query.Doubts(key, wanted));
      for (Result row : page.results()) {
        if (row instanceof Result.Doubt(_, Result subject) && matches(subject, source)) {
          note(subject);
        }
      }
      wanted = page.next() == null ? null : FIRST_ROWS.startingAfter(page.next());
    }
  }

  public boolean inDoubt() {
    return inDoubt;
  }

  /** Whether a record of the key itself matches, and not just one of a look-alike. */
  boolean hasOwnMatch() {
    return hasOwnMatch;
  }

  boolean hasMatch() {
    return !ops.isEmpty();
  }

  public boolean hasMatch(Op op) {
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
        ? matches(RowReport.of(sum))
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
    return query.filter().matches(new RowReport(key.text(), report.timeMillis(), report.value()));
  }

  private void note(Result subject) {
    ops.add(subject.series().op());
    hasOwnMatch |= key.contains(subject.series());
    if (subject instanceof Report record && record.series().op() == Op.LOG) {
      if (!record.details().name().isEmpty()) {
        logNames.add(record.details().name());
      }
      if (!record.requestId().isEmpty()) {
        logRequests.add(new Request(record.id().unit(), record.requestId()));
      }
    }
  }
}
