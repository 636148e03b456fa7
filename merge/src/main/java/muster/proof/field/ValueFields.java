package muster.proof.field;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Reads a record's value and finds its fields, for answers, questions and decisions alike. */
public final class ValueFields {
  /** The one field of a sum, and of any other value that is no object. */
  public static final String WHOLE = "value";

  private static final int MAX_DIGITS = 1_000;

  /** Written out again, a number with a larger exponent could be past what a parser takes. */
  private static final long MAX_SCALE = 1L << 30;

  /** Shallow enough that no value can take a whole answer past a parser's limit. */
  private static final int MAX_DEPTH = 100;

  /** Room for whatever {@link #parse} gives. */
  public static final StreamReadConstraints ANY_VALUE =
      StreamReadConstraints.builder()
          .maxNameLength(Integer.MAX_VALUE)
          .maxStringLength(Integer.MAX_VALUE)
          .maxNumberLength(2 * MAX_DIGITS)
          .build();

  private static final ObjectMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .recyclerPool(JsonRecyclerPools.newBoundedPool(16))
                  .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                  .streamReadConstraints(ANY_VALUE)
                  .build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private ValueFields() {}

  /**
   * A record's value as JSON. Hubs do not check that a unit wrote JSON, so text that is not, or is
   * past a parser's limits, becomes a string.
   */
  public static JsonNode parse(String text) {
    try {
      JsonNode value = MAPPER.readTree(text);
      if (!value.isMissingNode() && fits(value, MAX_DEPTH)) {
        return value;
      }
    } catch (JsonProcessingException | NumberFormatException e) {
      // Shown as the text that it is.
    }
    return TextNode.valueOf(text);
  }

  /** All that a question may see of a value. Bytes that are not UTF-8 have no fields. */
  public static JsonNode visible(byte[] value) {
    String text = new String(value, UTF_8);
    return text.indexOf(0xfffd) < 0 || Arrays.equals(text.getBytes(UTF_8), value)
        ? parse(text)
        : MissingNode.getInstance();
  }

  /**
   * The member with that name or, failing that, the rest of the name within what its first dot
   * ends.
   */
  public static JsonNode find(JsonNode value, String field) {
    if (!value.isObject()) {
      return field.equals(WHOLE) ? value : MissingNode.getInstance();
    }
    JsonNode within = value;
    String rest = field;
    for (int dot; !within.has(rest) && (dot = rest.indexOf('.')) >= 0; ) {
      within = within.path(rest.substring(0, dot));
      rest = rest.substring(dot + 1);
    }
    return within.path(rest);
  }

  /** A value in which {@link #find} finds the same for these fields, and nothing else. */
  public static JsonNode only(JsonNode value, List<String> fields) {
    if (!value.isObject()) {
      return fields.contains(WHOLE) && !value.isMissingNode() ? value : MAPPER.createObjectNode();
    }
    ObjectNode kept = MAPPER.createObjectNode();
    value.forEachEntry((name, member) -> {
      if (fields.contains(name)) {
        kept.set(name, member);
      } else if (member.isObject()) {
        JsonNode within =
            only(
                member,
                fields.stream()
                    .filter(field -> field.startsWith(name + "."))
                    .map(field -> field.substring(name.length() + 1))
                    .toList());
        if (!within.isEmpty()) {
          kept.set(name, within);
        }
      }
    });
    return kept;
  }

  /** Gives every name under which {@link #find} may find something. */
  public static void forEachName(JsonNode value, Consumer<String> visitor) {
    if (value.isObject()) {
      forEachName("", value, visitor);
    } else if (!value.isMissingNode()) {
      visitor.accept(WHOLE);
    }
  }

  private static void forEachName(String path, JsonNode object, Consumer<String> visitor) {
    for (Map.Entry<String, JsonNode> member : object.properties()) {
      if (path.length() + member.getKey().length() <= FieldName.MAX_BYTES) {
        String name = path.isEmpty() ? member.getKey() : path + member.getKey();
        visitor.accept(name);
        if (member.getValue().isObject()) {
          forEachName(name + ".", member.getValue(), visitor);
        }
      }
    }
  }

  private static boolean fits(JsonNode value, int depth) {
    if (value.isNumber()) {
      BigDecimal number = value.decimalValue();
      return number.precision() <= MAX_DIGITS && Math.abs((long) number.scale()) <= MAX_SCALE;
    }
    for (JsonNode child : value) {
      if (depth == 0 || !fits(child, depth - 1)) {
        return false;
      }
    }
    return true;
  }
}
