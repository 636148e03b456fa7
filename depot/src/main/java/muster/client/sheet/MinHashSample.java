package muster.client.sheet;

import java.util.List;
import java.util.TreeSet;

/** The lowest of many hashes, which are a sample of them that does not depend on their order. */
final class MinHashSample {
  private final TreeSet<Long> kept = new TreeSet<>();
  private final int limit;

  MinHashSample(int limit) {
    this.limit = limit;
  }

  void add(long hash) {
    if ((kept.size() < limit || hash < kept.last()) && kept.add(hash) && kept.size() > limit) {
      kept.removeLast();
    }
  }

  List<Long> hashes() {
    return List.copyOf(kept);
  }
}
