package muster.hub.index;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import muster.hub.index.column.ColumnSpace;
import muster.hub.index.column.KeptResults;
import muster.hub.index.kv.StoreHome;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.merge.Result;

/**
 * A {@link KindTable} with the news that it has yet to take in. Whoever needs it does that work, so
 * the index's own thread only copies a few bytes. Its memory goes once all have closed it.
 * Thread-safe.
 */
final class LiveTable implements AutoCloseable {
  private final ColumnSpace space;
  private final KindTable table;
  private final TableLoader loader;
  private final KeptResults sides;
  private final Lock loading = new ReentrantLock(true);
  private final AtomicInteger users = new AtomicInteger(1);
  private final AtomicBoolean resident = new AtomicBoolean();

  // Guarded by this object's lock.
  private Encoder news = new Encoder();
  private long noted;

  // Guarded by the lock for loading.
  private Decoder taken = new Decoder(new byte[0]);
  private long takenUpTo;
  private boolean failed;

  private volatile long published = -1;

  LiveTable(String fold, StoreHome home, BufferedStore store, Map<Long, IndexedLog> logs) {
    space = new ColumnSpace(home, loading);
    table = new KindTable(space, logs);
    sides = new KeptResults(space);
    Map<Integer, Strand> strands = new HashMap<>();
    logs.values().forEach(log -> log.strands().forEach(strand -> strands.put(strand.id(), strand)));
    loader = new TableLoader(table, store, fold, strands);
  }

  synchronized void note(TableNews one) {
    one.write(news);
    noted++;
  }

  synchronized int newsBytes() {
    return news.size();
  }

  /** Whether it is worth making again: most rows came as news, and may be overtaken. */
  synchronized boolean isSpent() {
    return published > 2_000_000 + 3L * (table.extent().rows() - published);
  }

  /**
   * The table, once it has all that was indexed before this call. {@code pace} runs between steps.
   */
  KindTable caughtUp(Runnable pace) {
    resident.set(true);
    space.distrust();
    for (long needed = noted(); published < needed; pace.run()) {
      var _ = changing(this::step);
    }
    return table;
  }

  /** See {@link KindTable#numberOf}. */
  int numberOf(byte[] series) {
    return changing(() -> table.numberOf(series));
  }

  /** The row of a {@link Query.Contested} with that winner and rival. */
  Result sides(int series, int winner, int rival, Supplier<Result> make) {
    loading.lock();
    try {
      return sides.get(series, winner, rival, make);
    } finally {
      loading.unlock();
    }
  }

  boolean isCaughtUp() {
    return published == noted();
  }

  void unload() {
    if (resident.getAndSet(false)) {
      space.unload();
    }
  }

  LiveTable retained() {
    users.incrementAndGet();
    return this;
  }

  @Override
  public void close() {
    if (users.decrementAndGet() == 0) {
      space.close();
    }
  }

  /** Returns how much news is published. */
  private long step() {
    if (taken.remaining() > 0) {
      loader.loadNews(taken);
    } else if (!loader.loadStored() && !loader.fill()) {
      table.publish();
      published = takenUpTo;
      takeNews();
    }
    return published;
  }

  /** A change that fails may have been half done, so none follows it. */
  private <T> T changing(Supplier<T> change) {
    loading.lock();
    try {
      if (failed) {
        throw new UncheckedIOException(new IOException("the columns could not be made"));
      }
      failed = true;
      T result = change.get();
      failed = false;
      return result;
    } finally {
      loading.unlock();
    }
  }

  private synchronized long noted() {
    return noted;
  }

  private synchronized void takeNews() {
    taken = new Decoder(news.toByteArray());
    takenUpTo = noted;
    news = new Encoder();
  }
}
