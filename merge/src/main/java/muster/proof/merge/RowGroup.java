package muster.proof.merge;

import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.field.Scalars;
import muster.proof.log.FieldRecord;

/**
 * What the matching rows with the same values in some fields come to.
 *
 * @param by those values, each empty if the rows lack the field
 * @param summed how many of the rows have a number that is in the sum
 * @param alsoReported contested keys that are counted in another group, and that one of their
 *     reports would put in this
 */
public record RowGroup(
    List<Optional<String>> by,
    long count,
    BigDecimal sum,
    long summed,
    long contested,
    long inDoubt,
    long alsoReported) {
  private static final Pattern SUM = Pattern.compile("(?!-0$)-?(0|[1-9][0-9]*)(\\.[0-9]*[1-9])?");

  public RowGroup {
    by = List.copyOf(by);
    BigDecimal shortest = sum.stripTrailingZeros();
    sum = shortest.setScale(Math.max(0, shortest.scale()));
  }

  void write(Encoder out) {
    out.list(by, (label, to) -> to.optional(label.orElse(null), (text, _) -> to.text(text)));
    out.varint(count).text(sum.toPlainString()).varint(summed);
    out.varint(contested).varint(inDoubt).varint(alsoReported);
  }

  static RowGroup read(Decoder in) {
    List<Optional<String>> by =
        in.list(
            Grouping.MAX_FIELDS,
            _ -> Optional.ofNullable(in.optional(from -> from.text(FieldRecord.MAX_BYTES))));
    long count = in.varint();
    String sum = in.text(3 * Scalars.MAX_DIGITS);
    MalformedException.require(SUM.matcher(sum).matches(), "a sum is not in its shortest form");
    return new RowGroup(
        by, count, new BigDecimal(sum), in.varint(), in.varint(), in.varint(), in.varint());
  }
}
