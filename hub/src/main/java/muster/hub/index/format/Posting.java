package muster.hub.index.format;

import java.math.BigInteger;
import muster.proof.codec.Decoder;
import muster.proof.log.Device;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;

/**
 * What the index knows of one record without reading it.
 *
 * @param timeMillis 0 unless it is a {@code set}, an {@code add} or a count, and no repeat
 * @param amount 0 unless it is an {@code add}, and no repeat
 * @param flagged true if its flag need not be looked for; taking a record for flagged is never
 *     wrong
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Posting(
    byte[] series,
    Group group,
    long position,
    long timeMillis,
    BigInteger amount,
    boolean flagged) {
  public Posting(byte[] series, Group group, long position, long timeMillis, BigInteger amount) {
    this(series, group, position, timeMillis, amount, false);
  }

  /** A phone's reports are ordered by its own clock, which may be ahead of their times. */
  public static long timeOf(FieldRecord record) {
    Device device = record.details().device();
    return device == null ? record.timeMillis() : device.clockMillis();
  }

  public Posting asFlagged() {
    return new Posting(series, group, position, timeMillis, amount, true);
  }

  public static Posting at(byte[] series, Postings walk) {
    Op op = IndexKeys.opOf(series);
    if (walk.repeat() || !Fold.serves(op)) {
      return new Posting(series, walk.group(), walk.position(), 0, BigInteger.ZERO);
    }
    Decoder body = walk.body();
    long millis = body.i64();
    BigInteger amount =
        op == Op.ADD ? new BigInteger(body.bytes(body.remaining())) : BigInteger.ZERO;
    return new Posting(series, walk.group(), walk.position(), millis, amount);
  }

  /** That of a link under a {@link FactLabel}. */
  public static Posting of(byte[] series, RecordLink labelled) {
    Postings walk = new Postings(labelled.detail(), 0);
    walk.next();
    return at(series, walk).asFlagged();
  }

  public int segment() {
    return group.segment();
  }

  public RecordAddress address() {
    return new RecordAddress(segment(), position);
  }

  public boolean has(Trait trait) {
    return group.has(trait);
  }

  /** Whether its op is {@code add}, and not that of a count. */
  public boolean isAdd() {
    return IndexKeys.opOf(series) == Op.ADD && !has(Trait.COUNT);
  }

  public Subtotal subtotal() {
    return new Subtotal(
        group, position, position, 1, amount, timeMillis, timeMillis, timeMillis, position);
  }
}
