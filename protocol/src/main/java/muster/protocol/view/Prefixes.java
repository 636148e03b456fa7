package muster.protocol.view;

import java.util.Objects;
import muster.proof.log.Entry;
import org.jspecify.annotations.Nullable;

/**
 * The prefixes of held logs that one proof's witnesses list. Between them they list only a few
 * sizes of each log, so each is looked up once and then shared. For one thread.
 */
final class Prefixes {
  private record Known(long size, Entry prefix, @Nullable Known next) {}

  private final Holdings held;
  private final long[] heldSizes;

  /** Most are listed whole, and are found here without following any chain. */
  private final @Nullable Entry[] whole;

  private final @Nullable Known[] byOrdinal;

  Prefixes(Holdings held) {
    this.held = held;
    this.heldSizes = held.sizes().toArray();
    this.whole = new Entry[held.count()];
    this.byOrdinal = new Known[held.count()];
  }

  /** As {@link Holdings#prefixAt}, which must have one. */
  Entry at(int ordinal, long size) {
    if (size == heldSizes[ordinal]) {
      Entry entry = whole[ordinal];
      if (entry == null) {
        entry = Objects.requireNonNull(held.prefixAt(ordinal, size));
        whole[ordinal] = entry;
      }
      return entry;
    }
    for (Known known = byOrdinal[ordinal]; known != null; known = known.next) {
      if (known.size == size) {
        return known.prefix;
      }
    }
    Entry prefix = Objects.requireNonNull(held.prefixAt(ordinal, size));
    byOrdinal[ordinal] = new Known(size, prefix, byOrdinal[ordinal]);
    return prefix;
  }
}
