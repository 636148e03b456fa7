package muster.hub.api;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes that requests and unsent replies hold. Thread-safe.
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
  final class Lease implements AutoCloseable {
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
    public void close() {
      synchronized (ApiMemory.this) {
        add(token, -bytes);
        bytes = 0;
      }
    }
  }

  private final long maxBytes;
  private final Map<String, Long> heldByToken = new HashMap<>();
  private long heldBytes;

  ApiMemory(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Null if there is no room. The total can pass the bound by one lease. */
  synchronized @Nullable Lease lease(@Nullable String authorization, long bytes) {
    // Without the scheme and its spaces, which a client can spell in many ways.
    String token =
        authorization == null
            ? ""
            : authorization.substring(authorization.lastIndexOf(' ') + 1).strip();
    Lease lease = new Lease(token);
    return lease.grow(bytes) ? lease : null;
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
