package muster.hub.read;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import muster.client.read.ChangeFilter;
import muster.hub.index.FeedQuestions;
import muster.hub.index.QueryIndex;
import muster.hub.index.feed.Outlines;
import muster.hub.index.judge.CoveredEntries.Growth;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.UnitId;
import muster.proof.merge.Filter;
import muster.proof.roster.Grants;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.protocol.replica.Branch;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/** The kinds and keys that the records between two frontiers bear on. It may err toward more. */
final class News {
  /** With more keys than this, a kind has news for all its followers. */
  private static final int MAX_KEYS = 1_024;

  private static final int MAX_KINDS = 256;

  private static final class OfKind {
    final NavigableSet<String> keys = new TreeSet<>();
    final Set<Long> units = new HashSet<>();
    boolean anyKey;
  }

  private final Map<String, OfKind> byKind = new HashMap<>();

  /** The logs whose news may bear on any kind. */
  private final Set<Long> unitsOfAnyKind = new HashSet<>();

  private final List<Growth> growths = new ArrayList<>();

  /** Only a log that has simply grown is looked into. Any other change may concern anyone. */
  static News between(
      Frontier before, Frontier now, Roster roster, Holdings held, Outlines outlines) {
    News news = new News();
    if (!before.entriesOf(UnitId.ROSTER).equals(now.entriesOf(UnitId.ROSTER))) {
      news.note(UnitId.ROSTER, null, null);
    }
    for (UnitInfo unit : roster.units()) {
      List<Entry> old = before.entriesOf(unit.id());
      List<Entry> entries = now.entriesOf(unit.id());
      if (old.equals(entries)) {
        continue;
      }
      Entry from = old.isEmpty() ? Entry.empty(unit.id()) : old.getFirst();
      Branch branch =
          old.size() <= 1 && entries.size() == 1 && from.size() < entries.getFirst().size()
              ? held.branchWith(entries.getFirst())
              : null;
      if (branch == null || unit.revoked() || !branch.holds(from.size(), from.root())) {
        news.note(unit.id(), null, null);
      } else {
        long to = entries.getFirst().size();
        news.growths.add(new Growth(unit.id(), from.size(), to));
        Grants grants = roster.grants(unit.id());
        if (grants != null && grants.hasCutOffBetween(from.size(), to)) {
          news.note(unit.id(), null, null);
        }
        outlines.tell(
            held, branch, from.size(), to, (kind, key) -> news.note(unit.id(), kind, key));
      }
    }
    return news;
  }

  /** Adds the sums whose counts cover an entry that these records complete. */
  News withCompletedCovers(QueryIndex index, Frontier now, Roster roster) {
    new FeedQuestions(index, now, roster)
        .anyCoverEndsIn(
            growths,
            _ -> true,
            (unit, sum) -> {
              note(unit, sum.kind(), sum.key());
              return false;
            });
    return this;
  }

  /** Null stands for any kind, or for any key of the kind. */
  void note(long unit, @Nullable String kind, @Nullable String key) {
    if (kind == null || (byKind.size() == MAX_KINDS && !byKind.containsKey(kind))) {
      unitsOfAnyKind.add(unit);
      return;
    }
    OfKind news = byKind.computeIfAbsent(kind, _ -> new OfKind());
    news.units.add(unit);
    if (key == null || news.keys.size() == MAX_KEYS) {
      news.anyKey = true;
    } else {
      news.keys.add(key);
    }
  }

  boolean concerns(Subscription subscription) {
    ChangeFilter filter = subscription.filter();
    if (!unitsOfAnyKind.isEmpty() || filter.kind() == null) {
      return !unitsOfAnyKind.isEmpty() || byKind.keySet().stream().anyMatch(subscription::hasKind);
    }
    if (!filter.rows().equals(Filter.NONE)
        && byKind.keySet().stream().anyMatch(subscription::watchesAsLookAlike)) {
      return true;
    }
    OfKind news = byKind.get(filter.kind());
    if (news == null) {
      return false;
    }
    String least = filter.key() != null ? filter.key() : filter.prefix();
    String next = news.keys.ceiling(least == null ? "" : least);
    return news.anyKey || (next != null && filter.hasKey(next));
  }

  void addTo(NewsSources sources, long look) {
    unitsOfAnyKind.forEach(unit -> sources.note(null, unit, look));
    byKind.forEach((kind, news) -> news.units.forEach(unit -> sources.note(kind, unit, look)));
  }
}
