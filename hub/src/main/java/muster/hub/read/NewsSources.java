package muster.hub.read;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** For each kind and unit, the last look of the {@link FeedWatch} that found news of it there. */
final class NewsSources {
  private static final int MAX_ENTRIES = 50_000;

  private final Map<@Nullable String, Map<Long, Long>> byKind = new HashMap<>();
  private int entries;
  private long knownFromLook;

  /** A null kind stands for any. */
  void note(@Nullable String kind, long unit, long look) {
    if (byKind.computeIfAbsent(kind, _ -> new HashMap<>()).put(unit, look) == null
        && ++entries > MAX_ENTRIES) {
      forgetUpTo(look);
    }
  }

  /** Says that the news of that look is not known. */
  void forgetUpTo(long look) {
    byKind.clear();
    entries = 0;
    knownFromLook = look;
  }

  boolean knowsAllAfter(long look) {
    return look >= knownFromLook;
  }

  /** The units with news for a follower after that look. Null if unknown, or if they are many. */
  @Nullable Set<Long> after(long look, Subscription subscription, int most) {
    Set<Long> units = new HashSet<>();
    for (Map.Entry<@Nullable String, Map<Long, Long>> kind : byKind.entrySet()) {
      String name = kind.getKey();
      if (name == null || subscription.watchesKind(name)) {
        for (Map.Entry<Long, Long> unit : kind.getValue().entrySet()) {
          if (unit.getValue() > look && units.add(unit.getKey()) && units.size() > most) {
            return null;
          }
        }
      }
    }
    return knowsAllAfter(look) ? units : null;
  }
}
