package muster.proof.merge;

import java.util.EnumSet;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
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
  private final boolean inDoubt;

  public DoubtedKey(Keys key, Filter filter, Function<Query.Doubts, Answer> doubts) {
    inDoubt = !doubts.apply(new Query.Doubts(key, Page.first(1).abridging())).results().isEmpty();
    Place after = inDoubt ? new Place(new Series(key.kind(), key.text(), Op.SET), null) : null;
    while (after != null && key.contains(Objects.requireNonNull(after.series()))) {
      Answer page = doubts.apply(new Query.Doubts(key, FIRST_ROWS.startingAfter(after)));
      for (Result row : page.results()) {
        if (row instanceof Result.Doubt(_, Report record)
            && key.contains(record.series())
            && filter.matches(RowReport.of(record))) {
          note(record);
        }
      }
      after = page.next();
    }
  }

  public boolean inDoubt() {
    return inDoubt;
  }

  public boolean hasMatch(Op op) {
    return ops.contains(op);
  }

  /** Whether a matching record has the name or the request id of this log entry. */
  boolean hasMatchFor(Report entry) {
    return logNames.contains(entry.details().name())
        || logRequests.contains(new Request(entry.id().unit(), entry.requestId()));
  }

  private void note(Report record) {
    ops.add(record.series().op());
    if (record.series().op() == Op.LOG && !record.details().name().isEmpty()) {
      logNames.add(record.details().name());
    }
    if (record.series().op() == Op.LOG && !record.requestId().isEmpty()) {
      logRequests.add(new Request(record.id().unit(), record.requestId()));
    }
  }
}
