package muster.hub.read;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import muster.client.read.ApiException;
import muster.hub.index.Caller;
import muster.hub.index.QueryIndex;

/**
 * Keeps reads from taking the cores that writes need. Only a few work at once, a bounded number
 * wait in line, and the rest are refused before they have cost anything. A line may be longer for a
 * while, since a cold start or a pause fills it in a tenth of a second and is soon made up for.
 */
public final class ReadLimiter {
  private static final System.Logger LOG = System.getLogger(ReadLimiter.class.getName());
  private static final int MAX_IN_LINE = 256;

  /** A line that has not been empty for so long is an overload, and no burst. */
  private static final Duration BURST = Duration.ofSeconds(10);

  /** The heap does not grow with the cores, and the largest page takes about 20 MB to make. */
  private static final int MAX_AT_ONCE = 8;

  private static final long SLICE_NANOS = 20_000_000;

  /** Set while this thread has a turn, so that a wait deep in a read can lend it out. */
  private static final ThreadLocal<ReadLimiter> HELD = new ThreadLocal<>();

  /** All the work of one read. */
  public interface Read<T> {
    T run() throws IOException, InterruptedException;
  }

  private static final class Permits extends Semaphore {
    private static final long serialVersionUID = 1;

    Permits(int permits) {
      super(permits, true);
    }

    void reduce() {
      reducePermits(1);
    }
  }

  private final Permits free;

  /**
   * Only the first of a line waits for a turn, so lines that share turns are served alternately.
   */
  private final Semaphore front = new Semaphore(1, true);

  /** The same for reads that have lent out their turns. They hold memory, so they pass the line. */
  private final Semaphore returning = new Semaphore(1, true);

  private final int maxInLine;
  private final AtomicInteger inLine = new AtomicInteger();
  private final Duration burst;
  private final AtomicLong refused = new AtomicLong();
  private volatile long emptyAtNanos = System.nanoTime();

  ReadLimiter(int atOnce, int maxInLine, Duration burst) {
    this(new Permits(atOnce), maxInLine, burst);
  }

  private ReadLimiter(Permits free, int maxInLine, Duration burst) {
    this.burst = burst;
    this.free = free;
    this.maxInLine = maxInLine;
  }

  /** Gives reads half of the cores, up to a limit. */
  public static ReadLimiter ofThisMachine() {
    return new ReadLimiter(
        Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_AT_ONCE),
        MAX_IN_LINE,
        BURST);
  }

  /**
   * For those who follow changes: one turn for so many cores, up to two. Each connection has a
   * place in line.
   */
  static ReadLimiter ofFollowers(int coresForATurn) {
    return new ReadLimiter(
        Math.clamp(Runtime.getRuntime().availableProcessors() / coresForATurn, 1, 2),
        Integer.MAX_VALUE,
        BURST);
  }

  /** Another line for the same turns. However long one of them is, the other moves. */
  public ReadLimiter otherLine() {
    return new ReadLimiter(free, maxInLine, burst);
  }

  /** Whether this thread has one of its turns. */
  boolean isHeld() {
    return equals(HELD.get());
  }

  void addTurn() {
    free.release();
  }

  /** Takes back one that was added, as soon as it is free. */
  void removeTurn() {
    free.reduce();
  }

  /** Runs a read when its turn comes, unless the line is full. */
  public <T> T take(Read<T> read) throws IOException, InterruptedException {
    try {
      int place = inLine.incrementAndGet();
      if (place == 1) {
        emptyAtNanos = System.nanoTime();
      }
      Caller.await(() -> {
        if (place <= maxInLine) {
          front.acquire();
        } else if (!front.tryAcquire(
            emptyAtNanos + burst.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS)) {
          throw refusal();
        }
        try {
          free.acquire();
        } finally {
          front.release();
        }
        return free;
      });
    } finally {
      inLine.decrementAndGet();
    }
    HELD.set(this);
    try {
      return read.run();
    } finally {
      HELD.remove();
      free.release();
    }
  }

  /** Lends out this thread's turn, if it has one, for a wait. Getting it back is never refused. */
  public static QueryIndex.Loan lend() {
    ReadLimiter held = HELD.get();
    if (held == null) {
      return () -> {};
    }
    HELD.remove();
    held.free.release();
    return () -> {
      held.returning.acquireUninterruptibly();
      held.free.acquireUninterruptibly();
      held.returning.release();
      HELD.set(held);
    };
  }

  /** A read of many answers runs this between them, so that other reads can pass it. */
  static Runnable inSlices() {
    AtomicLong dueNanos = new AtomicLong(System.nanoTime() + SLICE_NANOS);
    return () -> {
      if (System.nanoTime() - dueNanos.get() > 0) {
        lend().close();
        dueNanos.set(System.nanoTime() + SLICE_NANOS);
      }
    };
  }

  private ApiException refusal() {
    long count = refused.incrementAndGet();
    if (Long.bitCount(count) == 1) {
      LOG.log(Level.WARNING, "Reads refused so far, to leave room for writes: " + count);
    }
    return new ApiException(
        503,
        "This hub has more reads than it can serve beside its writes. Try again, or ask another"
            + " hub.");
  }
}
