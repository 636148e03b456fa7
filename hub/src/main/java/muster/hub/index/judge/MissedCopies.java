package muster.hub.index.judge;

import java.util.List;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.Posting;
import muster.hub.index.format.Slot;
import muster.hub.index.format.Subtotal;
import muster.hub.index.format.Trait;
import muster.proof.log.RecordId;
import muster.proof.merge.Series;
import org.jspecify.annotations.Nullable;

/**
 * The copies with masked origins that somebody may have meant to supersede by the original's id. No
 * hub can match that id, but it can see that it names the same place in the same log.
 *
 * @param covers null unless the series has a count
 */
public record MissedCopies(@Nullable ListedLogs covers) implements Selection {
  /** The ids of the first few, for a reader whose version of queries has no such doubt. */
  public static List<RecordId> in(Series of, int limit, QuerySource source) {
    if (!source.relations().hasOrigins(IndexKeys.series(of))) {
      return List.of();
    }
    return source
        .withSeries(of, open -> open.selector().first(new MissedCopies(null), Slot.of(null), limit))
        .addresses()
        .map(source::idAt)
        .toList();
  }

  @Override
  public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
    return all.group().has(Trait.COPY) ? Rule.ONLY_IF_FLAGGED : Rule.NEVER;
  }

  @Override
  public boolean includes(Posting copy, Verdicts verdicts) {
    RecordId origin = verdicts.source().read(copy.address()).details().origin();
    if (origin == null || !origin.isMasked()) {
      return false;
    }
    LinkResolver tracer = verdicts.tracer();
    tracer.note(Slot.of(origin));
    return verdicts
            .source()
            .relations()
            .listedAt(Slot.of(origin))
            .filter(id -> !id.isMasked() && tracer.find(id) == null)
            .anyMatch(id -> tracer.anySuperseding(id, tracer.targetOf(copy), _ -> true))
        && verdicts.counts(copy)
        && !verdicts.isSuperseded(copy)
        && (covers == null || !covers.has(copy, verdicts));
  }
}
