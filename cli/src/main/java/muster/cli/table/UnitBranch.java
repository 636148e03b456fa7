package muster.cli.table;

import org.jspecify.annotations.Nullable;

/** One line through a unit's log, from its first record to a tip. */
final class UnitBranch {
  private final @Nullable UnitBranch parent;
  private final long sharedSize;

  /** It has the first {@code sharedSize} records of its parent, and then its own. */
  UnitBranch(@Nullable UnitBranch parent, long sharedSize) {
    this.parent = parent;
    this.sharedSize = sharedSize;
  }

  /** Whether it has the record that was written at that position of {@code origin}. */
  boolean has(UnitBranch origin, long position) {
    return equals(origin)
        || (position < sharedSize && parent != null && parent.has(origin, position));
  }
}
