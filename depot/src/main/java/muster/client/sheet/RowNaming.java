package muster.client.sheet;

import java.util.Map;
import java.util.TreeMap;
import muster.api.secret.Encrypter;
import muster.proof.codec.Encoder;
import org.jspecify.annotations.Nullable;

/** Names the rows of one pass over a file. {@code hiding} is given if their values are hidden. */
final class RowNaming {
  private final String seed;
  private final String kind;
  private final @Nullable Encrypter hiding;
  private final @Nullable NamesBeforeProtection earlier;
  private final Map<Long, Long> usedTags = new TreeMap<>();
  private final Map<Long, Long> usedShortTags = new TreeMap<>();
  private long ordinal;

  RowNaming(
      String seed,
      String kind,
      @Nullable Encrypter hiding,
      @Nullable NamesBeforeProtection earlier) {
    this.seed = seed;
    this.kind = kind;
    this.hiding = hiding;
    this.earlier = earlier;
  }

  /** Rows must come in the order of their keys. */
  TableRow named(TableRow row, @Nullable TableRow last) {
    ordinal = last != null && TableRow.BY_KEY.compare(row, last) == 0 ? ordinal + 1 : 0;
    TableRow plain =
        row.namedByHash(
            new Encoder().text(seed).text(row.value()).i64(row.timeMillis()).varint(ordinal));
    if (hiding == null) {
      return plain;
    }
    if (last == null || !last.key().equals(row.key()) || last.timeMillis() != row.timeMillis()) {
      usedTags.clear();
      usedShortTags.clear();
    }
    Encoder place = new Encoder().text(seed).text(row.key()).i64(row.timeMillis());
    long tag = hiding.tag(new Encoder().raw(place.toByteArray()).text(row.value()));
    long shortTag = Encrypter.shortened(tag);
    Encoder byShortTag = new Encoder().raw(place.toByteArray()).varint(shortTag);
    byShortTag.varint(usedShortTags.merge(shortTag, 1L, Long::sum));
    place.i64(tag).varint(usedTags.merge(tag, 1L, Long::sum));
    String shortName = row.namedByHash(byShortTag).name();
    String kept = earlier == null ? null : earlier.find(kind, row.key(), plain.name(), shortName);
    return kept == null ? row.namedByHash(place) : row.named(kept);
  }
}
