package muster.client.outbox;

/** Where an entry, which is a size and a root, lies against a unit's own log. */
public enum Lineage {
  /** The log had that root at that size. Its end lies on it too. */
  ON_LOG,

  /** The log had another root at that size, or the entry is another unit's. */
  OFF_LOG,

  /** The entry is longer than the log, so another copy of the unit wrote it. */
  BEYOND_END,

  /** The outbox no longer has the log at that size, all of which is saved. */
  NOT_KEPT;

  /** Whether the outbox has lost the entry, given that it once had it. */
  public boolean isLost() {
    return this == OFF_LOG || this == BEYOND_END;
  }
}
