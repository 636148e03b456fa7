package muster.hub.index;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import muster.hub.index.kv.StoreException;
import muster.hub.index.store.HeavySeries;
import muster.proof.log.Frontier;
import muster.proof.merge.Query;
import muster.proof.merge.Series;
import muster.protocol.replica.DamagedException;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/**
 * The threads that spare later questions their wait. One keeps the kinds' tables, and one reads the
 * {@link HeavySeries} ahead.
 */
final class Preparer {
  private static final Duration READ_AHEAD_PAUSE = Duration.ofSeconds(1);
  private static final Duration MAX_REST = Duration.ofSeconds(10);

  private final QueryIndex queries;
  private final Index index;
  private final Supplier<@Nullable Holdings> holdings;

  @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it.
  private final List<Thread> threads =
      List.of(
          Thread.ofPlatform().daemon().name("query-index-reader").unstarted(this::readAhead),
          Thread.ofPlatform()
              .daemon()
              .name("query-tables")
              .priority(Thread.MIN_PRIORITY)
              .unstarted(this::keepTables));

  private volatile boolean closed;

  /** It rests while {@code holdings} gives null. */
  Preparer(QueryIndex queries, Index index, Supplier<@Nullable Holdings> holdings) {
    this.queries = queries;
    this.index = index;
    this.holdings = holdings;
  }

  void start() {
    threads.forEach(Thread::start);
  }

  void stop() {
    closed = true;
    threads.forEach(LockSupport::unpark);
  }

  void join() throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private void keepTables() {
    TableUpkeep upkeep = new TableUpkeep();
    while (!closed) {
      Holdings held = holdings.get();
      boolean more = false;
      try {
        more =
            held != null
                && Boolean.TRUE.equals(
                    index.ifOpen(
                        open -> upkeep.round(open, held.records(), queries::backlogRecords)));
      } catch (StoreException | DamagedException _) {
        // The index or the replica mends that, and a later round goes on.
      }
      LockSupport.parkNanos(more ? 0 : TableUpkeep.PERIOD.toNanos());
    }
  }

  /** After a short round it rests four times as long. */
  private void readAhead() {
    for (Holdings read = null; !closed; ) {
      Holdings held = holdings.get();
      long startNanos = System.nanoTime();
      if (held != null && !held.equals(read) && readAhead(held)) {
        read = held;
      }
      long spentNanos = System.nanoTime() - startNanos;
      LockSupport.parkNanos(
          READ_AHEAD_PAUSE.toNanos() + Math.min(4 * spentNanos, MAX_REST.toNanos()));
    }
  }

  /** Returns whether it has read at all of the holdings. */
  private boolean readAhead(Holdings held) {
    try {
      Series first = index.heavyAfter(null);
      if (first == null) {
        return false;
      }
      boolean whole = index.backlogRecords(held) == 0;
      Frontier reached = index.reflected(held, held.frontier());
      for (Series series = first; series != null; series = index.heavyAfter(series)) {
        for (Query query : HeavySeries.queriesOn(series)) {
          queries.answer(query, reached, held.roster(), Duration.ZERO);
        }
      }
      return whole;
    } catch (IndexBehindException | StoreException | DamagedException _) {
      return false;
    }
  }
}
