package muster.proof.merge;

import java.util.Comparator;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.RecordId;
import org.jspecify.annotations.Nullable;

/**
 * Where a row stands in an answer, and so where the next page resumes. An {@code add} or {@code
 * set} value has only a series, a record of a {@link Query.Unit} only an id, and any other record
 * both. Rows are ordered by series and then by id, with an absent field first.
 */
public record Place(@Nullable Series series, @Nullable RecordId record)
    implements Comparable<Place> {
  private static final Comparator<Place> ORDER =
      Comparator.comparing(Place::series, Comparator.nullsFirst(Comparator.<Series>naturalOrder()))
          .thenComparing(Place::record, Comparator.nullsFirst(Comparator.<RecordId>naturalOrder()));

  public static @Nullable Series seriesOf(@Nullable Place place) {
    return place == null ? null : place.series;
  }

  @Override
  public int compareTo(Place other) {
    return ORDER.compare(this, other);
  }

  public void write(Encoder out) {
    out.optional(series, Series::write).optional(record, RecordId::write);
  }

  public static Place read(Decoder in) {
    return new Place(in.optional(Series::read), in.optional(RecordId::read));
  }
}
