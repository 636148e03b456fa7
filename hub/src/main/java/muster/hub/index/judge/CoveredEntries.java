package muster.hub.index.judge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.RecordLink;
import muster.hub.index.format.Slot;
import muster.hub.index.kv.OrderedStore.Pair;
import muster.hub.index.store.SkippingCursor;
import muster.proof.log.Count;
import muster.proof.log.UnitId;
import muster.proof.merge.Series;

/**
 * Where the entries that counts cover end. The record that completes one can change the count's
 * sum, whatever its own kind and key.
 */
public final class CoveredEntries {
  /** A branch of a log has grown from one size to another. */
  public record Growth(long unit, long from, long to) {
    /** Finds every count, since each is also noted at the roster's first record. */
    public static final Growth ANY = new Growth(UnitId.ROSTER, 0, 1);
  }

  private CoveredEntries() {}

  /** The link's detail is the count's series. */
  public static List<Pair> of(Count count, RecordLink link) {
    byte[] kind = IndexKeys.coveredOfKind(link.detail());
    List<Pair> pairs = new ArrayList<>(count.covers().size() + 1);
    pairs.add(link.under(IndexKeys.covered(kind, Growth.ANY.unit(), Growth.ANY.to())));
    count.covers().stream()
        .filter(entry -> entry.unit() != UnitId.ROSTER && entry.size() > 0)
        .forEach(
            entry -> pairs.add(link.under(IndexKeys.covered(kind, entry.unit(), entry.size()))));
    return pairs;
  }

  /** See {@code QueryIndex.anyCoverEndsIn}. A kind that is not wanted costs one seek. */
  public static boolean anyEndsIn(
      QuerySource source,
      List<Growth> growths,
      Predicate<String> kinds,
      BiPredicate<Long, Series> wanted) {
    byte[] all = IndexKeys.allCovered();
    List<Growth> inOrder =
        growths.stream().sorted(Comparator.comparing(one -> new Slot(one.unit, one.from))).toList();
    try (SkippingCursor seeker = new SkippingCursor(source.store().cursor())) {
      for (byte[] key = seeker.seek(all);
          key != null && IndexKeys.startsWith(key, all);
          key = seeker.moveTo(IndexKeys.pastKind(key))) {
        byte[] kind = IndexKeys.coveredOfKind(key);
        if (kinds.test(IndexKeys.kindOf(key))
            && inOrder.stream().anyMatch(one -> endsIn(source, seeker, kind, one, wanted))) {
          return true;
        }
      }
      return false;
    }
  }

  private static boolean endsIn(
      QuerySource source,
      SkippingCursor seeker,
      byte[] kind,
      Growth growth,
      BiPredicate<Long, Series> wanted) {
    byte[] past = IndexKeys.covered(kind, growth.unit, growth.to + 1);
    for (byte[] key = seeker.moveTo(IndexKeys.covered(kind, growth.unit, growth.from + 1));
        key != null && Arrays.compareUnsigned(key, past) < 0;
        key = seeker.step()) {
      RecordLink count = RecordLink.decode(seeker.value());
      if (count.address().position() < source.scope().end(count.address().segment())
          && wanted.test(growth.unit, IndexKeys.parse(count.detail()))) {
        return true;
      }
    }
    return false;
  }
}
