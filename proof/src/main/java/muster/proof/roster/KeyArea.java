package muster.proof.roster;

import java.util.ArrayList;
import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.FieldRecord;

/** The keys of one kind that start with a prefix. Both are compared exactly. */
public record KeyArea(String kind, String prefix) {
  private static final String ANY_KIND = "*";
  public static final KeyArea EVERYTHING = new KeyArea(ANY_KIND, "");

  boolean has(String itsKind, String key) {
    return (kind.equals(ANY_KIND) || kind.equals(itsKind)) && key.startsWith(prefix);
  }

  /** What it shares with each of those areas that it overlaps. */
  List<KeyArea> partsIn(List<KeyArea> others) {
    List<KeyArea> parts = new ArrayList<>();
    for (KeyArea other : others) {
      String narrowerKind = kind.equals(ANY_KIND) ? other.kind : kind;
      String longerPrefix = prefix.length() < other.prefix.length() ? other.prefix : prefix;
      if (has(narrowerKind, longerPrefix) && other.has(narrowerKind, longerPrefix)) {
        parts.add(new KeyArea(narrowerKind, longerPrefix));
      }
    }
    return parts;
  }

  /** Such as {@code stock:depot-7/}. */
  public String text() {
    return prefix.isEmpty() ? kind : kind + ":" + prefix;
  }

  void write(Encoder out) {
    out.text(kind).text(prefix);
  }

  static KeyArea read(Decoder in) {
    return new KeyArea(in.text(FieldRecord.MAX_KIND_BYTES), in.text(FieldRecord.MAX_KEY_BYTES));
  }
}
