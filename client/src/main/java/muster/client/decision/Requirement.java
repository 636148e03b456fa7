package muster.client.decision;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BigIntegerNode;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.client.input.DurationText;
import muster.client.read.ApiJson;
import muster.proof.merge.Answer;
import muster.proof.merge.Candidate;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.Result;
import org.jspecify.annotations.Nullable;

/**
 * A condition on one key, such as {@code road:R12:state=open} or {@code supply:d3/water:>=100}.
 * Whatever is absent or cannot be compared does not meet it. A contested key meets it if every
 * candidate does.
 *
 * @param field a field of the value; empty for the whole value, and {@code @age} with a duration
 *     for the age of its newest report
 */
public record Requirement(Item item, String field, String comparison, String expected) {
  private static final String AGE = "@age";
  private static final String SETTLE =
      "; settle it with `muster resolve`, or give --override REASON";
  private static final String PLAIN_KIND = "[^:]+";
  private static final String PLAIN_FIELD = "[^:=!<>]*";

  /** Quotes enclose only a name that cannot be written without them. */
  private static final String QUOTED_FIELD = "\"[^\":=!<>]*+[:=!<>][^\"]*+\"";

  private static final Pattern FORM =
      formWith(Item.QUOTED_KIND + "|" + PLAIN_KIND, QUOTED_FIELD + "|" + PLAIN_FIELD);
  private static final Pattern UNQUOTED_FORM = formWith(PLAIN_KIND, PLAIN_FIELD);

  /**
   * Text that is surely a number, as in an imported row. "1.420" may mean thousands, and is not.
   */
  private static final Pattern PLAIN_NUMBER =
      Pattern.compile("-?(?![1-9][0-9]{0,2}\\.[0-9]{3}$)(0|[1-9][0-9]{0,99})(\\.[0-9]{1,100})?");

  private static final Pattern QUOTED = Pattern.compile("^([\"'])(.*)\\1$");

  /** A number as any country or spreadsheet writes it: its whole part, and perhaps a fraction. */
  private static final Pattern ANY_NUMBER =
      Pattern.compile("([+-]?[0-9.,']{0,200}?)(?:[.,]([0-9]{0,100}))?");

  /** Throws {@link IllegalArgumentException} with advice. */
  public static Requirement parse(String text) {
    return parse(text, true);
  }

  /** See {@link Item#parse(String, boolean)}. */
  static Requirement parse(String text, boolean quoting) {
    Matcher form = (quoting ? FORM : UNQUOTED_FORM).matcher(text);
    if (!form.matches()) {
      throw new IllegalArgumentException(
          "'" + text + "' is not KIND:KEY:FIELD=VALUE, such as road:R12:state=open");
    }
    String written = form.group(2);
    String field = written.matches(PLAIN_FIELD) ? written : written.replace("\"", "");
    var parsed =
        new Requirement(Item.parse(form.group(1), quoting), field, form.group(3), form.group(4));
    if (parsed.isOrdering() && parsed.expectedNumber() == null && parsed.maxAge() == null) {
      throw new IllegalArgumentException(
          "'%s' needs a number after %s. A limit on a report's age is written like @age<=6h"
              .formatted(text, form.group(3)));
    }
    return parsed;
  }

  private static Pattern formWith(String kind, String field) {
    return Pattern.compile("((?>" + kind + "):.+?):(" + field + ")(!=|>=|<=|=|>|<)([^=<>].*)");
  }

  public String text() {
    String written = field.matches(PLAIN_FIELD) ? field : '"' + field + '"';
    return item.text() + ":" + written + comparison + expected;
  }

  /** Why the key's answer does not meet this at that time; null if it does. */
  @Nullable String objection(Answer answer, Occasion occasion) {
    if (answer.results().isEmpty()) {
      return "nobody has reported it";
    }
    for (Result result : answer.results()) {
      String objection =
          result instanceof Result.Latest latest && latest.contested()
              ? objectionToRivals(latest, occasion)
              : objectionToOne(result, occasion);
      if (objection != null) {
        return objection;
      }
    }
    return answer.next() == null ? null : "its answer is too long to judge";
  }

  /** Candidates that say the same are one value, which is as young as the newest of them. */
  private @Nullable String objectionToRivals(Result.Latest contested, Occasion occasion) {
    if (occasion.isBeforeFourthVersion() || contested.abridged()) {
      return "it is contested" + SETTLE;
    }
    return contested.candidates().stream()
        .collect(Collectors.groupingBy(Candidate::content, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(alike -> objectionToOne(new Result.Latest(contested.series(), alike), occasion))
        .filter(Objects::nonNull)
        .findFirst()
        .map(why -> "it is contested, and by one report " + why + SETTLE)
        .orElse(null);
  }

  private @Nullable String objectionToOne(Result value, Occasion occasion) {
    if (value instanceof Result.Log) {
      return "it is a log, which has no single value";
    }
    Duration maxAge = maxAge();
    return maxAge == null
        ? objectionTo(valuesOf(value), occasion)
        : ReportAge.objection(value, maxAge, occasion.timeMillis());
  }

  private @Nullable String objectionTo(List<JsonNode> values, Occasion occasion) {
    for (JsonNode value : values) {
      JsonNode found = field.isEmpty() ? value : value.path(field);
      if (!isMetBy(found, occasion)) {
        return "it " + describe(found);
      }
    }
    return null;
  }

  boolean limitsAge() {
    return maxAge() != null;
  }

  /** Null unless this is a limit on age. */
  private @Nullable Duration maxAge() {
    return field.equals(AGE) && comparison.startsWith("<") ? DurationText.parse(expected) : null;
  }

  private static List<JsonNode> valuesOf(Result result) {
    if (result instanceof Result.Latest latest) {
      return latest.candidates().stream()
          .map(candidate -> ApiJson.valueOf(candidate.content().valueText()))
          .toList();
    }
    return result instanceof Result.Sum sum ? List.of(new BigIntegerNode(sum.total())) : List.of();
  }

  private boolean isMetBy(JsonNode found, Occasion occasion) {
    BigDecimal number = expectedNumber();
    boolean writtenNumber =
        !occasion.isFirstVersion()
            && found.isTextual()
            && PLAIN_NUMBER.matcher(found.asText().strip()).matches();
    int order;
    if (found.isNumber() && number != null) {
      order = found.decimalValue().compareTo(number);
    } else if (writtenNumber && number != null) {
      order = new BigDecimal(found.asText().strip()).compareTo(number);
    } else if ((found.isTextual() || found.isBoolean()) && !isOrdering()) {
      order = found.asText().compareTo(expected);
    } else {
      return false;
    }
    return switch (comparison) {
      // The sector "3.1" is not the sector 3.10.
      case "=" ->
          order == 0
              && (occasion.isBeforeThirdVersion()
                  || !writtenNumber
                  || found.asText().strip().equals(expected));
      // Doubt means no: "Closed" is not surely "closed", and not surely something else.
      case "!=" ->
          order != 0
              && ((found.isNumber() && !occasion.isBeforeThirdVersion())
                  || !looksLikeExpected(found.asText(), occasion));
      case ">" -> order > 0;
      case ">=" -> order >= 0;
      case "<" -> order < 0;
      case "<=" -> order <= 0;
      default -> false;
    };
  }

  private boolean looksLikeExpected(String text, Occasion occasion) {
    if (occasion.isFirstVersion()) {
      return text.strip().equalsIgnoreCase(expected.strip());
    }
    DoubtRules rules = occasion.doubtRules();
    String folded = rules.fold(text);
    return folded.equals(rules.fold(expected))
        || (!occasion.isBeforeThirdVersion()
            && (folded.isEmpty()
                || folded.equals(rules.fold(QUOTED.matcher(expected).replaceFirst("$2")))
                || !Collections.disjoint(readingsOf(folded), readingsOf(rules.fold(expected)))));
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

  private String describe(JsonNode found) {
    if (found.isMissingNode()) {
      return "has no " + field;
    }
    String text = found.toString();
    return "says " + (text.codePointCount(0, text.length()) > 200 ? "something else" : text);
  }

  private boolean isOrdering() {
    return !comparison.equals("=") && !comparison.equals("!=");
  }

  private @Nullable BigDecimal expectedNumber() {
    try {
      return new BigDecimal(expected);
    } catch (NumberFormatException e) {
      return null;
    }
  }
}
