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
  private final @Nullable Known[] byOrdinal;

  Prefixes(Holdings held) {
    this.held = held;
    this.byOrdinal = new Known[held.count()];
  }

  /** As {@link Holdings#prefixAt}, which must have one. */
  Entry at(int ordinal, long size) {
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
