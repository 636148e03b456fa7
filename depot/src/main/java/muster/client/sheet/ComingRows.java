package muster.client.sheet;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.apache.commons.io.function.IOSupplier;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/**
 * Gives the items of a source in order. If there are many, another thread makes the next batch
 * while this one is used. What the source throws shows after the items before it.
 */
final class ComingRows<T> implements Iterator<T>, AutoCloseable {
  private static final int BATCH_BYTES = 512 << 10;

  private record Batch<T>(Iterator<T> items, boolean last, @Nullable RuntimeException fault) {}

  private final IOSupplier<@Nullable T> source;
  private final ToLongFunction<T> bytesOf;
  private Batch<T> batch;
  private @Nullable CompletableFuture<Batch<T>> coming;

  /** The source gives null at its end. Its faults become {@link UncheckedIOException}s. */
  ComingRows(IOSupplier<@Nullable T> source, ToLongFunction<T> bytesOf) {
    this.source = source;
    this.bytesOf = bytesOf;
    batch = readBatch();
    readAhead();
  }

  @Override
  public boolean hasNext() {
    if (!batch.items.hasNext() && coming != null) {
      batch = coming.join();
      readAhead();
    }
    if (!batch.items.hasNext() && batch.fault != null) {
      throw batch.fault;
    }
    return batch.items.hasNext();
  }

  @Override
  public T next() {
    boolean _ = hasNext();
    return batch.items.next();
  }

  /** Returns once no other thread uses the source. */
  @Override
  public void close() {
    if (coming != null) {
      coming.join();
    }
  }

  private void readAhead() {
    coming = batch.last ? null : CompletableFuture.supplyAsync(this::readBatch);
  }

  private Batch<T> readBatch() {
    List<T> items = new ArrayList<>();
    try {
      long bytes = 0;
      for (T item; bytes < BATCH_BYTES && (item = Uncheck.get(source)) != null; ) {
        items.add(item);
        bytes += bytesOf.applyAsLong(item);
      }
      return new Batch<>(items.iterator(), bytes < BATCH_BYTES, null);
    } catch (RuntimeException e) {
      return new Batch<>(items.iterator(), true, e);
    }
  }
}
