package muster.proof.merge;

import java.util.Comparator;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.RecordId;

/** A candidate without its content, which a query for its unit's records can fetch. */
public record Mention(RecordId id, long timeMillis) {
  /** The last in this order wins. */
  public static final Comparator<Mention> RANK =
      Comparator.comparingLong(Mention::timeMillis).thenComparing(Mention::id);

  void write(Encoder out) {
    id.write(out);
    out.i64(timeMillis);
  }

  static Mention read(Decoder in) {
    return new Mention(RecordId.read(in), in.i64());
  }
}
