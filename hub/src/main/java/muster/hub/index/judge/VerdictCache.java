package muster.hub.index.judge;

import java.util.List;
import java.util.stream.Stream;
import muster.hub.index.format.Group;
import muster.hub.index.format.Subtotal;
import muster.proof.cache.BoundedCache;
import muster.proof.codec.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what selections have made of stretches whose records had to be judged one by one. A later
 * read judges only the stretches that are new, or of which something has changed. Thread-safe.
 */
public final class VerdictCache {
  /** Stretches are kept apart by their size, so that many small ones never push out a large one. */
  private static final int SIZES = 4;

  private static final int BITS_PER_SIZE = 4;
  private static final long BYTES_PER_SIZE = 5 << 20;
  private static final int ENTRY_BYTES = 400;
  private static final int BYTES_PER_ITEM = 250;

  /** All that a judgement depends on, beside its stretch and its dependencies. */
  record Question(Bytes series, Selection selection, boolean countsPending) {}

  /**
   * @param selected null if no record is
   * @param work what it would cost to make again, in records that are passed by their postings
   * @param since the {@code LastAffected.now} from before its reader looked at the store
   */
  record Judgement(
      @Nullable Subtotal selected, long work, Dependencies.Frozen dependencies, long since) {}

  private record Key(Question question, Group group, long first, long last) {
    Key(Question question, Subtotal stretch) {
      this(question, stretch.group(), stretch.first(), stretch.last());
    }
  }

  private final List<BoundedCache<Key, Judgement>> bySize =
      Stream.generate(
              () -> new BoundedCache<Key, Judgement>(BYTES_PER_SIZE, VerdictCache::heldBytes))
          .limit(SIZES)
          .toList();

  /** Null unless one is kept that holds at this frontier. */
  @Nullable Judgement get(Question question, Subtotal stretch, QuerySource source) {
    Judgement known = keptWith(stretch).get(new Key(question, stretch));
    return known != null
            && !known.dependencies().isTouched(source.store().touches(), known.since())
            && known.dependencies().holdsIn(source)
        ? known
        : null;
  }

  void put(Question question, Subtotal stretch, Judgement judgement) {
    keptWith(stretch).put(new Key(question, stretch), judgement);
  }

  /** The first has those of under 256 records, the next of under 4,096, and so on. */
  private BoundedCache<Key, Judgement> keptWith(Subtotal stretch) {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(stretch.count());
    return bySize.get(Math.clamp((bits - 1) / BITS_PER_SIZE - 1, 0, SIZES - 1));
  }

  private static long heldBytes(Judgement judgement) {
    return ENTRY_BYTES + (long) BYTES_PER_ITEM * judgement.dependencies().items();
  }
}
