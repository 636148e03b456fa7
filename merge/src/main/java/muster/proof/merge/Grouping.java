package muster.proof.merge;

import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.field.FieldName;
import muster.proof.field.Scalars;
import org.jspecify.annotations.Nullable;

/**
 * How a question counts its rows.
 *
 * @param by the fields whose values name a group; with none, all rows are one group
 * @param sum the field to add up, if any
 */
public record Grouping(List<String> by, @Nullable String sum) {
  public static final Grouping COUNT = new Grouping(List.of(), null);
  static final int MAX_FIELDS = 8;

  public Grouping {
    by = List.copyOf(by);
    MalformedException.require(
        by.size() <= MAX_FIELDS && Set.copyOf(by).size() == by.size(),
        "a count is by at most " + MAX_FIELDS + " fields, each given once");
    Stream.concat(by.stream(), Stream.ofNullable(sum)).forEach(FieldName::check);
  }

  /** The name of a report's group, which is empty for each field that it lacks. */
  public List<Optional<String>> groupOf(RowReport report) {
    return by.stream()
        .map(field -> Optional.ofNullable(Scalars.label(report.field(field))))
        .toList();
  }

  public @Nullable BigDecimal amountOf(RowReport report) {
    return sum == null ? null : Scalars.amount(report.field(sum));
  }

  void write(Encoder out) {
    out.list(by, (field, to) -> to.text(field)).optional(sum, (field, to) -> to.text(field));
  }

  static Grouping read(Decoder in) {
    Function<Decoder, String> field = from -> from.text(FieldName.MAX_BYTES);
    return new Grouping(in.list(MAX_FIELDS, field), in.optional(field));
  }
}
