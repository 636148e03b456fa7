package muster.proof.merge;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import muster.proof.log.FieldRecord;
import org.jspecify.annotations.Nullable;

/**
 * Fingerprints of the rows of an imported sheet that have the lowest hashes (a bottom-k MinHash).
 * An edit leaves most of them, so each row has the sample as its blob, and any one sum shows that
 * two sheets are alike.
 *
 * @param plain whether it has nothing but keys and round amounts, which often agree by chance
 */
public record SheetSample(Set<Integer> fingerprints, boolean plain) {
  private static final byte DETAILED = 1;
  private static final byte PLAIN = 2;
  private static final int MAX_FINGERPRINTS = 16;

  /** Null unless the record is an import's row that has one. Those of Muster 0.2 have none. */
  public static @Nullable SheetSample of(FieldRecord record) {
    BatchName batch = BatchName.of(record.op(), record.requestId());
    return record.hasSpelledId() && batch != null && batch.role() == BatchName.Role.IMPORT
        ? decode(record.blob())
        : null;
  }

  /** Null if the blob is no sample. */
  public static @Nullable SheetSample decode(byte[] blob) {
    if (blob.length % Integer.BYTES != 1
        || blob.length / Integer.BYTES > MAX_FINGERPRINTS
        || (blob[0] != DETAILED && blob[0] != PLAIN)) {
      return null;
    }
    Set<Integer> fingerprints = new HashSet<>();
    for (ByteBuffer in = ByteBuffer.wrap(blob).position(1); in.hasRemaining(); ) {
      fingerprints.add(in.getInt());
    }
    return new SheetSample(Set.copyOf(fingerprints), blob[0] == PLAIN);
  }

  public byte[] encode() {
    ByteBuffer out =
        ByteBuffer.allocate(1 + Integer.BYTES * fingerprints.size()).put(plain ? PLAIN : DETAILED);
    fingerprints.stream().sorted().forEach(out::putInt);
    return out.array();
  }

  /** No sample that shares fewer fingerprints is like this one. */
  public int fewestShared() {
    return Math.ceilDiv(fingerprints.size(), 2);
  }

  /** Whether so many shared fingerprints are at least half of each, and more if both are plain. */
  public boolean isLike(SheetSample other, int shared) {
    return 2 * shared
        >= Math.max(fingerprints.size(), other.fingerprints.size())
            + (plain && other.plain ? 1 : 0);
  }
}
