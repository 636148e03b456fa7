package muster.hub.api;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import muster.client.read.ApiException;
import muster.hub.index.Caller;
import muster.hub.read.ReadLimiter;

/**
 * Bounds the large rows that tables hold as trees. A tree can take sixty times the bytes of its
 * JSON, and is held for as long as a reader takes over the row.
 */
final class RowRation {
  private static final int MAX_BYTES = 2 << 20;

  /** Tables of ordinary rows never wait for those of large ones. */
  private static final int FREE_BYTES = 16 << 10;

  private final Semaphore bytes = new Semaphore(MAX_BYTES, true);
  private final Duration patience;

  RowRation(Duration patience) {
    this.patience = patience;
  }

  Share share() {
    return new Share();
  }

  /** One table's part, for one thread. */
  final class Share implements AutoCloseable {
    private int held;

    /** Waits for room for a row of this size. Meanwhile it has none, so hold no other row. */
    void growTo(int rowBytes) throws ApiException, InterruptedException {
      int needed = Math.min(rowBytes, MAX_BYTES);
      if (needed <= Math.max(held, FREE_BYTES)) {
        return;
      }
      close();
      try (var _ = ReadLimiter.lend()) {
        if (!Caller.await(
            () -> bytes.tryAcquire(needed, patience.toMillis(), TimeUnit.MILLISECONDS))) {
          throw new ApiException(
              503,
              "This hub is printing as many large rows as it can. Try again, or ask another hub.");
        }
        held = needed;
      }
    }

    @Override
    public void close() {
      bytes.release(held);
      held = 0;
    }
  }
}
