package muster.hub.store;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import muster.proof.log.FieldRecord;
import muster.proof.roster.ReleaseLevel;
import org.jspecify.annotations.Nullable;

/** The batches that are not yet durable, between the thread that writes and the committer. */
final class WriteQueue {
  /** One batch fills while another is committed. */
  private static final int MAX_SPARE_BUFFERS = 2;

  private final Contents live;
  private final PageFile pages;
  private final RecordCache cache;
  private final int batchBytes;
  private final Deque<Batch> closed = new ArrayDeque<>();
  private final Deque<Batch.Buffers> spare = new ArrayDeque<>();
  private @Nullable Batch open;
  private volatile Runnable onNewBatch = () -> {};
  private int version = BatchHeader.versionAt(ReleaseLevel.V0_3);
  private long mark;
  private long endAddress;
  private long syncedAddress;

  WriteQueue(Parts parts, long address, long mark) {
    this.live = parts.live;
    this.pages = parts.pages;
    this.cache = parts.cache;
    this.batchBytes = parts.limits.batchBytes();
    this.endAddress = address;
    this.syncedAddress = address;
    this.mark = mark;
  }

  void onNewBatch(Runnable listener) {
    onNewBatch = listener;
  }

  /** For the batch that takes the next write, and all later ones. */
  synchronized void raiseVersion(int least) {
    version = Math.max(version, least);
  }

  synchronized long mark() {
    return mark;
  }

  synchronized long endAddress() {
    return endAddress;
  }

  synchronized long unsyncedBytes() {
    return endAddress - syncedAddress;
  }

  /**
   * Queues a write and gives it the next mark. Its effect is applied now to the live contents, and
   * later to the durable ones.
   *
   * @param effectIn works out the effect, given the batch that the write is about to join
   * @return that batch
   */
  Batch add(Write write, List<FieldRecord> records, Function<Batch, Consumer<Contents>> effectIn) {
    boolean begins;
    Batch batch;
    synchronized (this) {
      begins = open == null;
      batch = open == null ? new Batch(endAddress, buffers()) : open;
      Consumer<Contents> effect = effectIn.apply(batch);
      batch.add(write, records, effect);
      batch.reach(version, ++mark, pages.count());
      if (begins) {
        cache.add(batch);
        open = batch;
      }
      effect.accept(live);
      endAddress = batch.address + batch.byteSize();
      if (endAddress - batch.address >= batchBytes) {
        closeBatch();
      }
    }
    if (begins) {
      onNewBatch.run();
    }
    return batch;
  }

  /** The batch to commit next. It takes no more writes, and stays first until it is committed. */
  synchronized @Nullable Batch oldest() {
    if (closed.isEmpty()) {
      closeBatch();
    }
    return closed.peekFirst();
  }

  /** Whether a batch is waiting that can grow no more. */
  synchronized boolean backlogged() {
    return !closed.isEmpty();
  }

  synchronized void committed(Batch batch) {
    closed.removeFirst();
    syncedAddress = batch.address + batch.byteSize();
  }

  synchronized void reuse(Batch.Buffers buffers) {
    if (spare.size() < MAX_SPARE_BUFFERS && !buffers.isOutsize()) {
      spare.push(buffers);
    }
  }

  /** The last write of a full batch passes its limit. */
  private Batch.Buffers buffers() {
    return spare.isEmpty() ? new Batch.Buffers(batchBytes + batchBytes / 4) : spare.pop();
  }

  private void closeBatch() {
    if (open != null) {
      closed.addLast(open);
      open = null;
    }
  }
}
