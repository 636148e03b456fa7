package muster.proof.merge;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import com.ibm.icu.lang.UScript;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.SpoofChecker;
import com.ibm.icu.text.UnicodeSet;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.function.IntUnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The fold as ICU 79.1 defines it, from which {@link FoldTablesTest} makes the product's tables. No
 * two letters of one script are joined, although UTS 39 joins 1 with l and sigma with omicron.
 */
final class IcuFolds {
  private static final int DROPPED = -1;
  private static final SpoofChecker CONFUSABLES = new SpoofChecker.Builder().build();
  private static final Pattern DOTTED_I = Pattern.compile("i\\x{307}+");

  /** The yeh and kaf of a Persian keyboard, and those of an Arabic one. */
  private static final Map<Integer, Integer> SAME_LETTER = Map.of(0x6cc, 0x64a, 0x6a9, 0x643);

  /** By script, the letters that pass for a character of another, and that character. */
  private static final Map<Integer, Map<Integer, Integer>> PASSING = new ConcurrentHashMap<>();

  private IcuFolds() {}

  static String fold(String text) {
    return DOTTED_I.matcher(map(letters(text), IcuFolds::common)).replaceAll("i");
  }

  static String letters(String text) {
    // Marks come first, as NFKC would take an acute accent apart.
    String folded = Normalizer2.getNFKCCasefoldInstance().normalize(map(text, IcuFolds::plain));
    return Normalizer2.getNFDInstance().normalize(map(folded, IcuFolds::plain));
  }

  /** Drops what cannot be seen, and leaves one kind of dash, of apostrophe and of digit. */
  private static int plain(int c) {
    if (c < 0x80) {
      return plainAscii(c);
    }
    int type = UCharacter.getType(c);
    if (type == UCharacter.CONTROL || type == UCharacter.FORMAT || UCharacter.isSpaceChar(c)) {
      return DROPPED;
    }
    if (UCharacter.hasBinaryProperty(c, UProperty.DASH)) {
      return '-';
    }
    if (UCharacter.isDigit(c)) {
      return '0' + UCharacter.digit(c);
    }
    return skeleton(c) == '\'' ? '\'' : c;
  }

  static int common(int c) {
    int small = smallOf(c);
    int script = UScript.getScript(small);
    int prototype = prototype(small);
    if (script == UScript.COMMON || script == UScript.INHERITED) {
      return prototype;
    }
    return UScript.getScript(prototype) == script
        ? SAME_LETTER.getOrDefault(small, small)
        : PASSING.computeIfAbsent(script, IcuFolds::passing).getOrDefault(small, small);
  }

  /** Of the letters of a script that have one prototype, only the first takes it. */
  private static Map<Integer, Integer> passing(int script) {
    Comparator<Integer> precedence =
        Comparator.comparing((Integer c) -> !SpoofChecker.RECOMMENDED.contains(c))
            .thenComparing(c -> prototype(c) != ofCapital(c))
            .thenComparing(Comparator.naturalOrder());
    Map<Integer, Integer> letters =
        new UnicodeSet()
            .applyIntPropertyValue(UProperty.SCRIPT, script)
            .codePointStream()
            .filter(c -> c == smallOf(c) && UScript.getScript(prototype(c)) != script)
            .filter(c -> Normalizer2.getNFKCCasefoldInstance().isNormalized(Character.toString(c)))
            .boxed()
            .collect(
                Collectors.toMap(IcuFolds::prototype, c -> c, BinaryOperator.minBy(precedence)));
    return letters.values().stream().collect(Collectors.toMap(c -> c, IcuFolds::prototype));
  }

  private static int smallOf(int c) {
    return UCharacter.foldCase(UCharacter.toUpperCase(c), true);
  }

  private static int ofCapital(int small) {
    return UCharacter.foldCase(skeleton(UCharacter.toUpperCase(small)), true);
  }

  /**
   * A letter and its capital must come out alike, though each has a skeleton of its own. The
   * capital's is taken, unless only the small letter passes for a Latin one.
   */
  private static int prototype(int small) {
    int ofCapital = ofCapital(small);
    int ofSmall = UCharacter.foldCase(skeleton(small), true);
    return ofCapital >= 0x80 && ofSmall >= 'a' && ofSmall <= 'z' ? ofSmall : ofCapital;
  }

  /** The skeleton {@code l} stands for 1 and I too, so it does not say which one is meant. */
  private static int skeleton(int c) {
    if (c < 0x80) {
      return c;
    }
    int[] skeleton = CONFUSABLES.getSkeleton(Character.toString(c)).codePoints().toArray();
    return skeleton.length == 1 && skeleton[0] != 'l' ? skeleton[0] : c;
  }

  private static int plainAscii(int c) {
    return c <= ' ' || c == 0x7f ? DROPPED : c == '`' ? '\'' : c;
  }

  private static String map(String text, IntUnaryOperator change) {
    StringBuilder changed = new StringBuilder(text.length());
    text.codePoints().map(change).filter(c -> c != DROPPED).forEach(changed::appendCodePoint);
    return changed.toString();
  }
}
