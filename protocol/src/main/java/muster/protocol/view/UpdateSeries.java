package muster.protocol.view;

import java.lang.ref.WeakReference;
import java.util.BitSet;
import muster.proof.log.Sizes;
import org.jspecify.annotations.Nullable;

/**
 * One hub's updates since it last started from nothing. Each only adds to the one before, so
 * holdings that have all of one have all of those before it, and so do any larger holdings. A proof
 * asks about hundreds of inventories, and this answers for most. Thread-safe.
 */
final class UpdateSeries {
  private record Held(long counter, WeakReference<Sizes> by) {}

  private volatile @Nullable Held held;

  /** The ordinals at which the update of that counter lists more than {@code ours}. */
  BitSet above(long counter, Sizes listed, Sizes ours) {
    Held known = held;
    Sizes bound = known == null || known.counter < counter ? null : known.by.get();
    if (bound != null && bound.isWithin(ours)) {
      return new BitSet();
    }
    BitSet above = listed.above(ours);
    if (above.isEmpty()) {
      held = new Held(counter, new WeakReference<>(ours));
    }
    return above;
  }
}
