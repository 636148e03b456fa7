package muster.hub.read;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import muster.hub.index.Caller;
import muster.hub.pace.LastingLag;
import muster.io.os.RunningClock;
import muster.protocol.Moment;
import muster.protocol.view.HubView;
import org.jspecify.annotations.Nullable;

/**
 * Builds the hub's current proofs, all on one thread, so that any number of readers cost at most
 * half a core and readers who wait together share one build. It builds nothing unless someone
 * reads.
 */
final class ProofService implements AutoCloseable {
  private final AtomicLong built = new AtomicLong();
  private final Semaphore bell = new Semaphore(0);
  private final Thread thread = Thread.ofPlatform().name("prover").daemon().unstarted(this::work);
  private final Runnable newProof;
  private final ProofBuilder builder;
  private volatile boolean closed;

  /** {@code newProof} is told whenever one may be near, so that the index can get there first. */
  ProofService(Supplier<Moment> clock, LastingLag lag, Runnable newProof) {
    this.newProof = newProof;
    builder =
        new ProofBuilder(
            clock,
            lag,
            bell::release,
            _ -> {
              built.incrementAndGet();
              newProof.run();
            });
    thread.start();
  }

  /** Called from one thread. Never blocks. */
  void publish(HubView view) {
    builder.publish(view);
  }

  /** Null until the first view. No other method may be used before that. */
  @Nullable Published published() {
    return builder.published();
  }

  boolean hasWaiters() {
    return builder.hasWaiters();
  }

  long proofsBuilt() {
    return built.get();
  }

  long intervalMillis() {
    return builder.intervalMillis();
  }

  long quietMillis() {
    return builder.quietMillis();
  }

  boolean isSpent(SharedProof proof, Moment now) {
    return builder.isSpent(proof, now);
  }

  boolean isNew(SharedProof proof, Moment now) {
    return builder.isNew(proof, now);
  }

  /** The last proof if it {@link #isNew}, and otherwise the next. */
  SharedProof newest() throws InterruptedException {
    return await(builder.newest());
  }

  SharedProof ofAllHeld() throws InterruptedException {
    return await(builder.ofAllHeld());
  }

  SharedProof newestForFollowers() throws InterruptedException {
    return await(builder.newestForFollowers());
  }

  private static SharedProof await(CompletableFuture<SharedProof> next)
      throws InterruptedException {
    if (next.state() == Future.State.SUCCESS) {
      return next.resultNow();
    }
    try (var _ = ReadLimiter.lend()) {
      return Caller.await(next::get);
    } catch (ExecutionException e) {
      throw new IllegalStateException("A proof could not be built", e.getCause());
    }
  }

  /** Waits for a proof that meets the need; null if there is none in time. */
  @Nullable SharedProof await(Need need, Duration wait) throws InterruptedException {
    newProof.run();
    CompletableFuture<SharedProof> proof = builder.meeting(need);
    try {
      return RunningClock.PROCESS.await(wait, left -> isDoneWithin(left, proof))
          ? await(proof)
          : null;
    } finally {
      proof.cancel(false);
    }
  }

  private static boolean isDoneWithin(Duration wait, Future<?> task) throws InterruptedException {
    try (var _ = ReadLimiter.lend()) {
      return Caller.await(() -> {
        try {
          task.get(wait.toNanos(), TimeUnit.NANOSECONDS);
          return true;
        } catch (ExecutionException | TimeoutException _) {
          return task.isDone();
        }
      });
    }
  }

  private void work() {
    while (!closed) {
      bell.acquireUninterruptibly();
      bell.drainPermits();
      newProof.run();
      LockSupport.parkNanos(builder.turn());
    }
  }

  /** Returns once no build is reading the replica. */
  @Override
  public void close() {
    closed = true;
    bell.release();
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
