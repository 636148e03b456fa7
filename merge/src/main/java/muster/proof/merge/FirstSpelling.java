package muster.proof.merge;

import java.text.Normalizer;
import java.util.Locale;

/** The fold of {@link DoubtRules#FIRST}, by which old answers and decisions are checked. */
final class FirstSpelling {
  private FirstSpelling() {}

  static String fold(String text) {
    StringBuilder folded = new StringBuilder();
    StringBuilder known = new StringBuilder();
    for (int c : plain(text).codePoints().toArray()) {
      if (FoldTable.UNKNOWN_TO_FIRST.has(c)) {
        folded.append(caseless(known.toString())).appendCodePoint(c);
        known.setLength(0);
      } else {
        known.appendCodePoint(c);
      }
    }
    return plain(folded.append(caseless(known.toString())).toString());
  }

  /** Unicode never changes the normal forms or case pairs of a character once it has that. */
  private static String caseless(String known) {
    return nfkc(nfkc(known).toUpperCase(Locale.ROOT).toLowerCase(Locale.ROOT));
  }

  private static String nfkc(String text) {
    return Normalizer.normalize(text, Normalizer.Form.NFKC);
  }

  /** Drops what cannot be seen, and leaves one kind of dash and of apostrophe. */
  private static String plain(String text) {
    StringBuilder kept = new StringBuilder(text.length());
    text.codePoints().forEach(c -> FoldTable.PLAIN_FOR_FIRST.map(c).forEach(kept::appendCodePoint));
    return kept.toString();
  }
}
