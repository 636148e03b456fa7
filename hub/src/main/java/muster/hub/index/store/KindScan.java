package muster.hub.index.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import muster.hub.index.format.IndexKeys;
import muster.proof.merge.Keys;
import org.jspecify.annotations.Nullable;

/** Lists kinds in the order of their bytes, with one seek for each. */
public final class KindScan {
  private KindScan() {}

  /**
   * The first wanted kinds in the index, which may have come after any given frontier.
   *
   * @param after null to start with the first
   */
  public static List<String> first(
      BufferedStore store, @Nullable String after, Predicate<String> wanted, int limit) {
    byte[] all = IndexKeys.allSeries();
    NavigableSet<byte[]> unstored = new TreeSet<>(Arrays::compareUnsigned);
    store.unstoredSeries(all).forEach(series -> unstored.add(IndexKeys.pastKind(series)));
    List<String> kinds = new ArrayList<>();
    try (StoreView view = store.view()) {
      byte[] from = after == null ? all : IndexKeys.pastKind(IndexKeys.prefix(Keys.all(after)));
      while (kinds.size() < limit) {
        byte[] chunk = view.chunks().seek(from);
        if (chunk != null && IndexKeys.startsWith(chunk, all)) {
          unstored.add(IndexKeys.pastKind(chunk));
        }
        from = unstored.higher(from);
        if (from == null) {
          break;
        }
        String kind = IndexKeys.kindBefore(from);
        if (wanted.test(kind)) {
          kinds.add(kind);
        }
      }
    }
    return kinds;
  }

  public static boolean has(BufferedStore store, String kind) {
    byte[] prefix = IndexKeys.prefix(Keys.all(kind));
    if (!store.unstoredSeries(prefix).isEmpty()) {
      return true;
    }
    try (Relations stored = new Relations(store)) {
      return stored.hasKeys(prefix);
    }
  }
}
