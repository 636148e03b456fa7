package muster.client.decision;

import muster.proof.merge.Keys;

/** One key that a decision reads, written {@code KIND:KEY}. */
public record Item(Keys keys) {
  /** The key may hold colons. Throws {@link IllegalArgumentException} with advice. */
  public static Item parse(String text) {
    int colon = text.indexOf(':');
    if (colon < 1 || colon == text.length() - 1) {
      throw new IllegalArgumentException(
          "'" + text + "' is not KIND:KEY, such as supply:depot-3/water");
    }
    return new Item(Keys.one(text.substring(0, colon), text.substring(colon + 1)));
  }

  public String text() {
    return keys.kind() + ":" + keys.text();
  }
}
