package muster.hub.index.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;
import muster.hub.index.format.Group;
import muster.hub.index.format.ImportBatch;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.Tuning;
import muster.hub.index.kv.JoinedCursor;
import muster.hub.index.kv.OrderedStore;
import muster.hub.index.kv.OrderedStore.Pair;
import muster.hub.index.kv.StoreException;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * The store, with the one or two epochs that are not yet in it. One thread adds; any may read.
 *
 * <p>If the store refuses an epoch, as on a full disk, that epoch stays in memory and the next one
 * grows past its usual size. So the index still reaches the hub's last durable record.
 */
public final class BufferedStore {
  private static final long MAX_EPOCH_BYTES = 64 << 20;

  /** A read takes about 200 bytes for each posting of its series that is in memory. */
  private static final int MAX_SERIES_POSTINGS = 1 << 17;

  private final OrderedStore store;
  private final Tuning tuning;
  private final Executor writer;
  private final NewSpellings spellings = new NewSpellings();
  private final LastAffected touches = new LastAffected();

  /** Oldest first; entries go to the last. Their tables are guarded by this object's lock. */
  private volatile List<Epoch> unstored;

  private PostingTable spare = new PostingTable();
  private CompletableFuture<?> writing = CompletableFuture.completedFuture(null);
  private volatile @Nullable StoreException failure;

  public BufferedStore(OrderedStore store, long nextEpoch, Tuning tuning, Executor writer) {
    this.store = store;
    this.tuning = tuning;
    this.writer = writer;
    this.unstored = List.of(new Epoch(nextEpoch, new PostingTable()));
  }

  /** Why an epoch could not be written, or null if all could. */
  public @Nullable StoreException failure() {
    return failure;
  }

  public Tuning tuning() {
    return tuning;
  }

  public LastAffected touches() {
    return touches;
  }

  public synchronized void add(Entries entries) {
    unstored.getLast().add(entries, spellings);
  }

  /**
   * Ends the epoch if it is full.
   *
   * @param progress given the next epoch's number, the pair that says what has been added so far
   * @throws StoreException if nothing more may be added
   */
  public void makeRoom(LongFunction<Pair> progress) {
    if (unstored.getLast().isFull(tuning)) {
      endEpoch(progress);
    }
    StoreException failed = failure;
    if (failed != null && (failed.corrupt() || isAtItsLimit(unstored.getLast()))) {
      throw failed;
    }
  }

  /** Closes the store, after writing what is in memory if it can. */
  public void close(LongFunction<Pair> progress) {
    if (!unstored.getLast().postings().isEmpty()) {
      endEpoch(progress);
    }
    writing.join();
    store.close();
  }

  /** The value under a key that is only looked up, such as that of a request id. */
  public byte @Nullable [] uses(byte[] key) {
    synchronized (this) {
      for (Epoch epoch : unstored.reversed()) {
        byte[] value = epoch.postings().newest(key);
        if (value != null) {
          return value;
        }
      }
    }
    return store.get(key);
  }

  /** The same for one that must be there. */
  public byte[] required(byte[] key) {
    byte[] value = uses(key);
    if (value == null) {
      throw new StoreException("an entry is missing", true, null);
    }
    return value;
  }

  /** Null if the group is in none. */
  public @Nullable ImportBatch batchOf(Group group) {
    return group.batch() == Group.NO_BATCH
        ? null
        : ImportBatch.decode(required(IndexKeys.batch(group.segment(), group.batch())));
  }

  /** The keys of the request ids that start with this one's. */
  Collection<byte[]> requestKeys(byte[] prefix) {
    Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    keys.addAll(unstoredSeries(prefix));
    try (OrderedStore.Cursor cursor = store.cursor()) {
      for (byte[] key = cursor.seek(prefix);
          key != null && IndexKeys.startsWith(key, prefix);
          key = cursor.step()) {
        keys.add(key);
      }
    }
    return keys;
  }

  /** A cursor over everything but the postings and request ids in memory. */
  public OrderedStore.Cursor cursor() {
    // Memory is looked at first, here and below: what leaves it is by then in the store.
    List<Epoch> epochs = unstored;
    OrderedStore.Cursor cursor = store.cursor();
    for (Epoch epoch : epochs) {
      cursor = new JoinedCursor(epoch.pairs().cursor(), cursor);
    }
    return cursor;
  }

  /** Sees every epoch that has left memory by now. */
  public StoreView view() {
    return new StoreView(store, lastStoredEpoch());
  }

  /** A reader that serves until the next one is made from the same view. */
  public SeriesReader read(StoreView view, byte[] series) {
    Encoder postings = new Encoder();
    long lastStored;
    synchronized (this) {
      lastStored = lastStoredEpoch();
      unstored.reversed().forEach(epoch -> epoch.postings().copy(series, postings));
    }
    view.advanceTo(lastStored);
    return new SeriesReader(view, series, postings.toByteArray());
  }

  /** False only if the series has no posting. It leaves the view's last reader as it is. */
  public boolean mayHave(StoreView view, byte[] series) {
    synchronized (this) {
      if (lastStoredEpoch() > view.lastEpoch()
          || unstored.stream().anyMatch(epoch -> epoch.postings().newest(series) != null)) {
        return true;
      }
    }
    byte[] chunk = view.chunks().moveTo(series);
    return chunk != null && IndexKeys.startsWith(chunk, series);
  }

  /** The series with a prefix that have postings in memory, in no order and perhaps twice. */
  public synchronized List<byte[]> unstoredSeries(byte[] prefix) {
    List<byte[]> series = new ArrayList<>();
    unstored.forEach(epoch -> series.addAll(epoch.postings().seriesStartingWith(prefix)));
    return series;
  }

  /** The same for the series under a key of {@link IndexKeys#spellings}. */
  synchronized List<byte[]> unstoredSpellings(byte[] key) {
    return unstored.stream().flatMap(epoch -> epoch.spellings(key).stream()).toList();
  }

  private static boolean isAtItsLimit(Epoch epoch) {
    return epoch.bytes() >= MAX_EPOCH_BYTES
        || epoch.postings().longestList() >= MAX_SERIES_POSTINGS;
  }

  public long lastStoredEpoch() {
    return unstored.getFirst().number() - 1;
  }

  /** See {@link #makeRoom}. */
  public void endEpoch(LongFunction<Pair> progress) {
    writing.join();
    if (failure != null) {
      return;
    }
    Epoch ended = unstored.getLast();
    Epoch next = new Epoch(ended.number() + 1, spare);
    Pair reached = progress.apply(next.number());
    unstored = List.of(ended, next);
    spare = ended.postings();
    writing = CompletableFuture.runAsync(() -> write(ended, reached, next), writer);
  }

  private void write(Epoch ended, Pair progress, Epoch next) {
    try {
      ended.writeTo(store, progress, tuning);
      synchronized (this) {
        unstored = List.of(next);
        ended.postings().clear();
      }
    } catch (StoreException e) {
      failure = e;
    } catch (MalformedException e) {
      failure = new StoreException(String.valueOf(e.getMessage()), true, e);
    }
  }
}
