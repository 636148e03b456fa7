package muster.hub.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import muster.hub.pace.LastingLag;
import muster.io.os.TimeSlice;
import muster.protocol.node.Event;

/**
 * Runs a store's steps on four threads, so that a commit never waits for a checkpoint or for the
 * scrubber. They are never interrupted, since that would close the file that they are in.
 */
public final class StoreThreads implements Closeable {
  /**
   * A sync costs CPU however little it covers, so under steady load commits are this far apart, and
   * further by the hub's lag. journal/cpu-in-a-crowd.md has the trade.
   */
  public static final Duration COMMIT_SPACING = Duration.ofMillis(10);

  /** With a longer spacing, the wait for a commit would itself pass for a slow disk's lag. */
  private static final long MAX_ADDED_SPACING_MILLIS = 30;

  /** After a lull, this many commits may follow each other with no wait. */
  private static final int COMMIT_BURST = 4;

  private static final Duration RETRY_PAUSE = Duration.ofMillis(250);
  private static final Duration UPKEEP_PAUSE = Duration.ofSeconds(1);
  private static final int UPKEEPS_PER_CHECKPOINT = 300;
  private static final long SCRUB_STEP_BYTES = 2 << 20;
  private static final Duration SCRUB_PAUSE = Duration.ofMillis(500);
  private static final Duration SCRUB_REST = Duration.ofSeconds(10);

  private static final Duration WIPE_PAUSE = Duration.ofMillis(500);

  private final Store store;
  private final LastingLag lag;
  private final List<Thread> threads;
  private volatile boolean stopping;

  private StoreThreads(Store store, LastingLag lag, Consumer<RuntimeException> onFatal) {
    this.lag = lag;
    this.store = store;
    this.threads =
        List.of(
            thread("store-commit", this::commit, onFatal),
            thread("store-upkeep", this::maintain, onFatal),
            thread("store-scrub", this::scrub, onFatal),
            thread("store-wipe", this::wipe, onFatal));
  }

  /**
   * Starts committing, and owns the store from here on.
   *
   * @param events see {@link Store#listen}
   * @param onFatal is told if a step cannot go on; the hub should then stop
   */
  public static StoreThreads start(
      Store store, LastingLag lag, Consumer<Event> events, Consumer<RuntimeException> onFatal) {
    StoreThreads running = new StoreThreads(store, lag, onFatal);
    Thread committer = running.threads.getFirst();
    store.listen(events);
    store.queue().onNewBatch(() -> LockSupport.unpark(committer));
    running.threads.forEach(Thread::start);
    return running;
  }

  /** Stops the threads, then commits what is left and closes the store. */
  @Override
  public void close() throws IOException {
    stopping = true;
    threads.forEach(LockSupport::unpark);
    try {
      for (Thread thread : threads) {
        thread.join();
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while closing the store");
    }
    store.close();
  }

  private void commit() {
    TimeSlice.shorten();
    long turnNanos = System.nanoTime() - COMMIT_BURST * COMMIT_SPACING.toNanos();
    while (!stopping) {
      long nowNanos = System.nanoTime();
      if (store.commit()) {
        if (!store.queue().backlogged()) {
          long spacingNanos =
              COMMIT_SPACING.plusMillis(Math.min(lag.millis(), MAX_ADDED_SPACING_MILLIS)).toNanos();
          long creditNanos = Math.min(nowNanos - turnNanos, (COMMIT_BURST - 1) * spacingNanos);
          turnNanos = nowNanos - creditNanos + spacingNanos;
          pauseUntil(turnNanos);
        }
      } else if (store.queue().backlogged()) {
        pause(RETRY_PAUSE);
      } else {
        awaitWrite();
      }
    }
  }

  private void awaitWrite() {
    while (!stopping && store.queue().unsyncedBytes() == 0) {
      LockSupport.park();
    }
  }

  private void maintain() {
    String deleted = null;
    for (long round = 1; !stopping; round++) {
      if (deleted == null && (deleted = store.stopIfDeleted()) != null) {
        System.getLogger("muster.hub").log(System.Logger.Level.WARNING, deleted);
      }
      store.maintain();
      if (round % UPKEEPS_PER_CHECKPOINT == 0) {
        store.checkpoint();
      }
      pause(UPKEEP_PAUSE);
    }
  }

  private void scrub() {
    pause(SCRUB_PAUSE);
    while (!stopping) {
      boolean ended = !lag.putsOff() && store.scrub(SCRUB_STEP_BYTES);
      pause(ended ? SCRUB_REST : SCRUB_PAUSE);
    }
  }

  private void wipe() {
    while (!stopping) {
      if (!store.wipe()) {
        pause(WIPE_PAUSE);
      }
    }
  }

  private void pause(Duration length) {
    pauseUntil(System.nanoTime() + length.toNanos());
  }

  private void pauseUntil(long nanos) {
    while (!stopping && nanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(nanos - System.nanoTime());
    }
  }

  private static Thread thread(String name, Runnable loop, Consumer<RuntimeException> onFatal) {
    Runnable guarded =
        () -> {
          try {
            loop.run();
          } catch (RuntimeException failure) {
            onFatal.accept(failure);
          }
        };
    return Thread.ofPlatform().name(name).daemon().unstarted(guarded);
  }
}
