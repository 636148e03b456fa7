package muster.client.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.charset.Charset;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import muster.client.input.TypedText;

/** What spreadsheets do to cells when they open a CSV file and save it again. */
public final class SpoiltCells {
  /** A cell that is too narrow, or a failed formula in one of many languages. */
  private static final String FAILED =
      "#{3,}|Err:[0-9]{3}|#[¡¿]?[\\p{L}\\w/]+[!?]|#(?:N/[ABD]|NV|Н/Д)";

  /** The same, or a number that was rounded to fit its column. */
  static final String LOST = "[0-9](?:[.,][0-9]+)?E\\+[0-9]+|" + FAILED;

  private static final Pattern FAILED_CELL = Pattern.compile(FAILED);
  private static final Pattern LOST_CELL = Pattern.compile("(?i)" + LOST);
  private static final Pattern NUMBER = Pattern.compile("[-+]?[0-9]{1,50}(?:\\.[0-9]{1,50})?");
  private static final String MONTH = "(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*";
  private static final Pattern READ_AS_DATE =
      Pattern.compile("(?i)[0-9]{1,2}[-/.][0-9]{1,4}|" + MONTH + " ?[0-9]{1,2}");
  private static final Pattern SAVED_AS_DATE =
      Pattern.compile(
          "(?i)[0-9]{1,2}(?:-|\\. )\\p{L}{3,4}|"
              + MONTH
              + "-[0-9]{2}|[0-9]{1,4}([-/.])[0-9]{1,2}\\1[0-9]{2,4}");

  /** A code as a day of a month, digits lost past the fifteenth, and lost or garbled letters. */
  private static final Pattern TELLING =
      Pattern.compile(
          "^(?i:[0-9]{1,2}-"
              + MONTH
              + ")$|^[1-9][0-9]{14}0+$|\\?\\?|\\p{L}\\?\\p{L}|[ÂÃÄÅÐÑØÙàá][\\u0080-\\u00bf\\u0152-\\u0192\\u2013-\\u2122]");

  /** Stands for every date, since the one that is made depends on the country and the year. */
  private static final String ANY_DATE = "";

  private static final MathContext EXCEL_DIGITS = new MathContext(15, RoundingMode.DOWN);
  private static final Charset WINDOWS = Charset.forName("windows-1252");

  private SpoiltCells() {}

  /** Whether the cell itself shows that its content is lost. */
  public static boolean isLost(String cell) {
    return LOST_CELL.matcher(cell).matches();
  }

  /** Whether it is a spreadsheet's own word for no value, which is in capitals unlike a hashtag. */
  static boolean isFailed(String cell) {
    return (cell.startsWith("Err:")
            || (cell.startsWith("#") && cell.chars().noneMatch(Character::isLowerCase)))
        && FAILED_CELL.matcher(cell).matches();
  }

  /** Whether a spreadsheet could have made this cell of another. */
  public static boolean mayBeSpoilt(String cell, boolean anyNumber) {
    return (anyNumber && NUMBER.matcher(cell).matches())
        || SAVED_AS_DATE.matcher(cell).matches()
        || looksSpoilt(cell);
  }

  /** Whether it is far likelier to be a spreadsheet's work than a person's. */
  public static boolean looksSpoilt(String cell) {
    return TELLING.matcher(cell).find();
  }

  /** The {@linkplain #formOf forms} of the other cells that this one may be turned into. */
  public static Set<String> spoiltFormsOf(String cell) {
    Set<String> forms = new HashSet<>();
    if (NUMBER.matcher(cell).matches()) {
      forms.add(new BigDecimal(cell, EXCEL_DIGITS).stripTrailingZeros().toPlainString());
    }
    if (READ_AS_DATE.matcher(cell).matches()) {
      forms.add(ANY_DATE);
    }
    forms.add(TypedText.tidy(new String(cell.getBytes(UTF_8), WINDOWS)));
    forms.add(new String(cell.getBytes(WINDOWS), WINDOWS));
    forms.remove(cell);
    return forms;
  }

  public static String formOf(String cell) {
    return SAVED_AS_DATE.matcher(cell).matches() ? ANY_DATE : cell;
  }
}
