package muster.hub.read;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import muster.proof.crypto.Hash;
import muster.protocol.Moment;
import muster.protocol.prove.Claim;
import muster.protocol.prove.Prover;
import muster.protocol.view.HubView;
import org.jspecify.annotations.Nullable;

/**
 * Builds the hub's current proofs, all on one thread, so that any number of readers cost at most
 * half a core and readers who wait together share one build. It builds nothing unless someone
 * reads.
 */
final class ProofDesk implements AutoCloseable {
  private static final long REST_NANOS = 2_000_000;
  private static final long QUIET_MILLIS = 2 * BuildPace.MAX_MILLIS;

  private record Waiter(Need need, CompletableFuture<SharedProof> proof) {}

  private final Supplier<Moment> clock;
  private final BuildPace pace = new BuildPace();
  private final AtomicLong built = new AtomicLong();
  private final Queue<Waiter> waiters = new ConcurrentLinkedQueue<>();
  private final AtomicReference<@Nullable CompletableFuture<SharedProof>> order =
      new AtomicReference<>();
  private final Semaphore bell = new Semaphore(0);
  private final Thread builder = Thread.ofPlatform().name("prover").daemon().unstarted(this::work);
  private volatile @Nullable Published published;
  private volatile @Nullable SharedProof latest;
  private volatile boolean closed;

  /** The builder's own. Unlike {@link #latest}, it may have been for one reader's challenge. */
  private @Nullable SharedProof lastBuilt;

  ProofDesk(Supplier<Moment> clock) {
    this.clock = clock;
    builder.start();
  }

  /** Called from one thread. Never blocks. */
  void publish(HubView view) {
    Published before = published;
    published = before == null ? new Published(view, 0) : before.then(view);
    if (!waiters.isEmpty()) {
      bell.release();
    }
  }

  /** Null until the first view. No other method may be used before that. */
  @Nullable Published published() {
    return published;
  }

  long proofsBuilt() {
    return built.get();
  }

  /** How long ordinary reads share one proof. */
  long intervalMillis() {
    return pace.intervalMillis();
  }

  /** The last proof if it {@link #isNew}, and otherwise the next. */
  SharedProof newest() throws InterruptedException {
    SharedProof last = latestIfNew();
    if (last != null) {
      return last;
    }
    CompletableFuture<SharedProof> next =
        Objects.requireNonNull(order.updateAndGet(o -> o == null ? new CompletableFuture<>() : o));
    bell.release();
    try (var _ = Turns.lend()) {
      return next.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException("A proof could not be built", e.getCause());
    }
  }

  /** Waits for a proof that meets the need; null if there is none in time. */
  @Nullable SharedProof await(Need need, Duration wait) throws InterruptedException {
    Waiter waiter = new Waiter(need, new CompletableFuture<>());
    waiters.add(waiter);
    bell.release();
    try (var _ = Turns.lend()) {
      return waiter.proof.get(wait.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      return null;
    } catch (ExecutionException e) {
      throw new IllegalStateException("A proof could not be built", e.getCause());
    } finally {
      waiters.remove(waiter);
    }
  }

  /** Whether the proof has been withdrawn, or was complete and no longer is. */
  boolean isSpent(SharedProof proof, Moment now) {
    Published state = Objects.requireNonNull(published);
    return proof.era() != state.era()
        || (proof.claim().asOf() != null
            && !proof.claim().completeAt(now, Long.MAX_VALUE, state.view()));
  }

  /** Whether another proof is not yet worth its cost, unless this one {@link #isSpent}. */
  boolean isNew(SharedProof proof, Moment now) {
    long ageMillis = now.millisSince(proof.builtAt());
    return ageMillis < pace.intervalMillis()
        || (proof.claim().asOf() != null
            && ageMillis < BuildPace.MAX_MILLIS
            && proof.claim().mark() == Objects.requireNonNull(published).view().holdings().mark());
  }

  private @Nullable SharedProof latestIfNew() {
    SharedProof last = latest;
    Moment now = clock.get();
    return last != null && !isSpent(last, now) && isNew(last, now) ? last : null;
  }

  private void work() {
    while (!closed) {
      bell.acquireUninterruptibly();
      bell.drainPermits();
      // Taken before the view, so that the proof is no older than any read that waits for it.
      CompletableFuture<SharedProof> ordered = order.getAndSet(null);
      try {
        serveWaiters();
        if (ordered != null) {
          SharedProof last = latestIfNew();
          ordered.complete(last != null ? last : build(null));
        }
      } catch (RuntimeException e) {
        waiters.forEach(waiter -> waiter.proof.completeExceptionally(e));
        if (ordered != null) {
          ordered.completeExceptionally(e);
        }
      }
      // Views come a thousand times a second, and most change nothing for those who wait.
      LockSupport.parkNanos(Math.max(REST_NANOS, pace.takeRestNanos(System.nanoTime())));
    }
  }

  private void serveWaiters() {
    Published state = published;
    if (state == null) {
      return;
    }
    HubView view = state.view();
    Waiter first = waiters.peek();
    if (first != null) {
      Prover.prepare(view, first.need.since());
    }
    Need easiest = null;
    for (Waiter waiter : waiters) {
      Need need = waiter.need;
      if (waiter.proof.isDone() || !need.heldIn(view.holdings())) {
        continue;
      }
      if (need.challenge() != null) {
        if (Prover.seemsToAnswer(view, need.challenge())) {
          offer(waiter, build(need.challenge()));
        }
      } else if (easiest == null
          || need.since().monotonicNanos() - easiest.since().monotonicNanos() < 0) {
        easiest = need;
      }
    }
    // A view that is not current for the earliest moment is current for no later one.
    if (easiest != null && Prover.seemsCurrentSince(view, easiest.since())) {
      SharedProof proof = build(null);
      for (Waiter waiter : waiters) {
        if (waiter.need.challenge() == null) {
          offer(waiter, proof);
        }
      }
    }
  }

  private static void offer(Waiter waiter, SharedProof proof) {
    if (waiter.need.metBy(proof)) {
      waiter.proof.complete(proof);
    }
  }

  private SharedProof build(@Nullable Hash challenge) {
    Published state = Objects.requireNonNull(published);
    HubView view = state.view();
    Moment start = clock.get();
    long maxAgeMillis = view.roster().maxAgeMillis();
    Claim claim =
        challenge == null
            ? Prover.proveOver(view, start, maxAgeMillis, floor(view, start))
            : Prover.prove(view, start, maxAgeMillis, challenge);
    SharedProof proof = new SharedProof(claim, state.era(), start, SharedProof.Choice.NEWEST);
    pace.built(clock.get().monotonicNanos() - start.monotonicNanos());
    built.incrementAndGet();
    lastBuilt = proof;
    if (challenge == null) {
      latest = proof;
    }
    return proof;
  }

  /** An ordinary read after a quiet spell may follow a write, so it gets all that is held. */
  private long[] floor(HubView view, Moment now) {
    SharedProof last = lastBuilt;
    List<Need> needs = waiters.stream().map(Waiter::need).toList();
    return last == null || (needs.isEmpty() && now.millisSince(last.builtAt()) > QUIET_MILLIS)
        ? view.holdings().sizes()
        : Floor.of(view, now, last.frontier(), needs);
  }

  /** Returns once no build is reading the replica. */
  @Override
  public void close() {
    closed = true;
    bell.release();
    try {
      builder.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
