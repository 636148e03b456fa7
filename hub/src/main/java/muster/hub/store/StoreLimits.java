package muster.hub.store;

/**
 * The sizes that bound a store. None affects the format, so they may change between runs.
 *
 * @param batchBytes a batch takes no more writes once it is this large
 * @param segmentBytes a segment takes no more batches once it is this large
 * @param checkpointBytes how much may be written between checkpoints, and so replayed after a crash
 * @param recentBytes how much of what was last committed is still read from memory
 * @param cachedPages tree pages kept in memory: this many of the newest, and as many read back. A
 *     proof needs every page that has filled since the inventory of its furthest witness.
 * @param openSegments segment files kept open, besides those in use
 * @param reserveBytes space that is held back for when the disk fills
 * @param lowSpaceBytes below this much free space the store asks not to be written to
 * @param startScrubBytes how much is scrubbed before the store opens
 */
public record StoreLimits(
    int batchBytes,
    long segmentBytes,
    long checkpointBytes,
    int recentBytes,
    int cachedPages,
    int openSegments,
    int reserveBytes,
    long lowSpaceBytes,
    long startScrubBytes) {
  public static final StoreLimits DEFAULT =
      new StoreLimits(
          8 << 20, 256 << 20, 256 << 20, 24_000_000, 8192, 128, 4 << 20, 32 << 20, 32 << 20);

  /** So small that a few dozen records reach every limit. For tests and simulation. */
  public static final StoreLimits SMALL =
      new StoreLimits(4 << 10, 16 << 10, 24 << 10, 2 << 10, 2, 2, 16 << 10, 4 << 10, 8 << 10);
}
