package muster.proof.merge;

import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Tells the series that bear on some queries, and remembers those that look like their keys. */
final class WantedKeys {
  private record Spelt(String kind, String key) {}

  private final Set<Spelt> exact = new HashSet<>();
  private final Set<Keys> prefixes = new HashSet<>();

  /** By the folds of a key whose doubts are asked. */
  private final Map<DoubtRules, Map<Spelt, Set<Series>>> alike = new EnumMap<>(DoubtRules.class);

  /** The folds of the kinds of which any key's doubts may be asked. */
  private final Set<String> selectedKinds = new HashSet<>();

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
      Query implied = query instanceof Query.Values values ? values.firstDoubt() : query;
      if (keys.exact() && implied instanceof Query.Doubts doubts) {
        alike
            .computeIfAbsent(doubts.rules(), _ -> new HashMap<>())
            .put(folded(keys.kind(), keys.text(), doubts.rules()), new TreeSet<>());
      }
    }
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
    return new Spelt(rules.fold(kind), rules.fold(key));
  }
}
