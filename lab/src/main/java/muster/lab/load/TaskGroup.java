package muster.lab.load;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Threads that work towards one end. The first failure among them goes to whoever waits. */
public final class TaskGroup implements AutoCloseable {
  /** One thread's work. */
  interface Job {
    void run() throws IOException, InterruptedException;
  }

  private final Set<Thread> working = ConcurrentHashMap.newKeySet();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  /** For a job that mostly waits. */
  void start(Job job) {
    start(Thread.ofVirtual(), job);
  }

  /** For a job that must keep time, or that computes for long. */
  void startApart(String name, Job job) {
    start(Thread.ofPlatform().name(name).daemon(), job);
  }

  private void start(Thread.Builder builder, Job job) {
    Thread thread =
        builder.unstarted(() -> {
          try {
            job.run();
          } catch (IOException | InterruptedException | RuntimeException | Error e) {
            failure.compareAndSet(null, e);
          } finally {
            working.remove(Thread.currentThread());
          }
        });
    working.add(thread);
    thread.start();
  }

  int size() {
    return working.size();
  }

  /** Waits for every job, and for those that they start. */
  void await() throws IOException, InterruptedException {
    while (!working.isEmpty() && failure.get() == null) {
      Thread.sleep(20);
    }
    throwIfFailed();
  }

  void throwIfFailed() throws IOException, InterruptedException {
    if (failure.get() != null) {
      throw rethrow(failure.get());
    }
  }

  /** Waits for work on another thread, and throws what that threw. */
  public static <T> T resultOf(Future<T> work) throws IOException, InterruptedException {
    try {
      return work.get();
    } catch (ExecutionException e) {
      throw rethrow(e.getCause());
    }
  }

  /** Throws what another thread caught. It is declared to return so that callers can throw it. */
  private static IOException rethrow(@Nullable Throwable cause) throws InterruptedException {
    return switch (cause) {
      case IOException io -> io;
      case InterruptedException interrupted -> throw interrupted;
      case RuntimeException unchecked -> throw unchecked;
      case null, default -> throw new IllegalStateException(cause);
    };
  }

  /** Interrupts the jobs that are left. */
  @Override
  public void close() {
    working.forEach(Thread::interrupt);
  }
}
