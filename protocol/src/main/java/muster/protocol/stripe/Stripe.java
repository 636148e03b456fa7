package muster.protocol.stripe;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;

/**
 * Names the records {@code [from, to)} of one branch of a log, and fixes the shape of their coding.
 * A stripe of an attachment has its number as {@code from}, and the file's hash as its root.
 *
 * @param root the log's root at {@code to}
 * @param bytes the length of the stripe's {@link Grid} before padding
 * @param needed how many columns rebuild it (k)
 */
public record Stripe(long unit, long from, long to, Hash root, int bytes, int needed) {
  /** A stripe ends with the record that brings it to this size. */
  public static final int FULL_BYTES = 4 << 20;

  /** Twice this is all that a code over bytes can make. */
  public static final int MAX_ROWS = ReedSolomon.MAX_SHARDS / 2;

  static final int MAX_BYTES = FULL_BYTES + FieldRecord.MAX_BYTES + 8;

  /** A smaller cell would be outweighed by its path. */
  private static final int MIN_CELL_BYTES = 512;

  /** A cell is a whole number of the widest vectors that processors have. */
  private static final int VECTOR_BYTES = 64;

  public Stripe {
    MalformedException.require(from >= 0 && from < to && to - from <= bytes, "an empty stripe");
    MalformedException.require(bytes <= MAX_BYTES, "an oversized stripe");
    MalformedException.require(
        needed >= 1 && needed <= ReedSolomon.MAX_SHARDS, "a stripe that no code fits");
  }

  public static Stripe read(Decoder in) {
    return new Stripe(
        in.i64(),
        in.varint(),
        in.varint(),
        Hash.read(in),
        in.count(MAX_BYTES),
        in.count(ReedSolomon.MAX_SHARDS));
  }

  public void write(Encoder out) {
    out.i64(unit).varint(from).varint(to).hash(root).varint(bytes).varint(needed);
  }

  /** A stripe that is not full is an open tail, which a longer one will replace. */
  public boolean isFull() {
    return bytes >= FULL_BYTES;
  }

  public boolean covers(long position) {
    return from <= position && position < to;
  }

  /** The prefix of the log that ends with this stripe. */
  public Entry entry() {
    return new Entry(unit, to, root);
  }

  public int cellBytes() {
    int vectors = Math.ceilDiv(bytes, needed * MAX_ROWS * VECTOR_BYTES);
    return Math.max(MIN_CELL_BYTES, vectors * VECTOR_BYTES);
  }

  int cellWords() {
    return cellBytes() / Integer.BYTES;
  }

  /** How many cells of a column hold data, and so how many rebuild it. */
  public int rows() {
    return Math.ceilDiv(bytes, needed * cellBytes());
  }

  /** The length of a column's data cells. */
  public int columnBytes() {
    return rows() * cellBytes();
  }

  /** How many cells an extended column has. */
  public int cells() {
    return 2 * rows();
  }
}
