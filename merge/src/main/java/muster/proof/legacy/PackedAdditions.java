package muster.proof.legacy;

import java.math.BigInteger;
import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.Frontier;
import muster.proof.merge.Part;
import org.jspecify.annotations.Nullable;

/**
 * One unit's counted records of a sum, in a few bytes each. A merge meets each record once, and may
 * meet a correction only later.
 */
final class PackedAdditions {
  private final long unit;
  private final @Nullable Fork fork;

  /**
   * For each record, its amount, how far its position and time are from the last one's, and on a
   * fork its branches.
   */
  private final Encoder packed = new Encoder(16);

  private long lastPosition;
  private long lastMillis;

  PackedAdditions(long unit, @Nullable Fork fork) {
    this.unit = unit;
    this.fork = fork;
  }

  void add(Part record, List<Integer> branches) {
    write(record.sum());
    write(BigInteger.valueOf(record.position() - lastPosition));
    write(BigInteger.valueOf(record.timeMillis() - lastMillis));
    if (fork != null) {
      packed.list(branches, (branch, out) -> out.varint(branch));
    }
    lastPosition = record.position();
    lastMillis = record.timeMillis();
  }

  void addTo(SumPieces pieces) {
    long position = 0;
    long timeMillis = 0;
    for (Decoder in = new Decoder(packed.toByteArray()); in.remaining() > 0; ) {
      BigInteger amount = read(in);
      position += read(in).longValueExact();
      timeMillis += read(in).longValueExact();
      Part record = new Part(unit, amount, 1, position, timeMillis);
      if (fork == null) {
        pieces.add(record);
      } else {
        pieces.add(
            record, fork, in.list(Frontier.MAX_ENTRIES, one -> one.count(Frontier.MAX_ENTRIES)));
      }
    }
  }

  private void write(BigInteger number) {
    packed.bytes(number.toByteArray());
  }

  private static BigInteger read(Decoder in) {
    return new BigInteger(in.bytes(in.remaining()));
  }
}
