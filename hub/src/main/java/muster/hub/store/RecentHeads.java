package muster.hub.store;

import java.nio.ByteBuffer;
import muster.proof.crypto.Signature;
import muster.proof.log.Head;
import org.jspecify.annotations.Nullable;

/**
 * The last few heads at which runs of one branch ended, without their roots. They are kept as
 * bytes, since as objects they would live just long enough for collections to copy them.
 */
final class RecentHeads {
  private static final int MAX_HEADS = 8;
  private static final int TIME_AT = Long.BYTES;
  private static final int SIGNATURE_AT = TIME_AT + Long.BYTES;
  private static final int HEAD_BYTES = SIGNATURE_AT + Signature.BYTES;

  private final ByteBuffer ring = ByteBuffer.allocate(MAX_HEADS * HEAD_BYTES);
  private int next;

  /** Heads must come in order of size. */
  synchronized void put(Head head) {
    int at = next * HEAD_BYTES;
    ring.putLong(at, head.size()).putLong(at + TIME_AT, head.timeMillis());
    head.signature().copyTo(ring.array(), at + SIGNATURE_AT);
    next = (next + 1) % MAX_HEADS;
  }

  /** The shortest with at least {@code size} records, 1 or more, and fewer than the snapshot. */
  @Nullable Head from(long size, StoredBranch snapshot) {
    long found = 0;
    long timeMillis = 0;
    byte[] signature = new byte[Signature.BYTES];
    synchronized (this) {
      for (int i = 0; i < MAX_HEADS && found < size; i++) {
        int at = (next + i) % MAX_HEADS * HEAD_BYTES;
        found = ring.getLong(at);
        if (found >= size) {
          timeMillis = ring.getLong(at + TIME_AT);
          ring.get(at + SIGNATURE_AT, signature);
        }
      }
    }
    return found < size || found >= snapshot.size()
        ? null
        : new Head(
            snapshot.unit(), found, snapshot.rootAt(found), timeMillis, Signature.of(signature));
  }
}
