package muster.proof.merge;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.SpoofChecker;
import java.util.Locale;
import java.util.function.IntUnaryOperator;
import java.util.regex.Pattern;

/**
 * Says which texts a person would take for the same: those that differ only in Unicode form,
 * spacing, case, the style of a dash or apostrophe, or the script of a letter or digit.
 *
 * <p>ASCII letters and digits are never joined with each other, although UTS 39 joins 1 with l and
 * m with rn. Keys such as {@code B1} and {@code BL} could otherwise not both be used.
 */
public final class Spelling {
  private static final int DROPPED = -1;

  private Spelling() {}

  /** The one spelling that look-alike texts share. It is part of the definition of an answer. */
  public static String fold(String text) {
    return text.chars().allMatch(c -> c < 0x80)
        ? map(text, Spelling::plainAscii).toLowerCase(Locale.ROOT)
        : Unicode.fold(text);
  }

  private static int plainAscii(int c) {
    return c <= ' ' || c == 0x7f ? DROPPED : c == '`' ? '\'' : c;
  }

  private static String map(String text, IntUnaryOperator change) {
    StringBuilder changed = new StringBuilder(text.length());
    text.codePoints().map(change).filter(c -> c != DROPPED).forEach(changed::appendCodePoint);
    return changed.toString();
  }

  /** Apart, so that its tables are loaded only for text that needs them. */
  private static final class Unicode {
    private static final SpoofChecker CONFUSABLES = new SpoofChecker.Builder().build();
    private static final Pattern DOTTED_I = Pattern.compile("i\\x{307}+");

    static String fold(String text) {
      // Marks come first, as NFKC would take an acute accent apart.
      String folded = Normalizer2.getNFKCCasefoldInstance().normalize(map(text, Unicode::plain));
      String letters = Normalizer2.getNFDInstance().normalize(map(folded, Unicode::plain));
      return DOTTED_I.matcher(map(letters, Unicode::prototype)).replaceAll("i");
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

    /**
     * A letter and its capital must come out alike, though each has a skeleton of its own. The
     * capital's is taken, unless only the small letter passes for a Latin one.
     */
    private static int prototype(int small) {
      int ofCapital = UCharacter.foldCase(skeleton(UCharacter.toUpperCase(small)), true);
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
  }
}
