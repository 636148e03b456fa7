package muster.client.table;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import muster.io.json.CanonicalJson;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the numbers in a file's cells. It never guesses what a mark between digits means.
 *
 * @param thousands the mark between thousands, or null if the user has not said. With any but a
 *     comma, the mark before a fraction may be a comma.
 */
public record Numerals(@Nullable Character thousands) {
  public static final String MARKS = ",. '’_";

  /** Three zeros after a mark could be thousands, so they are not taken for a fraction. */
  private static final Pattern WHOLE = Pattern.compile("([-+]?[0-9]{1,100})(?:([.,])00?)?");

  /** What loses nothing by becoming a number, unlike 007 or the version 1.10. */
  private static final Pattern PLAIN =
      Pattern.compile("-?(?:0|[1-9][0-9]{0,49})(?:\\.[0-9]{0,49}[1-9]|\\.00?)?");

  /** In groups of three, or of two and then three as in South Asia. */
  private static final Pattern GROUPED =
      Pattern.compile(
          "([-+]?[1-9][0-9]{0,2}(["
              + MARKS
              + "])(?:[0-9]{2,3}\\2){0,20}[0-9]{3})(?:(?!\\2)[.,]([0-9]{1,50}))?");

  private static final Pattern FRACTION =
      Pattern.compile("(-?(?:0|[1-9][0-9]{0,49}))([.,])([0-9]{1,50})");

  private static final Pattern SCIENTIFIC =
      Pattern.compile("-?[1-9](?:\\.[0-9]{1,50})?[eE][-+][0-9]{2}");

  /** How a spreadsheet saves twelve digits or more, such as a telephone number, losing most. */
  private static final Pattern ROUNDED =
      Pattern.compile("-?[1-9](?:\\.[0-9]{1,5})?E\\+(?:1[1-9]|[2-9][0-9])");

  /** Most cells, which are spared the other patterns. */
  private static final Pattern DIGITS = Pattern.compile("0|-?[1-9][0-9]{0,17}");

  private static final Pattern MARKED = Pattern.compile("[-+]?[0-9]+(?:[" + MARKS + "][0-9]+)+");

  private static final Pattern OTHER_DIGIT = Pattern.compile("[^\\P{Nd}0-9]");

  /** The amount of an {@code add}. */
  String whole(String column, String cell) {
    if (DIGITS.matcher(cell).matches()) {
      return cell;
    }
    String text = withAsciiDigits(cell).replaceFirst("^[−–－]", "-").replace('\u2009', ' ');
    // With digits missing, as in 1.2E+11, a spreadsheet may have rounded it.
    if (SCIENTIFIC.matcher(text).matches() && new BigDecimal(text).scale() >= 0) {
      return whole(column, CanonicalJson.of(text));
    }
    String marked = declared(text);
    Matcher whole = WHOLE.matcher(marked == null ? text : marked);
    if (!whole.matches() || String.valueOf(thousands).equals(whole.group(2))) {
      throw new MalformedException(
          "%s is \"%s\", not a whole number; %s".formatted(column, text, wayOut(text)));
    }
    return new BigInteger(whole.group(1)).toString();
  }

  /** A cell as canonical JSON: a number if it surely is one, and otherwise a string. */
  String json(String column, String cell) {
    if (DIGITS.matcher(cell).matches()) {
      return cell;
    }
    String text = withAsciiDigits(cell);
    String marked = declared(text);
    if (marked != null) {
      return marked;
    }
    Matcher fraction = FRACTION.matcher(text);
    boolean hasFraction = fraction.matches();
    if (thousands == null
        && (GROUPED.matcher(text).matches() || (hasFraction && fraction.group(2).equals(",")))) {
      throw new MalformedException(
          "%s is \"%s\", which could be more than one number; give the mark between thousands, such as %s"
              .formatted(
                  column,
                  text,
                  text.matches("[^,.]*") ? optionFor(text) : "--thousands ',' or --thousands '.'"));
    }
    boolean plain = PLAIN.matcher(text).matches() && !(hasFraction && thousands != null);
    return plain || (SCIENTIFIC.matcher(text).matches() && !ROUNDED.matcher(text).matches())
        ? CanonicalJson.of(text)
        : CanonicalJson.string(cell);
  }

  private String wayOut(String text) {
    if (thousands == null && GROUPED.matcher(text).matches()) {
      return "if it has a mark between thousands, give " + optionFor(text);
    }
    return MARKED.matcher(text).matches()
        ? "correct it, or count in a smaller unit"
        : "write the amount in digits, with a minus in front if it is negative, or empty the cell and give --skip-blank";
  }

  private static String optionFor(String grouped) {
    return "--thousands \"%c\"".formatted(grouped.replaceAll("[-+0-9]", "").charAt(0));
  }

  /** The number, if the cell is one with marks that {@code --thousands} explains. */
  private @Nullable String declared(String text) {
    if (thousands == null) {
      return null;
    }
    Matcher grouped = GROUPED.matcher(text);
    if (grouped.matches() && grouped.group(2).charAt(0) == thousands) {
      return number(grouped.group(1).replace(grouped.group(2), ""), grouped.group(3));
    }
    Matcher fraction = FRACTION.matcher(text);
    return fraction.matches() && fraction.group(2).charAt(0) != thousands
        ? number(fraction.group(1), fraction.group(3))
        : null;
  }

  /** Arabic, Devanagari and full-width digits are digits too. */
  private static String withAsciiDigits(String cell) {
    return OTHER_DIGIT
        .matcher(cell)
        .replaceAll(digit -> String.valueOf(Character.digit(digit.group().codePointAt(0), 10)));
  }

  private static String number(String whole, @Nullable String fraction) {
    return new BigDecimal(fraction == null ? whole : whole + "." + fraction)
        .stripTrailingZeros()
        .toPlainString();
  }
}
