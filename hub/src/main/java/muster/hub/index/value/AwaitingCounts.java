package muster.hub.index.value;

import java.util.Objects;
import muster.hub.index.format.Posting;
import muster.hub.index.format.Subtotal;
import muster.hub.index.format.Trait;
import muster.hub.index.judge.ByStatus;
import muster.hub.index.judge.Selection;
import muster.hub.index.judge.Verdicts;
import muster.proof.log.Count;
import muster.proof.merge.Query;

/** The counts that a {@link Query.Counts} lists even if they are no candidates. */
public record AwaitingCounts() implements Selection {
  private static final Selection INCLUDING =
      ByStatus.COUNTED_AND_NOT_SUPERSEDED.with(Trait.INCLUDES);

  @Override
  public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
    return INCLUDING.ruleFor(series, all, verdicts).and(Rule.MIXED);
  }

  @Override
  public boolean includes(Posting record, Verdicts verdicts) {
    Count count =
        Objects.requireNonNull(verdicts.source().read(record.address()).details().count());
    return Query.Counts.mayAwait(count, id -> verdicts.tracer().find(id) == null)
        && INCLUDING.includes(record, verdicts);
  }
}
