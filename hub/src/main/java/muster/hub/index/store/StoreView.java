package muster.hub.index.store;

import muster.hub.index.kv.OrderedStore;
import muster.hub.index.kv.StoreException;

/** The cursors that the series of one query share, so that a series costs steps and not seeks. */
public final class StoreView implements AutoCloseable {
  private final OrderedStore store;
  private long lastEpoch;
  private SkippingCursor chunks;
  private SkippingCursor summaries;

  /** The store must already have {@code lastEpoch}. */
  StoreView(OrderedStore store, long lastEpoch) {
    this.store = store;
    this.lastEpoch = lastEpoch;
    this.chunks = new SkippingCursor(store.cursor());
    this.summaries = new SkippingCursor(store.cursor());
  }

  /** The cursors see all epochs up to this one. Readers ignore what they see of later ones. */
  long lastEpoch() {
    return lastEpoch;
  }

  public SkippingCursor chunks() {
    return chunks;
  }

  /** For folds and listings. */
  SkippingCursor summaries() {
    return summaries;
  }

  /** A value that must be there. Unlike a seek, this reads only the one file that has it. */
  byte[] get(byte[] key) {
    byte[] value = store.get(key);
    if (value == null) {
      throw new StoreException("an entry is missing", true, null);
    }
    return value;
  }

  /** Takes in the epochs up to this one, which the store must already have. */
  void advanceTo(long epoch) {
    if (epoch > lastEpoch) {
      close();
      chunks = new SkippingCursor(store.cursor());
      summaries = new SkippingCursor(store.cursor());
      lastEpoch = epoch;
    }
  }

  @Override
  public void close() {
    chunks.close();
    summaries.close();
  }
}
