package muster.proof.merge;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;

/** What one merged value is keyed by. Ordered by the UTF-8 bytes of kind and key, then by op. */
public record Series(String kind, String key, Op op) implements Comparable<Series> {
  public static Series of(FieldRecord record) {
    return new Series(record.kind(), record.key(), record.op().series());
  }

  @Override
  public int compareTo(Series other) {
    int order = compareAsUtf8(kind, other.kind);
    if (order == 0) {
      order = compareAsUtf8(key, other.key);
    }
    return order != 0 ? order : op.compareTo(other.op);
  }

  /** UTF-8 sorts by code point; {@link String#compareTo} puts emoji before U+E000. */
  static int compareAsUtf8(String left, String right) {
    for (int i = 0; i < Math.min(left.length(), right.length()); i++) {
      if (left.charAt(i) != right.charAt(i)) {
        return Integer.compare(left.codePointAt(i), right.codePointAt(i));
      }
    }
    return Integer.compare(left.length(), right.length());
  }

  public void write(Encoder out) {
    op.write(out.text(kind).text(key));
  }

  public static Series read(Decoder in) {
    Series series =
        new Series(
            in.text(FieldRecord.MAX_KIND_BYTES), in.text(FieldRecord.MAX_KEY_BYTES), Op.read(in));
    MalformedException.require(series.op != Op.COUNT, "a count is in the series of its sum");
    return series;
  }
}
