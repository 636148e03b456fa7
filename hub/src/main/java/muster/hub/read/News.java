package muster.hub.read;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import muster.client.read.ChangeFilter;
import muster.hub.index.Interest;

/** The kinds and keys that records between two proofs bear on. It may err toward more. */
final class News {
  /** With more keys than this, a kind has news for all its followers. */
  private static final int MAX_KEYS = 1_024;

  private static final int MAX_KINDS = 256;

  private final Map<String, NavigableSet<String>> keysByKind = new HashMap<>();
  private boolean forAll;

  /** Wants no record, and notes each that it is asked about. */
  Interest listener() {
    return new Interest(_ -> true, this::note, _ -> true);
  }

  void concernAll() {
    forAll = true;
  }

  boolean concerns(Subscription subscription) {
    ChangeFilter filter = subscription.filter();
    if (forAll || filter.kind() == null) {
      return forAll || keysByKind.keySet().stream().anyMatch(subscription::hasKind);
    }
    NavigableSet<String> keys = keysByKind.get(filter.kind());
    if (keys == null) {
      return false;
    }
    String least = filter.key() != null ? filter.key() : filter.prefix();
    String next = keys.ceiling(least == null ? "" : least);
    return keys.size() > MAX_KEYS || (next != null && filter.hasKey(next));
  }

  private boolean note(String kind, String key) {
    forAll |= keysByKind.size() > MAX_KINDS;
    if (!forAll) {
      NavigableSet<String> keys = keysByKind.computeIfAbsent(kind, _ -> new TreeSet<>());
      if (keys.size() <= MAX_KEYS) {
        keys.add(key);
      }
    }
    return false;
  }
}
