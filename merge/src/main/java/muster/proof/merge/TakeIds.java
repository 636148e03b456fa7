package muster.proof.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import muster.proof.crypto.Hash;

/** The request ids that a decision gives itself and its takes. */
public final class TakeIds {
  public static final String PREFIX = "take:";

  private TakeIds() {}

  /** For a ref as it is spelt. */
  public static String ofRef(String ref) {
    return PREFIX + Hash.of(ref.getBytes(UTF_8)).hex();
  }

  /** Hubs count a subtraction once, however often its ref takes. */
  public static String ofSubtraction(String ref, String kind, String key) {
    String item = (kind.contains(":") ? '"' + kind + '"' : kind) + ":" + key;
    return ofRef(ref) + ":" + shortHex(item);
  }

  /** What looks like the name or the request id of a ref's take from a sum, in any spelling. */
  public static String labelOf(String ref, Series sum) {
    return ofSubtraction(inCapitals(ref), sum.kind(), sum.key());
  }

  /** The one spelling that stands for all of a ref's. */
  public static String inCapitals(String ref) {
    char[] chars = Spelling.fold(ref).toCharArray();
    for (int i = 0; i < chars.length; i++) {
      chars[i] = chars[i] < 0x80 ? Character.toUpperCase(chars[i]) : chars[i];
    }
    return new String(chars);
  }

  /** The first 16 digits of a text's hash. */
  static String shortHex(String text) {
    return HexFormat.of().toHexDigits(Hash.of(text.getBytes(UTF_8)).w0());
  }
}
