package muster.proof.merge;

import java.text.Normalizer;
import java.util.Locale;

/** The fold of {@link DoubtRules#FIRST}, by which old answers and decisions are checked. */
final class FirstSpelling {
  private FirstSpelling() {}

  static String fold(String text) {
    if (isAscii(text)) {
      return plain(text).toLowerCase(Locale.ROOT);
    }
    String visible = plain(text);
    String lower = nfkc(visible).toUpperCase(Locale.ROOT).toLowerCase(Locale.ROOT);
    return plain(nfkc(lower));
  }

  private static boolean isAscii(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) > 0x7f) {
        return false;
      }
    }
    return true;
  }

  private static String nfkc(String text) {
    return Normalizer.normalize(text, Normalizer.Form.NFKC);
  }

  /** Drops what cannot be seen, and leaves one kind of dash and of apostrophe. */
  private static String plain(String text) {
    StringBuilder kept = new StringBuilder(text.length());
    for (int i = 0, c; i < text.length(); i += Character.charCount(c)) {
      c = text.codePointAt(i);
      switch (Character.getType(c)) {
        case Character.CONTROL,
            Character.FORMAT,
            Character.SPACE_SEPARATOR,
            Character.LINE_SEPARATOR,
            Character.PARAGRAPH_SEPARATOR -> {}
        case Character.DASH_PUNCTUATION -> kept.append('-');
        default -> kept.appendCodePoint(c == '‘' || c == '’' || c == 'ʼ' ? '\'' : c);
      }
    }
    return kept.toString();
  }
}
