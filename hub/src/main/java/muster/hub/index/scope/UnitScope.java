package muster.hub.index.scope;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import muster.hub.index.format.BranchSegment;
import muster.hub.index.format.IndexedLog;
import muster.hub.index.format.Span;
import muster.proof.log.Entry;
import muster.proof.merge.Revocation;
import org.jspecify.annotations.Nullable;

/**
 * The records of one unit that a frontier includes, in the index's own terms.
 *
 * @param all every such record, once
 * @param standing those that no revocation excludes, once
 * @param branches the standing records of each branch, newest span first
 */
public record UnitScope(long unit, List<Span> all, List<Span> standing, List<List<Span>> branches) {
  /** Returns null unless all the entries are indexed. None of them is empty. */
  static @Nullable UnitScope of(
      IndexedLog log, List<Entry> entries, @Nullable Revocation revocation) {
    Entry cutOff = revocation == null ? null : revocation.cutOff();
    List<BranchSegment> tips = new ArrayList<>(1);
    List<Entry> includingCutOff = new ArrayList<>(0);
    for (Entry entry : entries) {
      BranchSegment tip = log.segmentWith(entry);
      if (tip == null) {
        return null;
      }
      tips.add(tip);
      if (cutOff != null && log.carrier(tip.id()).holds(cutOff.size(), cutOff.root())) {
        includingCutOff.add(entry);
      }
    }
    long[] standingSizes = Revocation.standingSizes(entries, revocation, includingCutOff::contains);
    List<List<Span>> whole = new ArrayList<>(1);
    List<List<Span>> standing = new ArrayList<>(1);
    for (int i = 0; i < entries.size(); i++) {
      BranchSegment tip = tips.get(i);
      whole.add(log.path(tip, entries.get(i).size()));
      if (standingSizes[i] > 0) {
        standing.add(log.path(tip, standingSizes[i]));
      }
    }
    return new UnitScope(log.unit(), union(whole), union(standing), standing);
  }

  static List<Span> union(List<List<Span>> paths) {
    if (paths.size() == 1) {
      return paths.getFirst();
    }
    Map<Integer, Span> longest = new TreeMap<>();
    for (List<Span> path : paths) {
      for (Span span : path) {
        longest.merge(span.segment(), span, (one, other) -> one.end() > other.end() ? one : other);
      }
    }
    return List.copyOf(longest.values());
  }
}
