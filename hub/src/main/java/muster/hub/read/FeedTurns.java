package muster.hub.read;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Followers' turns, apart from those of queries, so that no number of dashboards can keep a
 * dispatcher waiting. Those whose last page was slow have a line of their own. One that turns out
 * slow in the quick line lets the others pass.
 */
final class FeedTurns {
  private static final Duration SLOW = Duration.ofMillis(100);
  private static final int MAX_PASSED = 3;

  private final ReadLimiter quickLine = ReadLimiter.ofFollowers(2);
  private final ReadLimiter slowLine = ReadLimiter.ofFollowers(4);
  private final Semaphore passes = new Semaphore(MAX_PASSED);

  <T> T take(boolean slow, ReadLimiter.Read<T> read) throws IOException, InterruptedException {
    return (slow ? slowLine : quickLine).take(read);
  }

  /** Begins the part of a turn that may be slow. */
  Work begin() {
    Work work = new Work();
    if (quickLine.isHeld()) {
      var _ =
          work.end
              .orTimeout(SLOW.toNanos(), TimeUnit.NANOSECONDS)
              .exceptionally(_ -> work.letOthersPass());
    }
    return work;
  }

  /** The making of one page. */
  final class Work implements AutoCloseable {
    private final long startNanos = System.nanoTime();
    private final CompletableFuture<Boolean> end = new CompletableFuture<>();
    private boolean passed;
    private boolean closed;

    boolean isSlow() {
      return System.nanoTime() - startNanos > SLOW.toNanos();
    }

    private synchronized boolean letOthersPass() {
      passed = !closed && passes.tryAcquire();
      if (passed) {
        quickLine.addTurn();
      }
      return passed;
    }

    @Override
    public synchronized void close() {
      closed = true;
      end.complete(false);
      if (passed) {
        quickLine.removeTurn();
        passes.release();
      }
    }
  }
}
