package muster.hub.index.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import muster.hub.index.format.RecordAddress;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.protocol.replica.Branch;
import org.jspecify.annotations.Nullable;

/**
 * Reads scattered records for one thread. Once that turns out to be slow, other threads read a
 * little way ahead of it. One read at a time leaves a disk mostly idle, and each has a page of its
 * log's tree to hash.
 */
public final class Prefetch implements AutoCloseable {
  public static final int THREADS = 16;

  private static final int SLOW_READS = 8;
  private static final int BATCH_RECORDS = 8;
  private static final int BATCHES_AHEAD = 2 * THREADS;

  /** A larger record is left in the kernel's cache. */
  private static final int MAX_KEPT_BYTES = 8 << 10;

  /** A record that is likely to be read. */
  public record Likely(RecordAddress address, Branch branch) {}

  private record Fetched(FieldRecord record, Hash root) {}

  /** Whichever thread comes to it first reads it. */
  private static final class Batch {
    private final int number;
    private final Map<RecordAddress, Fetched> fetched = new HashMap<>();
    private List<Likely> unread;

    Batch(int number, List<Likely> records) {
      this.number = number;
      unread = records;
    }

    synchronized void read() {
      List<Likely> records = unread;
      unread = List.of();
      try {
        for (Likely one : records) {
          FieldRecord record = readNow(one.address, one.branch);
          if (record.encodedSize() <= MAX_KEPT_BYTES) {
            fetched.put(
                one.address, new Fetched(record, one.branch.rootAt(one.address.position() + 1)));
          }
        }
      } catch (RuntimeException _) {
        // The reader meets that itself, if it needs the record.
      }
    }

    synchronized @Nullable Fetched take(RecordAddress address) {
      read();
      return fetched.remove(address);
    }

    synchronized void drop() {
      unread = List.of();
      fetched.clear();
    }
  }

  private final Supplier<Stream<Likely>> likely;
  private final long slowNanos;
  private final @Nullable Executor threads;
  private final List<Batch> batches = new ArrayList<>();
  private final Map<RecordAddress, Batch> byAddress = new HashMap<>();
  private int slowReads;
  private int begun;
  private int dropped;
  private Map<RecordAddress, Hash> lastRoot = Map.of();

  /**
   * With no threads, it only reads what it is asked for.
   *
   * @param likely in about the order in which they will be read
   */
  public Prefetch(Supplier<Stream<Likely>> likely, long slowNanos, @Nullable Executor threads) {
    this.likely = likely;
    this.slowNanos = slowNanos;
    this.threads = threads;
  }

  public static FieldRecord readNow(RecordAddress address, Branch branch) {
    return branch.read(address.position(), address.position() + 1, 1).getFirst();
  }

  public FieldRecord read(RecordAddress address, Branch branch) {
    if (threads == null) {
      return readNow(address, branch);
    }
    Batch batch = byAddress.remove(address);
    if (batch != null) {
      moveTo(batch.number, threads);
      Fetched fetched = batch.take(address);
      if (fetched != null) {
        lastRoot = Map.of(address, fetched.root);
        return fetched.record;
      }
    }
    long startNanos = System.nanoTime();
    FieldRecord record = readNow(address, branch);
    if (slowReads < SLOW_READS) {
      slowReads = Math.max(0, slowReads + (System.nanoTime() - startNanos > slowNanos ? 1 : -1));
      if (slowReads == SLOW_READS) {
        plan();
      }
    }
    return record;
  }

  /** Its log's root just after the record that was last read, if that was fetched with it. */
  public @Nullable Hash rootAfter(RecordAddress address) {
    return lastRoot.get(address);
  }

  /** Returns once no other thread is reading. */
  @Override
  public void close() {
    batches.reversed().forEach(Batch::drop);
  }

  private void plan() {
    likely
        .get()
        .gather(Gatherers.windowFixed(BATCH_RECORDS))
        .forEach(records -> {
          batches.add(new Batch(batches.size(), records));
          records.forEach(one -> byAddress.put(one.address, batches.getLast()));
        });
  }

  private void moveTo(int number, Executor helpers) {
    for (; dropped < number - BATCHES_AHEAD; dropped++) {
      batches.get(dropped).drop();
    }
    for (begun = Math.max(begun, dropped);
        begun < Math.min(number + BATCHES_AHEAD, batches.size());
        begun++) {
      helpers.execute(batches.get(begun)::read);
    }
  }
}
