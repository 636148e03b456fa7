package muster.hub.index;

import java.util.Set;
import muster.proof.cache.BoundedCache;
import muster.proof.codec.Bytes;
import muster.proof.log.Entry;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what selections have made of stretches whose records had to be judged one by one. A later
 * read judges only the stretches that are new, or of which something has changed. Thread-safe.
 */
final class Judgements {
  private static final long MAX_BYTES = 16 << 20;
  private static final int ENTRY_BYTES = 400;
  private static final int BYTES_PER_ITEM = 250;

  /** All that a judgement depends on, beside its stretch and its dependencies. */
  record Question(Bytes series, Selection selection, Entry roster, Set<Long> lackingCutOff) {}

  /**
   * @param selected null if no record is
   * @param since the {@link Touches#now} from before its reader looked at the store
   */
  record Judgement(@Nullable Subtotal selected, Dependencies.Frozen dependencies, long since) {}

  private record Key(Question question, Group group, long first, long last) {
    Key(Question question, Subtotal stretch) {
      this(question, stretch.group(), stretch.first(), stretch.last());
    }
  }

  private final Touches touches = new Touches();
  private final BoundedCache<Key, Judgement> kept =
      new BoundedCache<>(
          MAX_BYTES, one -> ENTRY_BYTES + (long) BYTES_PER_ITEM * one.dependencies().items());

  Touches touches() {
    return touches;
  }

  /** Null unless one is kept that holds at this frontier. */
  @Nullable Judgement get(Question question, Subtotal stretch, QuerySource source) {
    Judgement known = kept.get(new Key(question, stretch));
    return known != null
            && !known.dependencies().isTouched(touches, known.since())
            && known.dependencies().holdsIn(source)
        ? known
        : null;
  }

  void put(Question question, Subtotal stretch, Judgement judgement) {
    kept.put(new Key(question, stretch), judgement);
  }
}
