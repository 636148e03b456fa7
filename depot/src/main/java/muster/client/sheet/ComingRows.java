package muster.client.sheet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives the items of a source in order. If there are many, another thread makes the next batch
 * while this one is used. What the source throws shows after the items before it.
 */
final class ComingRows<T> implements Iterator<T>, AutoCloseable {
  private static final int BATCH_BYTES = 512 << 10;

  /** Gives null at its end. One thread at a time calls it. */
  interface Source<T> {
    @Nullable T next() throws IOException;
  }

  private record Batch<T>(List<T> items, boolean last, @Nullable RuntimeException fault) {}

  private final Source<T> source;
  private final ToLongFunction<T> bytesOf;
  private Batch<T> batch;
  private int taken;
  private @Nullable CompletableFuture<Batch<T>> coming;

  /** An {@link IOException} of the source becomes an {@link UncheckedIOException}. */
  ComingRows(Source<T> source, ToLongFunction<T> bytesOf) {
    this.source = source;
    this.bytesOf = bytesOf;
    batch = readBatch();
    readAhead();
  }

  static <T> ComingRows<T> of(Iterator<T> source, ToLongFunction<T> bytesOf) {
    return new ComingRows<>(() -> source.hasNext() ? source.next() : null, bytesOf);
  }

  @Override
  public boolean hasNext() {
    if (taken == batch.items.size() && coming != null) {
      batch = coming.join();
      taken = 0;
      readAhead();
    }
    if (taken == batch.items.size() && batch.fault != null) {
      throw batch.fault;
    }
    return taken < batch.items.size();
  }

  @Override
  public T next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    return batch.items.get(taken++);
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
      for (long bytes = 0; bytes < BATCH_BYTES; ) {
        T item = source.next();
        if (item == null) {
          return new Batch<>(items, true, null);
        }
        items.add(item);
        bytes += bytesOf.applyAsLong(item);
      }
      return new Batch<>(items, false, null);
    } catch (IOException e) {
      return new Batch<>(items, true, new UncheckedIOException(e));
    } catch (RuntimeException e) {
      return new Batch<>(items, true, e);
    }
  }
}
