package muster.proof.merge;

import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.SheetRow;

/** Tells a name that surely stands for one load from one that people may type for any. */
public final class SerialNumbers {
  /** A digit other than 0, or the first of a series such as WB-0. */
  private static final Pattern NUMBERED = Pattern.compile("[1-9]|\\A[a-z]++-?0\\z");

  /** What people type where a form demands a number. */
  private static final Pattern FILLER =
      Pattern.compile("1|99?|([0-9])\\1{2,}+|123(4(5(6(7(8(90?)?)?)?)?)?)?");

  /** A longer name is a program's, such as a form's id, and nobody types it again. */
  private static final int MAX_TYPED_CHARS = 40;

  private static final String PUNCTUATION = "!\"#$%&'()*+,-./:;<=>?@[\\]^_`{|}~";
  private static final Pattern NO_FRACTION = Pattern.compile("(?<=[0-9])\\.0+\\z");
  private static final int MADE_CHARS = 20;
  private static final Pattern SMALL_NUMBER = Pattern.compile("[^0-9]*+0*[0-9]{1,2}[^0-9]*+");
  private static final Pattern WORD = Pattern.compile("([^\\p{Punct}0-9 ]++)( ?)");
  private static final Pattern MADE = Pattern.compile("(?=.*[a-z])(?=.*[A-Z])[\\w-]+");
  private static final Pattern CAPITALS = Pattern.compile("[A-Z]+");
  private static final Set<String> SHORT_WORDS = Set.of("na", "nil", "tba", "tbc", "tbd");
  private static final int MIN_WORD_CHARS = 4;

  /** Shorter numbers are too often the same by chance. */
  private static final int MIN_TELLING_CHARS = 3;

  private SerialNumbers() {}

  /**
   * What the ways to write one number share, such as {@code wb-7} for {@code WB 007} and {@code
   * #WB_7}. It is empty if the name is too long, or is only punctuation.
   */
  public static String stemOf(String name) {
    String fold = Spelling.fold(name);
    if (fold.codePointCount(0, fold.length()) > MAX_TYPED_CHARS) {
      return "";
    }
    String whole = fold.contains(".0") ? NO_FRACTION.matcher(fold).replaceFirst("") : fold;
    StringBuilder stem = new StringBuilder();
    boolean runBegun = false;
    for (int i = 0; i < whole.length(); i++) {
      char c = whole.charAt(i);
      runBegun &= isDigitAt(whole, i) == isDigitAt(whole, i - 1);
      boolean leadingZero = c == '0' && !runBegun && isDigitAt(whole, i + 1);
      if (!leadingZero && PUNCTUATION.indexOf(c) < 0) {
        stem.append(runBegun || stem.isEmpty() ? "" : "-").append(c);
        runBegun = true;
      }
    }
    return stem.toString();
  }

  private static boolean isDigitAt(String text, int index) {
    return index >= 0 && index < text.length() && Spelling.isDigit(text.charAt(index));
  }

  /** Whether two names have one stem that is not empty. */
  public static boolean shareStem(String one, String other) {
    String stem = stemOf(one);
    return !stem.isEmpty() && stem.equals(stemOf(other));
  }

  /** Whether a name has the form of those that an import gives to rows which have none. */
  public static boolean isMade(String name) {
    return name.length() == MADE_CHARS && MADE.matcher(name).matches();
  }

  /** Its stem without the letters before it, such as {@code 7} for {@code WB-7}. Else nothing. */
  public static String numberOf(String name) {
    String stem = isMade(name) ? "" : stemOf(name);
    int start = 0;
    while (start < stem.length() && !isDigitAt(stem, start)) {
      start++;
    }
    return start == 0 ? "" : stem.substring(start);
  }

  /** Whether it is long enough to tell a load by itself. */
  public static boolean isTelling(String number) {
    return number.length() >= MIN_TELLING_CHARS;
  }

  /** Whether two named adds may be one load under two names. */
  public static boolean mayBeOne(FieldRecord one, FieldRecord other, QueryVersion version) {
    String name = one.details().name();
    String otherName = other.details().name();
    boolean sameAmount = one.valueText().equals(other.valueText());
    return !name.equals(otherName)
        && (shareStem(name, otherName)
            || (version.isAtLeast(QueryVersion.V4)
                && (isNumberOf(name, otherName, sameAmount)
                    || isNumberOf(otherName, name, sameAmount))));
  }

  /** Whether two names may be one waybill, whatever its amount. */
  public static boolean mayBeOne(String one, String other) {
    return shareStem(one, other) || isNumberOf(one, other, false) || isNumberOf(other, one, false);
  }

  /** Its stem and its number. Names that may be one have one of these in common. */
  public static Stream<String> formsOf(String name) {
    return Stream.of(stemOf(name), numberOf(name)).filter(form -> !form.isEmpty());
  }

  private static boolean isNumberOf(String bare, String name, boolean sameAmount) {
    String number = numberOf(name);
    return !number.isEmpty() && number.equals(stemOf(bare)) && (sameAmount || isTelling(number));
  }

  /**
   * Whether it is a word with a small number, as is {@code pending 1}. An issuer's code is short,
   * or in capitals and joined to its number.
   */
  public static boolean isNumberedWord(String name) {
    return !isMade(name)
        && SMALL_NUMBER.matcher(Spelling.fold(name)).matches()
        && WORD.matcher(name)
            .results()
            .anyMatch(word -> {
              String letters = word.group(1);
              return SHORT_WORDS.contains(Spelling.fold(letters))
                  || (letters.codePointCount(0, letters.length()) >= MIN_WORD_CHARS
                      && !(CAPITALS.matcher(letters).matches() && word.group(2).isEmpty()));
            });
  }

  /** Whether adds with this name are surely one load, if so many units have a truck of that ref. */
  public static boolean isSure(String name, long dispatchers) {
    return isPlain(name) && (dispatchers == 1 || (dispatchers == 0 && !isNumberedWord(name)));
  }

  /** Not so {@code pending}, {@code 000/100234}, {@code 999} or {@code 123}. */
  public static boolean isPlain(String name) {
    String fold = Spelling.fold(name);
    return Stream.of(fold.split("/", -1)).allMatch(part -> NUMBERED.matcher(part).find())
        && !FILLER.matcher(fold).matches();
  }

  /** The same for adds that need no serial number to be one load: those of one form or sheet. */
  public static String sourceOf(RecordId identity, FieldRecord add) {
    FormLine line = FormLine.of(add);
    SheetRow row = add.details().row();
    if (line != null) {
      return "form " + line.form();
    }
    return row == null ? identity.text() : "sheet " + row.sheet();
  }

  /**
   * Two lists of records have equal sums of these only if their amounts have the same names and
   * citations.
   */
  public static BigInteger markOf(FieldRecord record) {
    String name = record.details().name();
    List<String> cited = Citations.labelsOf(record);
    if (record.op() != Op.ADD
        || record.valueText().equals("0")
        || (name.isEmpty() && cited.isEmpty())) {
      return BigInteger.ZERO;
    }
    Encoder texts = new Encoder().text(name).list(cited, (text, out) -> out.text(text));
    return new BigInteger(1, Hash.of(texts).toArray());
  }

  /** Whether a gateway of another release may have given this line of a form another name. */
  public static boolean mayBeNamedOtherwise(FormLine line, FieldRecord add) {
    return line.isNewReading() || !isPlain(add.details().name());
  }
}
