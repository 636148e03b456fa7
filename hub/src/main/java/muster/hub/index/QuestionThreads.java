package muster.hub.index;

import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the reads that may pass over a whole kind, so that they hold up neither writes nor other
 * reads. Their threads give way to all others, and those that turn out long share one core.
 */
public final class QuestionThreads implements AutoCloseable {
  /** Each may hold a page, or 50,000 groups. */
  private static final int MAX_AT_ONCE = 6;

  private static final long FREE_NANOS = 100_000_000;
  private static final long SLICE_NANOS = 10_000_000;

  @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it.
  private final ExecutorService threads =
      Executors.newFixedThreadPool(
          MAX_AT_ONCE,
          Thread.ofPlatform()
              .daemon()
              .name("question-", 1)
              .priority(Thread.MIN_PRIORITY)
              .factory());

  private final AnswerPlaces places = new AnswerPlaces();
  private final ReentrantLock core = new ReentrantLock(true);
  private final Supplier<? extends QueryIndex.Loan> lendTurn;

  public QuestionThreads(Supplier<? extends QueryIndex.Loan> lendTurn) {
    this.lendTurn = lendTurn;
  }

  /**
   * Throws {@link IndexBehindException} if the caller leaves first.
   *
   * @param read must often run what it is given, which waits for its turn or ends it
   */
  public <T> @Nullable T run(Function<Runnable, @Nullable T> read) {
    Pace pace = new Pace();
    try (var place = places.place();
        var _ = lendTurn.get()) {
      Caller.await(place::take);
      Future<Optional<T>> result = threads.submit(() -> pace.run(read));
      return Caller.await(result::get).orElse(null);
    } catch (InterruptedException | RejectedExecutionException _) {
      throw givenUp();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(e.getCause());
    } finally {
      pace.abandoned = true;
    }
  }

  /** Returns once every read has ended. */
  @Override
  public void close() {
    threads.close();
  }

  private static IndexBehindException givenUp() {
    return new IndexBehindException("the question was given up");
  }

  private final class Pace {
    private volatile boolean abandoned;
    private long dueNanos;

    <T> Optional<T> run(Function<Runnable, @Nullable T> read) {
      dueNanos = System.nanoTime() + FREE_NANOS;
      try {
        check();
        return Optional.ofNullable(read.apply(this::check));
      } finally {
        giveWay();
      }
    }

    @SuppressWarnings("LockNotBeforeTry") // The next check gives way, or the end of the read does.
    private void check() {
      if (abandoned || threads.isShutdown()) {
        throw givenUp();
      }
      if (System.nanoTime() - dueNanos > 0) {
        giveWay();
        core.lock();
        dueNanos = System.nanoTime() + SLICE_NANOS;
      }
    }

    private void giveWay() {
      if (core.isHeldByCurrentThread()) {
        core.unlock();
      }
    }
  }
}
