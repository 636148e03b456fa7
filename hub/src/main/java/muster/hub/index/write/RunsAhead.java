package muster.hub.index.write;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import muster.hub.index.format.IndexedLog;
import muster.proof.codec.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Has another thread read the next run of a log that is far behind, as in an import, while this one
 * is indexed. Reading is half of the work.
 */
final class RunsAhead {
  private static final int MAX_LOGS = 3;

  /** The readers give way to all other threads, and a query may be waiting. */
  private static final long PATIENCE_MILLIS = 10;

  private final IndexHelpers helpers;
  private final Map<Long, CompletableFuture<@Nullable ReadRun>> byUnit = new ConcurrentHashMap<>();

  RunsAhead(IndexHelpers helpers) {
    this.helpers = helpers;
  }

  void readAfter(ReadRun run, int records) {
    IndexedLog.Gap rest = new IndexedLog.Gap(run.grown(run.gap()), run.gap().branch());
    if (rest.length() >= records && byUnit.size() < MAX_LOGS) {
      byUnit.put(
          rest.branch().unit(),
          CompletableFuture.supplyAsync(
              () ->
                  ReadRun.of(
                      rest, records, helpers.omitted(), ByteBuffer.allocate(0), new Encoder()),
              helpers.readers()));
    }
  }

  /** Null unless the start of that gap has been read in time. Any thread may call it. */
  @Nullable ReadRun take(IndexedLog.Gap gap) {
    CompletableFuture<@Nullable ReadRun> coming = byUnit.remove(gap.branch().unit());
    ReadRun run =
        coming == null
            ? null
            : coming
                .completeOnTimeout(null, PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                .exceptionally(_ -> null)
                .join();
    return run != null
            && run.gap().segment().end() == gap.segment().end()
            && gap.branch().holds(gap.segment().end() + run.count(), run.root())
        ? new ReadRun(gap, run.items(), run.count(), run.root(), run.bytes(), run.quotaBytes())
        : null;
  }
}
