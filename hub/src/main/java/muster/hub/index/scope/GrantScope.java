package muster.hub.index.scope;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.hub.index.format.BranchSegment;
import muster.hub.index.format.Group;
import muster.hub.index.format.IndexedLog;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Span;
import muster.hub.index.format.Trait;
import muster.proof.log.Entry;
import muster.proof.log.Op;
import muster.proof.merge.Revocation;
import muster.proof.merge.Series;
import muster.proof.roster.Grants;
import muster.proof.roster.WriteGrant;

/**
 * One unit's grants at a frontier, in the index's own terms. Each grant covers a prefix of each
 * segment, so of the records of one series and {@link Group}, those that are allowed are a prefix
 * too.
 *
 * @param cutOffs the records within each ended grant's cut-off
 * @param lacksCutOff whether the frontier lacks that of a wider grant than the present one
 */
public record GrantScope(List<Reach> reaches, List<List<Span>> cutOffs, boolean lacksCutOff) {
  /** A grant, and the records that it covers and has room for. */
  record Reach(WriteGrant grant, List<Span> spans) {}

  /** The entries must be indexed. */
  static GrantScope of(Grants grants, IndexedLog log, List<Entry> entries, QuotaEnds quotas) {
    List<BranchSegment> tips =
        entries.stream().map(entry -> Objects.requireNonNull(log.segmentWith(entry))).toList();
    List<Span> all = spans(log, tips, entries.stream().mapToLong(Entry::size).toArray());
    List<Reach> reaches = new ArrayList<>();
    // These ends are not the frontier's, so that kept judgements outlast the log's growth.
    reaches.add(
        new Reach(
            grants.present(),
            endingAt(all, span -> quotas.of(log, span, grants.present().quotaBytes()))));
    List<List<Span>> cutOffs = new ArrayList<>();
    Set<Entry> lacked = new HashSet<>();
    for (Grants.Ended ended : grants.ended()) {
      Entry cutOff = ended.cutOff();
      long[] sizes =
          Revocation.sizesWithin(
              entries,
              cutOff,
              entry ->
                  log.carrier(tips.get(entries.indexOf(entry)).id())
                      .holds(cutOff.size(), cutOff.root()));
      if (Arrays.stream(sizes).allMatch(size -> size < cutOff.size())) {
        lacked.add(cutOff);
      }
      cutOffs.add(spans(log, tips, sizes));
      reaches.add(
          new Reach(
              ended.grant(),
              endingAt(
                  cutOffs.getLast(),
                  span -> Math.min(span.end(), quotas.of(log, span, ended.grant().quotaBytes())))));
    }
    return new GrantScope(
        reaches,
        cutOffs,
        !lacked.isEmpty() && grants.cutOffsOfWiderGrants().anyMatch(lacked::contains));
  }

  /** With one more grant, which covers these segments to their ends. */
  GrantScope with(WriteGrant grant, List<Span> segments) {
    Reach whole = new Reach(grant, endingAt(segments, _ -> Long.MAX_VALUE));
    return new GrantScope(
        Stream.concat(reaches.stream(), Stream.of(whole)).toList(), cutOffs, lacksCutOff);
  }

  /** The group's records in the series are denied from this position on. */
  long allowedEnd(Series series, Group group) {
    Op op = group.has(Trait.COUNT) ? Op.COUNT : series.op();
    return end(
        group.segment(),
        grant -> grant.allows(op, series.kind(), series.key(), group.has(Trait.OVERRULES)));
  }

  /** How far the grants that pass a test reach on a segment. */
  public long end(int segment, Predicate<WriteGrant> test) {
    long end = 0;
    for (Reach reach : reaches) {
      for (Span span : reach.spans) {
        if (span.segment() == segment && span.end() > end && test.test(reach.grant)) {
          end = span.end();
        }
      }
    }
    return end;
  }

  /** Of two uses of a request id, that within more cut-offs comes first. */
  public long cutOffsOver(RecordAddress address) {
    return cutOffs.stream().filter(spans -> Span.include(spans, address)).count();
  }

  private static List<Span> spans(IndexedLog log, List<BranchSegment> tips, long[] sizes) {
    return UnitScope.union(
        IntStream.range(0, sizes.length).mapToObj(i -> log.path(tips.get(i), sizes[i])).toList());
  }

  private static List<Span> endingAt(List<Span> spans, ToLongFunction<Span> end) {
    return spans.stream()
        .map(span -> new Span(span.segment(), span.start(), end.applyAsLong(span)))
        .filter(span -> span.end() > span.start())
        .toList();
  }
}
