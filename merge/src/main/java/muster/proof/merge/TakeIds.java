package muster.proof.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Locale;
import java.util.regex.Pattern;
import muster.proof.crypto.Hash;

/** The request ids that a decision gives itself and its takes. */
public final class TakeIds {
  public static final String PREFIX = "take:";

  private static final int KEY_DIGITS = 16;
  private static final Pattern SMALL_LETTERS = Pattern.compile("[a-z]+");

  private TakeIds() {}

  /** For a ref as it is spelt. */
  public static String ofRef(String ref) {
    return PREFIX + hex(ref);
  }

  /** Hubs count a subtraction once, however often its ref takes. */
  public static String ofSubtraction(String ref, String kind, String key) {
    String item = (kind.contains(":") ? '"' + kind + '"' : kind) + ":" + key;
    return ofRef(ref) + ":" + hex(item).substring(0, KEY_DIGITS);
  }

  /** What looks like the name or the request id of a ref's take from a sum, in any spelling. */
  public static String labelOf(String ref, Series sum) {
    return ofSubtraction(inCapitals(ref), sum.kind(), sum.key());
  }

  /** The one spelling that stands for all of a ref's. */
  public static String inCapitals(String ref) {
    return SMALL_LETTERS
        .matcher(Spelling.fold(ref))
        .replaceAll(run -> run.group().toUpperCase(Locale.ROOT));
  }

  private static String hex(String text) {
    return Hash.of(text.getBytes(UTF_8)).hex();
  }
}
