package muster.hub.api;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import muster.hub.index.Caller;
import muster.hub.read.ReadLimiter;
import muster.hub.read.ReadRoom;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes that requests, their answers and unsent replies hold. Thread-safe.
 *
 * <p>The larger a lease, the more must be free for it, and what its own token holds counts twice.
 * So slow readers of large replies leave room for small ones, and one token for the others. This is
 * the dynamic threshold with which a switch shares its buffer.
 */
final class ApiMemory {
  static final long DEFAULT_BYTES = 128 << 20;

  static final String FULL =
      "This hub is sending or taking as much as it has memory for. Try again, ask for a smaller"
          + " page, or ask another hub.";

  /** A lease needs this many times its own size free, or else half of the whole. */
  private static final int HEADROOM = 16;

  /** Bytes that are held until it is closed, which may be done more than once. */
  final class Lease implements ReadRoom.Lease, AutoCloseable {
    private final String token;
    private long bytes;

    private Lease(String token) {
      this.token = token;
    }

    /** Takes more, unless a lease of the new size would be refused. */
    boolean grow(long more) {
      synchronized (ApiMemory.this) {
        long threshold = Math.max(maxBytes - HEADROOM * (bytes + more), maxBytes / 2);
        if (more > 0 && heldBytes + heldByToken.getOrDefault(token, 0L) - 2 * bytes >= threshold) {
          return false;
        }
        add(token, more);
        bytes += more;
        return true;
      }
    }

    @Override
    public boolean cover(long size) {
      synchronized (ApiMemory.this) {
        return size <= bytes || grow(size - bytes);
      }
    }

    /** What it gives up goes first to those who have waited longest. */
    @Override
    public boolean resize(long size) {
      synchronized (ApiMemory.this) {
        if (size >= bytes) {
          return cover(size);
        }
        var _ = grow(size - bytes);
        waiters.removeIf(Waiter::admit);
        return true;
      }
    }

    /** Gives up all that it has, and waits until it can have this size. */
    boolean await(long size, Duration patience) throws InterruptedException {
      Waiter waiter = new Waiter(this, size, new CountDownLatch(1));
      synchronized (ApiMemory.this) {
        close();
        if (cover(size)) {
          return true;
        }
        waiters.add(waiter);
      }
      try (var _ = ReadLimiter.lend()) {
        try {
          return Caller.await(
              () -> waiter.admitted.await(patience.toNanos(), TimeUnit.NANOSECONDS));
        } finally {
          synchronized (ApiMemory.this) {
            waiters.remove(waiter);
          }
        }
      }
    }

    @Override
    public void close() {
      var _ = resize(0);
    }
  }

  private record Waiter(Lease lease, long size, CountDownLatch admitted) {
    boolean admit() {
      boolean fits = lease.cover(size);
      if (fits) {
        admitted.countDown();
      }
      return fits;
    }
  }

  private final long maxBytes;
  private final Map<String, Long> heldByToken = new HashMap<>();
  private final Set<Waiter> waiters = new LinkedHashSet<>();
  private long heldBytes;

  ApiMemory(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Null if there is no room. The total can pass the bound by one lease. */
  @Nullable Lease lease(@Nullable String authorization, long bytes) {
    Lease lease = emptyLease(authorization);
    return lease.grow(bytes) ? lease : null;
  }

  Lease emptyLease(@Nullable String authorization) {
    // Without the scheme and its spaces, which a client can spell in many ways.
    String token =
        authorization == null
            ? ""
            : authorization.substring(authorization.lastIndexOf(' ') + 1).strip();
    return new Lease(token);
  }

  synchronized long heldBytes() {
    return heldBytes;
  }

  static Reply.Whole refusal() {
    return Reply.error(503, FULL);
  }

  private void add(String token, long bytes) {
    heldBytes += bytes;
    heldByToken.merge(token, bytes, Long::sum);
    heldByToken.remove(token, 0L);
  }
}
