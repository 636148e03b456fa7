package muster.proof.merge;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * How much of a sum a correction was worked out from. It is the blob of the correction's start.
 *
 * @param lastPositions by unit, the position of its last record in the sum
 */
public record SeenSum(Map<Long, Long> lastPositions) {
  private static final int VERSION = 1;

  public static SeenSum of(List<Part> parts) {
    Map<Long, Long> positions = new TreeMap<>();
    parts.forEach(part -> positions.put(part.unit(), part.position()));
    return new SeenSum(positions);
  }

  /** Null if the blob is none, as in a correction of Muster 0.2. */
  public static @Nullable SeenSum decode(byte[] blob) {
    try {
      return blob.length == 0 ? null : Decoder.whole(blob, SeenSum::read);
    } catch (MalformedException _) {
      return null;
    }
  }

  public byte[] encode() {
    Encoder out = new Encoder().u8(VERSION).varint(lastPositions.size());
    lastPositions.forEach((unit, position) -> out.i64(unit).varint(position));
    return out.toByteArray();
  }

  boolean includes(BatchStart start) {
    return lastPositions.getOrDefault(start.unit(), -1L) >= start.position();
  }

  private static SeenSum read(Decoder in) {
    in.version(VERSION, "what a correction saw");
    Map<Long, Long> positions = new TreeMap<>();
    for (int left = in.count(in.remaining()); left > 0; left--) {
      positions.put(in.i64(), in.varint());
    }
    return new SeenSum(positions);
  }
}
