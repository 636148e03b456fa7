package muster.client.decision;

import java.math.BigInteger;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import muster.proof.log.Op;
import muster.proof.merge.Keys;
import muster.proof.merge.Part;
import muster.proof.merge.Result;
import muster.proof.merge.Series;

/** One key that a decision reads, written {@code KIND:KEY}. A kind with a colon is in quotes. */
public record Item(Keys keys) {
  static final String QUOTED_KIND = "\"[^\":]*+:[^\"]*+\"(?=:)";
  private static final Pattern QUOTED_FORM = Pattern.compile("(" + QUOTED_KIND + "):(.+)");

  /** The key may hold colons. Throws {@link IllegalArgumentException} with advice. */
  public static Item parse(String text) {
    return parse(text, true);
  }

  /** Without {@code quoting}, as in decisions of 0.1 and 0.2, a quote is like any character. */
  static Item parse(String text, boolean quoting) {
    Matcher quoted = QUOTED_FORM.matcher(text);
    if (quoting && quoted.matches()) {
      return new Item(Keys.one(quoted.group(1).replace("\"", ""), quoted.group(2)));
    }
    int colon = text.indexOf(':');
    if (colon < 1 || colon == text.length() - 1) {
      throw new IllegalArgumentException(
          "'" + text + "' is not KIND:KEY, such as supply:depot-3/water");
    }
    return new Item(Keys.one(text.substring(0, colon), text.substring(colon + 1)));
  }

  Series sum() {
    return new Series(keys.kind(), keys.text(), Op.ADD);
  }

  /** A value of the key that stands for a total which no answer has. */
  Result sumOf(BigInteger total) {
    return new Result.Sum(sum(), List.of(new Part(0, total, 1, 0, 0)));
  }

  public String text() {
    String kind = keys.kind();
    return (kind.contains(":") ? '"' + kind + '"' : kind) + ":" + keys.text();
  }
}
