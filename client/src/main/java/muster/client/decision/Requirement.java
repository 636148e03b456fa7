package muster.client.decision;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BigIntegerNode;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import muster.client.read.ApiJson;
import muster.proof.merge.Answer;
import muster.proof.merge.Result;
import org.jspecify.annotations.Nullable;

/**
 * A condition on one key, such as {@code road:R12:state=open} or {@code supply:d3/water:>=100}.
 * Whatever is absent, is contested or cannot be compared does not meet it.
 *
 * @param field a field of the value; empty for the whole value
 */
public record Requirement(Item item, String field, String comparison, String expected) {
  private static final Pattern FORM =
      Pattern.compile("([^:]+:.+?):([^:=!<>]*)(!=|>=|<=|=|>|<)([^=<>].*)");

  /** Throws {@link IllegalArgumentException} with advice. */
  public static Requirement parse(String text) {
    Matcher form = FORM.matcher(text);
    if (!form.matches()) {
      throw new IllegalArgumentException(
          "'" + text + "' is not KIND:KEY:FIELD=VALUE, such as road:R12:state=open");
    }
    var parsed =
        new Requirement(Item.parse(form.group(1)), form.group(2), form.group(3), form.group(4));
    if (parsed.isOrdering() && parsed.expectedNumber() == null) {
      throw new IllegalArgumentException("'" + text + "' needs a number after " + form.group(3));
    }
    return parsed;
  }

  public String text() {
    return item.text() + ":" + field + comparison + expected;
  }

  /** Why the key's answer does not meet this; null if it does. */
  @Nullable String objection(@Nullable Answer answer) {
    if (answer == null) {
      return "it could not be read";
    }
    if (answer.results().isEmpty()) {
      return "nobody has reported it";
    }
    for (Result result : answer.results()) {
      if (result instanceof Result.Latest latest && latest.contested()) {
        return "it is contested; settle it with `muster resolve`, or give --override REASON";
      }
      List<JsonNode> values = valuesOf(result);
      if (values.isEmpty()) {
        return "it is a log, which has no single value";
      }
      for (JsonNode value : values) {
        JsonNode found = field.isEmpty() ? value : value.path(field);
        if (!isMetBy(found)) {
          return "it " + describe(found);
        }
      }
    }
    return answer.next() == null ? null : "its answer is too long to judge";
  }

  private static List<JsonNode> valuesOf(Result result) {
    if (result instanceof Result.Latest latest) {
      return latest.candidates().stream()
          .map(candidate -> ApiJson.valueOf(candidate.content().valueText()))
          .toList();
    }
    return result instanceof Result.Sum sum ? List.of(new BigIntegerNode(sum.total())) : List.of();
  }

  private boolean isMetBy(JsonNode found) {
    BigDecimal number = expectedNumber();
    int order;
    if (found.isNumber() && number != null) {
      order = found.decimalValue().compareTo(number);
    } else if ((found.isTextual() || found.isBoolean()) && !isOrdering()) {
      order = found.asText().compareTo(expected);
    } else {
      return false;
    }
    return switch (comparison) {
      case "=" -> order == 0;
      // Doubt means no: "Closed" is not surely "closed", and not surely something else.
      case "!=" -> order != 0 && !found.asText().strip().equalsIgnoreCase(expected.strip());
      case ">" -> order > 0;
      case ">=" -> order >= 0;
      case "<" -> order < 0;
      case "<=" -> order <= 0;
      default -> false;
    };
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
