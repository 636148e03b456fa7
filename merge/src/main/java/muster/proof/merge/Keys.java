package muster.proof.merge;

import java.nio.charset.StandardCharsets;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.FieldRecord;

/** The keys of one kind that equal {@code text}, or start with it if {@code exact} is false. */
public record Keys(String kind, String text, boolean exact) {
  public Keys {
    check("kind", kind, FieldRecord.MAX_KIND_BYTES);
    check("key", text, FieldRecord.MAX_KEY_BYTES);
  }

  public static Keys one(String kind, String key) {
    return new Keys(kind, key, true);
  }

  public static Keys prefix(String kind, String prefix) {
    return new Keys(kind, prefix, false);
  }

  public static Keys all(String kind) {
    return prefix(kind, "");
  }

  public boolean contains(Series series) {
    return series.kind().equals(kind)
        && (exact ? series.key().equals(text) : series.key().startsWith(text));
  }

  private static void check(String what, String text, int maxBytes) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    if (bytes.length > maxBytes || !new String(bytes, StandardCharsets.UTF_8).equals(text)) {
      throw new IllegalArgumentException(
          "a " + what + " must be Unicode text of at most " + maxBytes + " bytes");
    }
  }

  void write(Encoder out) {
    out.text(kind).text(text).bool(exact);
  }

  static Keys read(Decoder in) {
    return new Keys(
        in.text(FieldRecord.MAX_KIND_BYTES), in.text(FieldRecord.MAX_KEY_BYTES), in.bool());
  }

  /** Whether this is one key, and the series has another that looks like it. */
  public boolean resembles(Series series) {
    return !contains(series) && mayBe(series, QueryVersion.LATEST);
  }

  /** Whether this is one key, and a read of it in that version shows the series. */
  public boolean mayBe(Series series, QueryVersion version) {
    return version.isAtLeast(QueryVersion.V4)
        ? exact
            && Spelling.fold(kind).equals(Spelling.fold(series.kind()))
            && Spelling.stemOfKey(text).equals(Spelling.stemOfKey(series.key()))
        : isLike(series, DoubtRules.THIRD);
  }

  /** Whether this is one key, and the series has the same folds. */
  public boolean isLike(Series series, DoubtRules rules) {
    return exact
        && rules.fold(kind).equals(rules.fold(series.kind()))
        && rules.fold(text).equals(rules.fold(series.key()));
  }
}
