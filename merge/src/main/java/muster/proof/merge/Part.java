package muster.proof.merge;

import java.math.BigInteger;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;

/**
 * One unit's share of an {@code add} value.
 *
 * @param count how many records the sum is over
 * @param position the highest position among them
 * @param timeMillis the time of the record there; the highest, if branches have one each
 */
public record Part(long unit, BigInteger sum, long count, long position, long timeMillis) {
  private static final int MAX_SUM_BYTES = 64;

  /** The part over one record. */
  public static Part of(Report report) {
    BigInteger amount = new BigInteger(report.content().valueText());
    return new Part(report.id().unit(), amount, 1, report.id().position(), report.timeMillis());
  }

  /** The part over the records of this one and of another of the same unit. */
  public Part plus(Part other) {
    boolean later =
        position != other.position ? position > other.position : timeMillis > other.timeMillis;
    Part last = later ? this : other;
    return new Part(unit, sum.add(other.sum), count + other.count, last.position, last.timeMillis);
  }

  /** The same records, with more in their sum. */
  Part plus(BigInteger amount) {
    return new Part(unit, sum.add(amount), count, position, timeMillis);
  }

  public void write(Encoder out) {
    out.i64(unit).bytes(sum.toByteArray()).varint(count).varint(position).i64(timeMillis);
  }

  public static Part read(Decoder in) {
    return new Part(in.i64(), readSum(in), in.varint(), in.varint(), in.i64());
  }

  private static BigInteger readSum(Decoder in) {
    byte[] bytes = in.bytes(MAX_SUM_BYTES);
    if (bytes.length == 0 || (bytes.length > 1 && bytes[0] == bytes[1] >> 7)) {
      throw new MalformedException("a sum is not in its shortest form");
    }
    return new BigInteger(bytes);
  }
}
