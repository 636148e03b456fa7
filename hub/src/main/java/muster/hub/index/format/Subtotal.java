package muster.hub.index.format;

import java.math.BigInteger;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;

/**
 * What some records of one series on one segment come to. There is at least one.
 *
 * @param group that of them all, or of one if they differ
 * @param first the lowest position
 * @param lastMillis the time at the highest position; a {@code log} record's time is taken as 0
 * @param newest the highest position with the highest time
 */
public record Subtotal(
    Group group,
    long first,
    long last,
    long count,
    BigInteger sum,
    long lastMillis,
    long oldestMillis,
    long newestMillis,
    long newest) {
  public int segment() {
    return group.segment();
  }

  /** With other records of the same segment. */
  public Subtotal plus(Subtotal other) {
    Subtotal later = last > other.last ? this : other;
    boolean newer =
        newestMillis != other.newestMillis
            ? newestMillis > other.newestMillis
            : newest > other.newest;
    return new Subtotal(
        group,
        Math.min(first, other.first),
        later.last,
        count + other.count,
        sum.add(other.sum),
        later.lastMillis,
        Math.min(oldestMillis, other.oldestMillis),
        newer ? newestMillis : other.newestMillis,
        newer ? newest : other.newest);
  }

  public void write(Encoder out) {
    group.write(out).varint(first).varint(last - first).varint(count);
    out.bytes(sum.toByteArray()).i64(lastMillis).i64(oldestMillis).i64(newestMillis);
    out.varint(last - newest);
  }

  public static Subtotal read(Decoder in) {
    Group group = Group.read(in);
    long first = in.varint();
    long last = first + in.varint();
    return new Subtotal(
        group,
        first,
        last,
        in.varint(),
        new BigInteger(in.bytes(in.remaining())),
        in.i64(),
        in.i64(),
        in.i64(),
        last - in.varint());
  }
}
