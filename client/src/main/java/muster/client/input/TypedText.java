package muster.client.input;

import java.text.Normalizer;

/** Text that a person typed, such as a name or a cell. */
public final class TypedText {
  private TypedText() {}

  /** Removes the differences between two spellings that nobody can see. */
  public static String tidy(String text) {
    if (isPrintableAscii(text)) {
      return text.strip();
    }
    String spaced =
        text.replace('\u00a0', ' ').replace('\u202f', ' ').replace("\r\n", "\n").strip();
    return Normalizer.normalize(spaced, Normalizer.Form.NFC);
  }

  public static boolean isPrintableAscii(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) < ' ' || text.charAt(i) > '~') {
        return false;
      }
    }
    return true;
  }
}
