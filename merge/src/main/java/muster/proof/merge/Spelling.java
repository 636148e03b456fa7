package muster.proof.merge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Says which texts a person would take for the same: those that differ only in Unicode form,
 * spacing, case, the style of a dash or apostrophe, or the script of a letter or digit.
 *
 * <p>Two letters of one script are never joined, although UTS 39 joins 1 with l and sigma with
 * omicron. Keys such as {@code B1} and {@code BL} could otherwise not both be used.
 */
public final class Spelling {
  private static final Pattern DOTTED_I = Pattern.compile("i\\x{307}+");

  private static final Pattern LEADING_ZEROS = Pattern.compile("^0+(?=[0-9]+\\z)");

  /** Punctuation that says nothing of a thing, as the signs of A+ and 5% do. */
  private static final String MARKS = "-.,;:!?'\"_#*/\\()[]\u060c\u06d4\u0964\u3002";

  private static final int FIRST_SYLLABLE = 0xac00;
  private static final int LAST_SYLLABLE = 0xd7a3;
  private static final int VOWELS = 21;
  private static final int FINALS = 28;

  private Spelling() {}

  /** The one spelling that look-alike texts share. It is part of the definition of an answer. */
  public static String fold(String text) {
    boolean folded = true;
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c >= 0x80) {
        return foldByTables(text);
      }
      folded &= c > ' ' && c != 0x7f && c != '`' && (c < 'A' || c > 'Z');
    }
    return folded ? text : foldAscii(text);
  }

  /** The fold of a name or a request id. A spreadsheet drops the zeros before a number. */
  public static String foldName(String name) {
    String fold = fold(name);
    return fold.startsWith("0") ? LEADING_ZEROS.matcher(fold).replaceFirst("") : fold;
  }

  /**
   * What the ways to write one key share, such as {@code r12} for {@code R-012.}. Numbers keep all
   * that tells them apart, so {@code 1.5}, {@code 1.05}, {@code 15} and {@code -15} differ.
   */
  public static String stemOfKey(String key) {
    String fold = fold(key);
    StringBuilder stem = new StringBuilder(fold.length());
    boolean afterNumber = false;
    for (int from = 0, to = 0; to < fold.length(); from = to) {
      while (to < fold.length() && MARKS.indexOf(fold.charAt(to)) >= 0) {
        to++;
      }
      String marks = fold.substring(from, to);
      int start = to;
      while (to < fold.length() && isDigit(fold.charAt(to))) {
        to++;
      }
      if (to > start) {
        appendNumber(stem, marks, fold.substring(start, to), afterNumber, to == fold.length());
      } else if (to < fold.length()) {
        stem.append(fold.charAt(to++));
      }
      afterNumber = to > start && isDigit(fold.charAt(start));
    }
    return stem.toString();
  }

  private static void appendNumber(
      StringBuilder stem, String marks, String digits, boolean afterNumber, boolean last) {
    int first = 0;
    while (first < digits.length() - 1 && digits.charAt(first) == '0') {
      first++;
    }
    String number = digits.substring(first);
    if (afterNumber && (marks.equals(".") || marks.equals(","))) {
      stem.append(last && marks.equals(".") && number.equals("0") ? "" : marks + digits);
    } else if (afterNumber) {
      stem.append(marks).append(number);
    } else {
      boolean signed = marks.endsWith("/-") || (stem.isEmpty() && marks.equals("-"));
      stem.append(signed ? "-" : "").append(number);
    }
  }

  static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }

  /** Whether two names or ids have one fold. An empty text stands for none. */
  public static boolean areAlike(String one, String other) {
    return !one.isEmpty() && !other.isEmpty() && foldName(one).equals(foldName(other));
  }

  /** What the tables give, without loading them. */
  private static String foldAscii(String text) {
    StringBuilder folded = new StringBuilder(text.length());
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c > ' ' && c != 0x7f) {
        folded.append(c == '`' ? '\'' : Character.toLowerCase(c));
      }
    }
    return folded.toString();
  }

  private static String foldByTables(String text) {
    List<Integer> letters = new ArrayList<>();
    text.codePoints().forEach(c -> decompose(c, letters));
    for (int from = 0, to = 0; to <= letters.size(); to++) {
      if (to == letters.size() || classOf(letters.get(to)) == 0) {
        letters.subList(from, to).sort(Comparator.comparingInt(Spelling::classOf));
        from = to + 1;
      }
    }
    StringBuilder folded = new StringBuilder(letters.size());
    letters.forEach(c -> FoldTable.COMMON.map(c).forEach(folded::appendCodePoint));
    return DOTTED_I.matcher(folded).replaceAll("i");
  }

  private static void decompose(int c, List<Integer> letters) {
    if (c < FIRST_SYLLABLE || c > LAST_SYLLABLE) {
      letters.addAll(FoldTable.LETTERS.map(c));
      return;
    }
    int syllable = c - FIRST_SYLLABLE;
    letters.add(0x1100 + syllable / FINALS / VOWELS);
    letters.add(0x1161 + syllable / FINALS % VOWELS);
    if (syllable % FINALS != 0) {
      letters.add(0x11a7 + syllable % FINALS);
    }
  }

  private static int classOf(int c) {
    return FoldTable.CLASSES.has(c) ? FoldTable.CLASSES.map(c).getFirst() : 0;
  }
}
