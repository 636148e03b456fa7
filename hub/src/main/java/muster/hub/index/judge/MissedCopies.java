package muster.hub.index.judge;

import java.util.ArrayList;
import java.util.List;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.Posting;
import muster.hub.index.format.Slot;
import muster.hub.index.store.Relations;
import muster.proof.log.RecordId;
import muster.proof.merge.Series;

/**
 * Finds the copies with masked origins that somebody may have meant to supersede by the original's
 * id. No hub can match that id, but it can see that it names the same place in the same log.
 */
public final class MissedCopies {
  private MissedCopies() {}

  /** The ids of the first few that count and are not superseded. */
  public static List<RecordId> in(Series of, int limit, QuerySource source) {
    Relations relations = source.relations();
    byte[] series = IndexKeys.series(of);
    List<RecordId> found = new ArrayList<>(0);
    if (!relations.hasFlagsOfUnknownSeries() || !relations.hasOrigins(series)) {
      return found;
    }
    Slot slot = relations.nextListedUnseen(series, new Slot(0, 0));
    while (slot != null && found.size() < limit) {
      missedAt(slot, series, source).forEach(copy -> found.add(source.idAt(copy.address())));
      slot = relations.nextListedUnseen(series, new Slot(slot.unit(), slot.position() + 1));
    }
    return found;
  }

  private static List<Posting> missedAt(Slot slot, byte[] series, QuerySource source) {
    Verdicts verdicts = source.verdicts();
    LinkResolver tracer = verdicts.tracer();
    List<Posting> copies = new ArrayList<>(0);
    for (RecordId origin : source.relations().originsAt(series, slot, true)) {
      var _ = tracer.anyWithOrigin(series, origin, false, LinkResolver.visitingAll(copies::add));
    }
    return copies.stream()
        .filter(copy -> verdicts.counts(copy) && !verdicts.isSuperseded(copy))
        .filter(copy ->
            source
                .relations()
                .listedAt(slot)
                .filter(id -> !id.isMasked() && tracer.find(id) == null)
                .anyMatch(id -> tracer.anySuperseding(id, tracer.targetOf(copy), _ -> true)))
        .toList();
  }
}
