package muster.hub.index.write;

import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The threads that work for an index beside its own, and what it is spared.
 *
 * @param writer writes each full epoch to the store while steps fill the next
 * @param readers read records for a step, and parse them for a table. On a busy machine they may be
 *     slow to run.
 * @param prefetchers wait for the disk side by side; see {@code Prefetch}
 * @param maxUnhelpedRecords up to this backlog, steps do not wait for the readers
 */
public record IndexHelpers(
    Executor writer,
    Executor readers,
    @Nullable Executor prefetchers,
    long maxUnhelpedRecords,
    OmittedRecords omitted) {
  /** All the work is done within each step. */
  public static final IndexHelpers NONE = writingOn(Runnable::run);

  public IndexHelpers(
      Executor writer, Executor readers, @Nullable Executor prefetchers, long maxUnhelpedRecords) {
    this(writer, readers, prefetchers, maxUnhelpedRecords, OmittedRecords.NONE);
  }

  public static IndexHelpers writingOn(Executor writer) {
    return new IndexHelpers(writer, Runnable::run, null, Long.MAX_VALUE);
  }
}
