package muster.client.sheet;

import static java.lang.Integer.parseInt;

import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;

/**
 * Stands for a row in the sample of an import of 0.3, so it must not change. It covers what is
 * added and every cell, but not the headings, how the time was read, or how a spreadsheet spells
 * dates and numbers.
 */
final class OldRowFingerprint {
  private static final List<String> MONTHS =
      List.of("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec");

  /** A whole cell, in lower case, with or without a time of day. */
  private static final Pattern DATE =
      Pattern.compile(
          ("(?<a>%1$s)[-/. ](?<b>%1$s)(?:[-/. ]|, )(?<c>\\d{1,4})"
                  + "(?:[t ](?<hour>\\d\\d?):(?<minute>\\d\\d)(?::[\\d.]++)?"
                  + " ?(?<half>[ap]m)?(?:z|[-+][\\d:]++)?)?")
              .formatted("\\d{1,4}|(?:" + String.join("|", MONTHS) + ")[a-z]{0,6}"));

  private static final Pattern NUMBER = Pattern.compile("-?\\d[\\d,.' ]*+");

  /** Zeros at the start, separators of thousands, and a fraction of nothing. */
  private static final Pattern PADDING =
      Pattern.compile("(?<=^|-)0+(?=\\d)|[,.' ](?=\\d{3}\\b)|[,.]0+$");

  private OldRowFingerprint() {}

  static Hash of(FieldRecord record, Collection<String> cells) {
    Encoder fingerprint =
        new Encoder().text(record.kind()).text(record.key()).text(record.valueText());
    cells.stream()
        .filter(cell -> !cell.isEmpty())
        .map(OldRowFingerprint::unspelt)
        .sorted()
        .forEach(fingerprint::text);
    return Hash.of(fingerprint);
  }

  private static String unspelt(String cell) {
    String text = cell.toLowerCase(Locale.ROOT);
    Matcher date = DATE.matcher(text);
    if (date.matches()) {
      return date(date);
    }
    return NUMBER.matcher(text).matches() ? PADDING.matcher(text).replaceAll("") : text;
  }

  /** No cell says whether its day or its month comes first, and a spreadsheet drops the seconds. */
  private static String date(MatchResult date) {
    boolean yearFirst = number(date.group("a")) > 31;
    int year = number(date.group(yearFirst ? "a" : "c"));
    int one = number(date.group(yearFirst ? "c" : "a"));
    int other = number(date.group("b"));
    if (Math.min(one, other) > 12 || Math.max(one, other) > 31 || (year > 99 && year < 1900)) {
      return date.group();
    }
    int hour = parseInt(Objects.requireNonNullElse(date.group("hour"), "0"));
    if (date.group("half") != null) {
      hour = hour % 12 + (date.group("half").equals("pm") ? 12 : 0);
    }
    int minute = parseInt(Objects.requireNonNullElse(date.group("minute"), "0"));
    return List.of(year % 100, Math.min(one, other), Math.max(one, other), hour, minute).toString();
  }

  private static int number(String part) {
    return Character.isDigit(part.charAt(0))
        ? parseInt(part)
        : MONTHS.indexOf(part.substring(0, 3)) + 1;
  }
}
