package muster.proof.merge;

import java.math.BigInteger;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;

/**
 * One unit's counted records of a sum, in a few bytes each. A merge meets each record once, and may
 * meet a correction only later.
 */
final class PackedAdditions {
  private final long unit;
  private final boolean forked;

  /** For each record, its amount and how far its position and time are from the last one's. */
  private final Encoder packed = new Encoder(16);

  private long lastPosition;
  private long lastMillis;

  PackedAdditions(long unit, boolean forked) {
    this.unit = unit;
    this.forked = forked;
  }

  void add(Part record) {
    write(record.sum());
    write(BigInteger.valueOf(record.position() - lastPosition));
    write(BigInteger.valueOf(record.timeMillis() - lastMillis));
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
      pieces.add(new Part(unit, amount, 1, position, timeMillis), forked);
    }
  }

  private void write(BigInteger number) {
    packed.bytes(number.toByteArray());
  }

  private static BigInteger read(Decoder in) {
    return new BigInteger(in.bytes(in.remaining()));
  }
}
