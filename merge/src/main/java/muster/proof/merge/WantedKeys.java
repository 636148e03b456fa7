package muster.proof.merge;

import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Tells the series that bear on some queries, and remembers those that look like their keys. */
final class WantedKeys {
  private record Spelt(String kind, String key) {}

  private final Set<Spelt> exact = new HashSet<>();
  private final Set<Keys> prefixes = new HashSet<>();

  /** By the folds of a key whose doubts are asked. */
  private final Map<DoubtRules, Map<Spelt, Set<Series>>> alike = new EnumMap<>(DoubtRules.class);

  /** The folds of the kinds of which any key's doubts may be asked. */
  private final Set<String> selectedKinds = new HashSet<>();

  /** The folds of the kinds whose takes and receipts may bear on a doubt. */
  private final Set<String> truckKinds = new HashSet<>();

  private boolean everything;

  WantedKeys(Collection<Query> queries) {
    for (Query query : queries) {
      Keys keys = query.keys();
      if (keys == null) {
        everything = true;
        continue;
      }
      if (query instanceof Query.Select select && !select.history()) {
        selectedKinds.add(Spelling.fold(keys.kind()));
      }
      if (keys.exact()) {
        exact.add(new Spelt(keys.kind(), keys.text()));
      } else {
        prefixes.add(keys);
      }
      Query.Doubts doubts = doubtsBehind(query);
      if (query.version().isAtLeast(QueryVersion.V4)
          && (doubts != null || query instanceof Query.Select)) {
        truckKinds.add(Spelling.fold(keys.kind()));
      }
      if (keys.exact() && doubts != null) {
        alike
            .computeIfAbsent(doubts.rules(), _ -> new HashMap<>())
            .put(folded(keys.kind(), keys.text(), doubts.rules()), new TreeSet<>());
      }
    }
  }

  private static Query.@Nullable Doubts doubtsBehind(@Nullable Query query) {
    return switch (query) {
      case Query.Doubts doubts -> doubts;
      case Query.Values values -> values.firstDoubt();
      case Query.Overruled overruled -> doubtsBehind(overruled.compared());
      case Query.WithPending(Query asked) -> doubtsBehind(asked);
      case null, default -> null;
    };
  }

  boolean wants(Series series) {
    boolean wanted = everything || exact.contains(new Spelt(series.kind(), series.key()));
    for (var byRules : alike.entrySet()) {
      Set<Series> same =
          byRules.getValue().get(folded(series.kind(), series.key(), byRules.getKey()));
      if (same != null) {
        same.add(series);
        wanted = true;
      }
    }
    return wanted
        || isOfSelectedKind(series)
        || prefixes.stream().anyMatch(prefix -> prefix.contains(series));
  }

  boolean wantsTrucksOf(String kind) {
    return !truckKinds.isEmpty() && truckKinds.contains(Spelling.fold(kind));
  }

  boolean isOfSelectedKind(Series series) {
    return !selectedKinds.isEmpty() && selectedKinds.contains(Spelling.fold(series.kind()));
  }

  /** Those of the key and of its look-alikes, in order. */
  List<Series> like(Keys key, DoubtRules rules) {
    return List.copyOf(
        alike
            .getOrDefault(rules, Map.of())
            .getOrDefault(folded(key.kind(), key.text(), rules), Set.of()));
  }

  private static Spelt folded(String kind, String key, DoubtRules rules) {
    return new Spelt(
        rules.fold(kind), rules == DoubtRules.THIRD ? Spelling.stemOfKey(key) : rules.fold(key));
  }
}
