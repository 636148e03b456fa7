package muster.hub.index;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import muster.proof.log.Op;
import muster.proof.merge.Answer;
import muster.proof.merge.BatchName;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Series;

/**
 * Answers a program of release 0.3 that asks for the doubts on a key. Hubs no longer run its rules.
 * But on a key that is in no doubt now, and has none of the records that only those rules weighed,
 * they would list nothing either. Any other key is refused.
 */
final class FormerDoubts {
  private FormerDoubts() {}

  static Answer answer(Query.Doubts asked, QuerySource source) {
    Keys keys = asked.keys();
    if (asked.rules() != DoubtRules.SECOND || !keys.exact()) {
      throw new OutdatedQueryException();
    }
    Query.Doubts today =
        new Query.Doubts(keys, Page.first(1).abridging().in(asked.version()), DoubtRules.THIRD);
    boolean clear = new Lookup(today, source).answer().results().isEmpty();
    try (SpellingScan spellings = new SpellingScan(source.store(), keys, Op.OF_VALUES)) {
      for (Series series; clear && (series = spellings.next()) != null; ) {
        clear = source.withSeries(series, open -> isPlain(open, keys));
      }
    }
    Series sheet = new Series(keys.kind(), keys.text(), Op.SHEET);
    if (!clear || source.withSeries(sheet, open -> !open.selector().groups().isEmpty())) {
      throw new OutdatedQueryException();
    }
    return new Answer(List.of(), null);
  }

  private static boolean isPlain(OpenSeries series, Keys keys) {
    QuerySource source = series.source();
    Set<Group> groups = series.selector().groups().keySet();
    if (!keys.contains(series.series())) {
      return groups.isEmpty();
    }
    for (Group group : groups) {
      if (source.scope().forked(group.segment())
          || source.batchOf(group) instanceof ImportBatch.Part
          || Stream.of(
                  Trait.COUNT,
                  Trait.CANCEL,
                  Trait.COPY,
                  Trait.OLD_CORRECTION,
                  Trait.OLD_TAKE,
                  Trait.OF_DEVICE)
              .anyMatch(group::has)
          || (group.has(Trait.NAMED) && series.hasFlags())) {
        return false;
      }
    }
    Op op = series.series().op();
    return op == Op.ADD ? hasOneImportAtMost(groups, source) : op != Op.SET || !mayRevive(series);
  }

  /** A unit that took over another's name may have carried its imports. */
  private static boolean hasOneImportAtMost(Set<Group> groups, QuerySource source) {
    List<Group> batched = groups.stream().filter(one -> one.batch() != Group.NO_BATCH).toList();
    return batched.stream()
        .allMatch(one ->
            one.segment() == batched.getFirst().segment()
                && one.batch() == batched.getFirst().batch()
                && !(source.batchOf(one) instanceof ImportBatch.Old old
                    && old.role() == BatchName.Role.UNDO)
                && source
                    .scope()
                    .roster()
                    .predecessors(source.scope().unitOf(one.segment()))
                    .isEmpty());
  }

  /** Whether a candidate might only say again what was settled before it. */
  private static boolean mayRevive(OpenSeries set) {
    Map<Integer, Subtotal> settled = set.selector().totals(HiddenReportReader.Settled.RECORDS);
    return new SetReader(set)
        .candidates().stream()
            .anyMatch(tip -> {
              Subtotal before = settled.get(tip.posting().segment());
              return before != null
                  && before.newestMillis() >= tip.mention().timeMillis()
                  && set.source().read(tip.posting().address()).supersedes().isEmpty();
            });
  }
}
