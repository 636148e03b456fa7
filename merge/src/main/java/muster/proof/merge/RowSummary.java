package muster.proof.merge;

import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.FieldRecord;

/**
 * What all the rows of a {@link Query.Select} come to. A later page of a list has only {@code
 * doubted}, for its own rows.
 *
 * @param lacking for each of {@link Filter#fields}, the rows that are left out only because they
 *     cannot be judged
 * @param doubted the first keys in doubt that have a matching report
 */
public record RowSummary(List<RowGroup> groups, List<Long> lacking, List<String> doubted) {
  /** One more than a reader is told of, which shows that there are others. */
  public static final int MAX_DOUBTED = 101;

  public RowSummary {
    groups = List.copyOf(groups);
    lacking = List.copyOf(lacking);
    doubted = List.copyOf(doubted);
  }

  void write(Encoder out) {
    out.list(doubted, (key, to) -> to.text(key))
        .list(lacking, (rows, to) -> to.varint(rows))
        .list(groups, RowGroup::write);
  }

  static RowSummary read(Decoder in) {
    List<String> doubted = in.list(MAX_DOUBTED, from -> from.text(FieldRecord.MAX_KEY_BYTES));
    List<Long> lacking = in.list(Integer.SIZE, Decoder::varint);
    return new RowSummary(in.list(RowCounter.MAX_GROUPS, RowGroup::read), lacking, doubted);
  }
}
