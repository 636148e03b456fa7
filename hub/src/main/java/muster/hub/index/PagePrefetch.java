package muster.hub.index;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import muster.proof.log.Op;
import muster.proof.merge.Answer;
import muster.proof.merge.Query;
import muster.protocol.replica.Branch;

/**
 * Reads the records of a page side by side, once the page's own reads turn out to wait for the
 * disk. The page then finds them in the kernel's cache. Keys in order lie all over the disk, and
 * one read at a time leaves it mostly idle.
 */
final class PagePrefetch implements AutoCloseable {
  static final int THREADS = 16;

  private static final long SLOW_READ_NANOS = 100_000;
  private static final int SLOW_READS = 8;

  private final Query query;
  private final QuerySource source;
  private final Executor threads;
  private final Queue<Runnable> reads = new ConcurrentLinkedQueue<>();
  private List<CompletableFuture<Void>> workers = List.of();
  private int slowReads;

  private PagePrefetch(Query query, QuerySource source, Executor threads) {
    this.query = query;
    this.source = source;
    this.threads = threads;
  }

  static Answer answer(Query query, QuerySource source, Executor threads) {
    if (!(query instanceof Query.History
        || (query instanceof Query.Values values && !values.keys().exact()))) {
      return new Lookup(query, source).answer();
    }
    try (PagePrefetch prefetch = new PagePrefetch(query, source, threads)) {
      return new Lookup(query, source.timingReads(prefetch::noteRead)).answer();
    }
  }

  /** What a read throws is left for the page to meet. */
  @Override
  public void close() {
    reads.clear();
    workers.forEach(worker -> worker.exceptionally(_ -> null).join());
  }

  private void noteRead(long nanos) {
    slowReads = Math.max(0, slowReads + (nanos > SLOW_READ_NANOS ? 1 : -1));
    if (slowReads == SLOW_READS && workers.isEmpty()) {
      for (Spot spot : likelyRecords()) {
        Branch branch = source.carrier(source.scope().unitOf(spot.strand()), spot.strand());
        reads.add(() -> branch.read(spot.position(), spot.position() + 1, 1));
      }
      Runnable work =
          () -> Stream.generate(reads::poll).takeWhile(Objects::nonNull).forEach(Runnable::run);
      workers =
          Stream.generate(() -> CompletableFuture.runAsync(work, threads)).limit(THREADS).toList();
    }
  }

  private List<Spot> likelyRecords() {
    List<Spot> spots = new ArrayList<>();
    AtomicInteger seriesLeft = new AtomicInteger(query.page().limit());
    new Lookup(query, source)
        .open(
            Objects.requireNonNull(query.keys()),
            (series, view) -> {
              if (series.op() == Op.LOG || query instanceof Query.History) {
                new OpenSeries(source, view, series)
                    .reader()
                    .visitUnlisted(posting -> {
                      if (spots.size() < query.page().limit()
                          && posting.position() < source.scope().end(posting.strand())) {
                        spots.add(new Spot(posting.strand(), posting.position()));
                      }
                    });
              }
              return spots.size() < query.page().limit() && seriesLeft.decrementAndGet() > 0;
            });
    return spots;
  }
}
