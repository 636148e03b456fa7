package muster.hub.read;

import java.io.IOException;
import java.util.function.LongPredicate;

/**
 * Charges a read for each answer as it is made, since the read may keep it through any later wait.
 * A read that finds no room ends, so none ever waits for room while it holds an answer.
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

  private final LongPredicate covers;
  private long heldBytes;

  private ReadRoom(LongPredicate covers) {
    this.covers = covers;
  }

  /** Runs a read. {@code covers} makes room for so many bytes in all, or says that it cannot. */
  public static <T> T run(LongPredicate covers, ReadLimiter.Read<T> read)
      throws IOException, InterruptedException {
    CURRENT.set(new ReadRoom(covers));
    try {
      return read.run();
    } finally {
      CURRENT.remove();
    }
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
      if (!room.covers.test(room.heldBytes)) {
        throw new Lacking(Math.max(room.heldBytes, Math.min(GROWTH * room.heldBytes, mostBytes)));
      }
    }
  }
}
