package muster.hub.index.kv;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Where an ordered store lives between one opening and the next. */
public interface StoreHome {
  /** Opens the store, which is empty at first. */
  OrderedStore open();

  /** Empties the store, which must be closed. */
  void erase();

  /** Whether a store that has refused writes is worth opening again. */
  boolean hasRoom();

  /** Where other files may lie that {@link #erase} deletes too, if anywhere. */
  default @Nullable Path folder() {
    return null;
  }

  /** Whether so many bytes of working data would leave room for records. */
  default boolean canSpare(long bytes) {
    return true;
  }

  /**
   * Zeros for working data that need not outlast the arena.
   *
   * @throws java.io.UncheckedIOException if there is no room
   */
  default MemorySegment scratch(long bytes, Arena arena) {
    return arena.allocate(bytes);
  }
}
