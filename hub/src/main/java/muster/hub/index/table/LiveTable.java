package muster.hub.index.table;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import muster.hub.index.column.ColumnSpace;
import muster.hub.index.column.KeptResults;
import muster.hub.index.format.BranchSegment;
import muster.hub.index.format.IndexedLog;
import muster.hub.index.format.TableUpdate;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.merge.Result;
import org.jspecify.annotations.Nullable;

/**
 * A {@link KindTable} with the news that it has yet to take in. Whoever needs it does that work, so
 * the index's own thread only copies a few bytes. It is resident only while it is used, and its
 * memory goes once all have closed it. Thread-safe.
 */
public final class LiveTable implements AutoCloseable {
  /** A kind with fewer records gets its table within a question. */
  public static final int LARGE_RECORDS = 4096;

  /** About what a step of loading touches. */
  private static final int STEP_BYTES = 128 << 10;

  /** Saving takes at most one part in so many of the time. */
  private static final int SAVING_SHARE = 500;

  /** A kept result costs as much to make again as this many rows. */
  private static final int ROWS_FOR_A_RESULT = 8;

  private final String fold;
  private final TableSources sources;
  private final KnownSides known;
  private final ColumnSpace space;
  private final KindTable table;
  private final TableLoader loader;
  private final KeptResults sides;

  /** The units whose logs the index had yet to find in the replica. Their records get no rows. */
  private final List<Long> unmatched;

  private final Lock loading = new ReentrantLock(true);
  private final AtomicInteger users = new AtomicInteger(1);
  private final AtomicBoolean resident = new AtomicBoolean();

  // Guarded by this object's lock.
  private Encoder news = new Encoder();
  private long noted;

  /** None of the news is of an earlier epoch. */
  private long newsEpoch;

  // Guarded by the lock for loading.
  private Decoder taken = new Decoder(new byte[0]);
  private long takenUpTo;
  private long takenEpoch;
  private boolean resumes;
  private boolean failed;

  /** Those of the last save, less what it would cost to make the results since. */
  private long savedRows;

  private long nextSaveNanos = System.nanoTime();

  /** The news that a saved table had taken in. */
  private volatile long earlierNews;

  private volatile long published = -1;

  /** Unless it {@code resumes} from any that was saved, it is made from the index alone. */
  LiveTable(String fold, TableSources sources, Map<Long, IndexedLog> logs, boolean resumes) {
    this.fold = fold;
    this.sources = sources;
    this.resumes = resumes;
    newsEpoch = sources.store().lastStoredEpoch() + 1;
    unmatched = sources.storedUnits().stream().filter(unit -> !logs.containsKey(unit)).toList();
    space = new ColumnSpace(sources.home(), loading);
    table = new KindTable(space, logs);
    sides = new KeptResults(space);
    known = new KnownSides(table, space);
    Map<Integer, BranchSegment> segments = new HashMap<>();
    logs.values()
        .forEach(log -> log.segments().forEach(segment -> segments.put(segment.id(), segment)));
    loader = new TableLoader(table, sides, sources, fold, segments);
  }

  boolean lacksAnyOf(Map<Long, IndexedLog> logs) {
    return unmatched.stream().anyMatch(logs::containsKey);
  }

  synchronized void note(TableUpdate one) {
    one.write(news);
    noted++;
  }

  synchronized int newsBytes() {
    return news.size();
  }

  /** Whether it is worth making again: most rows came as news, and may be overtaken. */
  synchronized boolean isSpent() {
    long all = earlierNews + published;
    return published >= 0 && all > 2_000_000 + 3L * (table.extent().rows() - all);
  }

  /**
   * The table, once it has all that was indexed before this call. {@code pace} runs between steps.
   */
  public KindTable caughtUp(Runnable pace) {
    resident.set(true);
    space.distrust();
    for (long needed = noted(); published < needed; pace.run()) {
      var _ = changing(this::step);
    }
    return table;
  }

  /** See {@link KindTable#numberOf}. */
  public int numberOf(byte[] series) {
    return changing(() -> table.numberOf(series));
  }

  /** Its methods must be called {@link #alone}. */
  public KnownSides.Finder sidesAt(RowCandidates states, long records) {
    return alone(() -> known.at(states, records));
  }

  /** The row of a {@link Query.Contested} with those sides. */
  public Result sides(int series, KnownSides.Sides found, Supplier<Result> make) {
    return alone(() ->
        sides.get(
            series,
            found.winner(),
            found.rival(),
            () -> {
              savedRows -= ROWS_FOR_A_RESULT;
              return make.get();
            }));
  }

  /** While no other thread changes the table. */
  public <T extends @Nullable Object> T alone(Supplier<T> work) {
    loading.lock();
    try {
      return work.get();
    } finally {
      loading.unlock();
    }
  }

  /** Saves it if it has grown by enough, and only the caller is using it. */
  public void saveIfDue() {
    if (isShared() || !loading.tryLock()) {
      return;
    }
    try {
      long startNanos = System.nanoTime();
      if (table.added() - savedRows >= Math.max(LARGE_RECORDS, table.added() / 100)
          && startNanos - nextSaveNanos >= 0
          && save()) {
        nextSaveNanos = startNanos + SAVING_SHARE * (System.nanoTime() - startNanos);
      }
    } finally {
      loading.unlock();
    }
  }

  /** Returns false if it is not whole just now. */
  boolean save() {
    return changing(() -> {
      if (published < 0 || table.extent().rows() < table.added() || !unmatched.isEmpty()) {
        return false;
      }
      resident.set(true);
      sources
          .saved()
          .save(
              fold,
              space.bytes(),
              out -> {
                out.head().varint(earlierNews + published);
                loader.save(out, taken.remaining() > 0 ? takenEpoch : newsEpoch());
              });
      savedRows = table.added();
      return true;
    });
  }

  /** Whether someone holds it besides the caller and {@link KindTables}. */
  public boolean isShared() {
    return users.get() > 2;
  }

  int rows() {
    return table.extent().rows();
  }

  public boolean isCaughtUp() {
    return published == noted();
  }

  LiveTable retained() {
    users.incrementAndGet();
    return this;
  }

  @Override
  public void close() {
    if (!isShared() && resident.getAndSet(false)) {
      space.unload();
    }
    if (users.decrementAndGet() == 0) {
      space.close();
    }
  }

  /** Returns how much news is published. */
  private long step() {
    space.touched(STEP_BYTES);
    if (resumes) {
      resumes = false;
      sources
          .saved()
          .load(
              fold,
              in -> {
                earlierNews = in.head().varint();
                loader.load(in);
              });
      savedRows = table.added();
    } else if (taken.remaining() > 0) {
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
    return alone(() -> {
      if (failed) {
        throw new UncheckedIOException(new IOException("the columns could not be made"));
      }
      failed = true;
      T result = change.get();
      failed = false;
      return result;
    });
  }

  private synchronized long noted() {
    return noted;
  }

  private synchronized long newsEpoch() {
    return newsEpoch;
  }

  private synchronized void takeNews() {
    takenEpoch = newsEpoch;
    newsEpoch = sources.store().lastStoredEpoch() + 1;
    taken = new Decoder(news.toByteArray());
    takenUpTo = noted;
    news = new Encoder();
  }
}
