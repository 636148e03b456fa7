package muster.client.sheet;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import muster.api.secret.Encrypter;
import muster.proof.codec.Encoder;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/** Names the rows of one pass over a file. {@code hiding} is given if their values are hidden. */
final class RowNaming {
  private final ImportRequest request;
  private final @Nullable Encrypter hiding;
  private final UnaryOperator<TableRow> toStore;
  private final String seed;
  private final @Nullable NamesBeforeProtection earlier;
  private final Consumer<TableRow> action;
  private final Map<Long, Long> usedTags = new TreeMap<>();
  private final Map<Long, Long> usedShortTags = new TreeMap<>();
  private long ordinal;

  RowNaming(
      ImportRequest request,
      @Nullable Encrypter hiding,
      UnaryOperator<TableRow> toStore,
      String seed,
      @Nullable NamesBeforeProtection earlier,
      Consumer<TableRow> action) {
    this.request = request;
    this.hiding = hiding;
    this.toStore = toStore;
    this.seed = seed;
    this.earlier = earlier;
    this.action = action;
  }

  /** Rows must come in the order of their keys. */
  void take(TableRow row, @Nullable TableRow last) {
    boolean again = last != null && TableRow.BY_KEY.compare(row, last) == 0;
    ordinal = again ? ordinal + 1 : 0;
    if (!request.nameBy.isEmpty()) {
      if (!again) {
        action.accept(row);
      }
    } else if (request.op == Op.SET || request.op == Op.COUNT || seed.isEmpty()) {
      action.accept(toStore.apply(row));
    } else if (hiding != null) {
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
      String kept =
          earlier == null
              ? null
              : earlier.find(
                  request.kind,
                  row.key(),
                  plainlyNamed(row, seed, ordinal).name(),
                  row.namedByHash(byShortTag).name());
      action.accept(kept == null ? row.namedByHash(place) : row.named(kept));
    } else {
      action.accept(plainlyNamed(toStore.apply(row), seed, ordinal));
    }
  }

  private static TableRow plainlyNamed(TableRow row, String seed, long ordinal) {
    return row.namedByHash(
        new Encoder().text(seed).text(row.value()).i64(row.timeMillis()).varint(ordinal));
  }
}
