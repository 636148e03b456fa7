package muster.proof.merge;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import muster.proof.field.Scalars;
import org.jspecify.annotations.Nullable;

/** The rules of a {@link Comparison}, made ready for many fields. */
public final class FieldMatcher {
  private static final Pattern QUOTED = Pattern.compile("^([\"'])(.*)\\1$");

  /** A number as any country or spreadsheet writes it: its whole part, and perhaps a fraction. */
  private static final Pattern ANY_NUMBER =
      Pattern.compile("([+-]?[0-9.,']{0,200}?)(?:[.,]([0-9]{0,100}))?");

  private final Comparison.Operator operator;
  private final String expected;
  private final int rules;
  private final @Nullable BigDecimal number;
  private final DoubtRules folds;
  private final String fold;
  private final String unquotedFold;
  private final List<BigDecimal> readings;

  FieldMatcher(Comparison comparison, int rules) {
    this.rules = rules;
    operator = comparison.operator();
    expected = comparison.expected();
    number = comparison.expectedNumber(rules);
    folds = rules < 3 ? DoubtRules.FIRST : DoubtRules.SECOND;
    fold = folds.fold(expected);
    unquotedFold = folds.fold(QUOTED.matcher(expected).replaceFirst("$2"));
    readings = readingsOf(fold);
  }

  /**
   * It fails only if its opposite is met, so "Closed" is neither taken for "closed" nor ignored.
   */
  public Match match(JsonNode found) {
    return meets(found, operator)
        ? Match.YES
        : meets(found, operator.opposite()) ? Match.NO : Match.LACKING;
  }

  private boolean meets(JsonNode found, Comparison.Operator by) {
    boolean writtenNumber = number != null && rules > 1 && Scalars.isWrittenNumber(found);
    int order;
    if (found.isNumber() && number != null) {
      order = found.decimalValue().compareTo(number);
    } else if (writtenNumber && number != null) {
      order = new BigDecimal(found.asText().strip()).compareTo(number);
    } else if ((found.isTextual() || found.isBoolean()) && !by.isOrdering()) {
      order = found.asText().compareTo(expected);
    } else {
      return false;
    }
    return switch (by) {
      // The sector "3.1" is not the sector 3.10.
      case EQUAL ->
          order == 0 && (rules < 3 || !writtenNumber || found.asText().strip().equals(expected));
      // Doubt means no: "Closed" is not surely "closed", and not surely something else.
      case UNEQUAL ->
          order != 0 && ((found.isNumber() && rules >= 3) || !looksLikeExpected(found.asText()));
      case GREATER -> order > 0;
      case AT_LEAST -> order >= 0;
      case LESS -> order < 0;
      case AT_MOST -> order <= 0;
    };
  }

  private boolean looksLikeExpected(String text) {
    if (rules == 1) {
      return text.strip().equalsIgnoreCase(expected.strip());
    }
    String folded = folds.fold(text);
    return folded.equals(fold)
        || (rules >= 3
            && (folded.isEmpty()
                || folded.equals(unquotedFold)
                || !(readings.isEmpty() || Collections.disjoint(readingsOf(folded), readings))));
  }

  /** The numbers that text such as "1,200", "12,50" or "007" may mean. */
  private static List<BigDecimal> readingsOf(String text) {
    Matcher parts = ANY_NUMBER.matcher(text);
    if (!parts.matches() || text.chars().noneMatch(Character::isDigit)) {
      return List.of();
    }
    String whole = parts.group(1).replaceAll("[.,']", "");
    String last = Objects.requireNonNullElse(parts.group(2), "");
    Stream<String> asThousands = last.length() == 3 ? Stream.of(whole + last) : Stream.empty();
    return Stream.concat(Stream.of(whole + "." + last + "0"), asThousands)
        .map(number -> new BigDecimal(number).stripTrailingZeros())
        .toList();
  }
}
