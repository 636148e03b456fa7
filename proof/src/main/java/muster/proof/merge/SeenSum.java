package muster.proof.merge;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/** How much of a sum a correction was worked out from. It is the blob of the correction's start. */
public record SeenSum(Map<Long, Share> byUnit) {
  private static final int VERSION = 1;

  /** One unit's records in the sum: the position of the last, and how many there were. */
  public record Share(long position, long count) {}

  public static SeenSum of(List<Part> parts) {
    Map<Long, Share> shares = new TreeMap<>();
    parts.forEach(part -> shares.put(part.unit(), new Share(part.position(), part.count())));
    return new SeenSum(shares);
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
    Encoder out = new Encoder().u8(VERSION).varint(byUnit.size());
    byUnit.forEach((unit, share) -> out.i64(unit).varint(share.position).varint(share.count));
    return out.toByteArray();
  }

  /** The same, once the last of what it saw of a unit's records are another's. */
  public SeenSum moved(long fromUnit, long toUnit, Share copies) {
    Map<Long, Share> shares = new TreeMap<>(byUnit);
    shares.computeIfPresent(
        fromUnit, (_, all) -> new Share(all.position, Math.max(0, all.count - copies.count)));
    shares.put(toUnit, copies);
    return new SeenSum(shares);
  }

  /** Whether it went as far along that unit's log. On a fork it may have gone another way. */
  boolean reaches(BatchStart start) {
    Share share = byUnit.get(start.unit());
    return share != null && share.position >= start.position();
  }

  /** Of all the positions of a unit's records, how many more are as far along than were seen. */
  long surplus(long unit, List<Long> positions) {
    Share share = byUnit.getOrDefault(unit, new Share(-1, 0));
    return positions.stream().filter(position -> position <= share.position).count() - share.count;
  }

  private static SeenSum read(Decoder in) {
    in.version(VERSION, "what a correction saw");
    Map<Long, Share> shares = new TreeMap<>();
    for (int left = in.count(in.remaining()); left > 0; left--) {
      shares.put(in.i64(), new Share(in.varint(), in.varint()));
    }
    return new SeenSum(shares);
  }
}
