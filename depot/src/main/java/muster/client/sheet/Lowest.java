package muster.client.sheet;

import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;

/**
 * The lowest few of many items. Of hashes, they are a sample that does not depend on their order.
 */
final class Lowest<T> {
  private final TreeSet<T> kept;
  private final int limit;

  Lowest(int limit, Comparator<T> order) {
    this.limit = limit;
    kept = new TreeSet<>(order);
  }

  void add(T item) {
    if ((kept.size() < limit || kept.higher(item) != null)
        && kept.add(item)
        && kept.size() > limit) {
      kept.removeLast();
    }
  }

  List<T> toList() {
    return List.copyOf(kept);
  }
}
