package muster.hub.read;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Charges a read for each answer as it is made, since the read may keep it through any later wait.
 * A read that finds no room ends, so none ever waits for room while it holds an answer. It starts
 * again from the proof that it had, and never keeps spare room while it waits for another.
 */
public final class ReadRoom {
  private static final ThreadLocal<ReadRoom> CURRENT = new ThreadLocal<>();

  /** So a large read seldom starts again twice, and a small one never waits for the most. */
  private static final int GROWTH = 16;

  /** The read has ended, and may start again once it has this much room. */
  public static final class Lacking extends RuntimeException {
    private static final long serialVersionUID = 1;

    public final long wantedBytes;

    private Lacking(long wantedBytes) {
      super(null, null, false, false);
      this.wantedBytes = wantedBytes;
    }
  }

  /** The bytes that one request may hold. */
  public interface Lease {
    /** Makes room for so many in all, or says that it cannot. */
    boolean cover(long bytes);

    /** The same, and gives up the rest. */
    boolean resize(long bytes);
  }

  /** What a fresh read's wait came to. It does not keep the proof alive. */
  record Proved(SharedProof.Name proof, @Nullable Need unmet) {}

  private final Lease lease;
  private long heldBytes;
  private @Nullable Proved proved;

  public ReadRoom(Lease lease) {
    this.lease = lease;
  }

  /** Runs the request's read, or starts it again. */
  public <T> T run(ReadLimiter.Read<T> read) throws IOException, InterruptedException {
    heldBytes = 0;
    CURRENT.set(this);
    try {
      return read.run();
    } finally {
      CURRENT.remove();
    }
  }

  /** Null unless this thread's request has waited for a fresh proof. */
  static @Nullable Proved proved() {
    ReadRoom room = CURRENT.get();
    return room == null ? null : room.proved;
  }

  static void noteProved(Basis basis) {
    ReadRoom room = CURRENT.get();
    if (room != null) {
      room.proved = new Proved(basis.proof().name(), basis.unmet());
    }
  }

  /** Gives up the room that this thread's read has yet to fill. */
  static void releaseSpare() {
    ReadRoom room = CURRENT.get();
    var _ = room != null && room.lease.resize(room.heldBytes);
  }

  /** Throws {@link Lacking} unless this thread's read may hold so much more until it ends. */
  public static void hold(long bytes) {
    hold(bytes, 0);
  }

  /** The same for one of many answers, which may bring that read to {@code mostBytes} in all. */
  static void hold(long bytes, long mostBytes) {
    ReadRoom room = CURRENT.get();
    if (room != null) {
      // The reply is a little larger than its answers.
      room.heldBytes += bytes + bytes / 8;
      if (!room.lease.cover(room.heldBytes)) {
        throw new Lacking(Math.max(room.heldBytes, Math.min(GROWTH * room.heldBytes, mostBytes)));
      }
    }
  }
}
