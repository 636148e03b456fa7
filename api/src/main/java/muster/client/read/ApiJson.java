package muster.client.read;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;

/** How the API's records map to JSON: snake case, no null fields, exact numbers. */
public final class ApiJson {
  private static final int MAX_VALUE_DIGITS = 1_000;

  /** Written out again, a number with a larger exponent could be past what a parser takes. */
  private static final long MAX_VALUE_SCALE = 1L << 30;

  /** Room for whatever {@link #valueOf} gives. The size of a reply is bounded where it is read. */
  private static final StreamReadConstraints ANY_VALUE =
      StreamReadConstraints.builder()
          .maxNameLength(Integer.MAX_VALUE)
          .maxStringLength(Integer.MAX_VALUE)
          .maxNumberLength(2 * MAX_VALUE_DIGITS)
          .build();

  /** Takes unknown fields and causes, so that a client can read from a newer hub. */
  public static final ObjectMapper MAPPER =
      JsonMapper.builder(
              // The default is a pool for each thread, and a virtual thread lives for one request.
              JsonFactory.builder()
                  .recyclerPool(JsonRecyclerPools.newBoundedPool(16))
                  // So one parser reads both strings and bytes, and they cannot disagree.
                  .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                  .streamReadConstraints(ANY_VALUE)
                  .build())
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(DeserializationFeature.READ_UNKNOWN_ENUM_VALUES_USING_DEFAULT_VALUE)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  /** Shallow enough that no value can take a whole answer past a parser's limit. */
  private static final int MAX_VALUE_DEPTH = 100;

  private ApiJson() {}

  /** For a long text, which goes out only as its buffers fill. */
  public static JsonGenerator generatorTo(Writer out) throws IOException {
    return MAPPER.createGenerator(out).disable(JsonGenerator.Feature.FLUSH_PASSED_TO_STREAM);
  }

  /**
   * A record's value as JSON. Hubs do not check that a unit wrote JSON, so text that is not, or is
   * past a parser's limits, becomes a string.
   */
  public static JsonNode valueOf(String text) {
    try {
      JsonNode value = MAPPER.readTree(text);
      if (!value.isMissingNode() && fits(value, MAX_VALUE_DEPTH)) {
        return value;
      }
    } catch (JsonProcessingException | NumberFormatException e) {
      // Shown as the text that it is.
    }
    return TextNode.valueOf(text);
  }

  private static boolean fits(JsonNode value, int depth) {
    if (value.isNumber()) {
      BigDecimal number = value.decimalValue();
      return number.precision() <= MAX_VALUE_DIGITS
          && Math.abs((long) number.scale()) <= MAX_VALUE_SCALE;
    }
    for (JsonNode child : value) {
      if (depth == 0 || !fits(child, depth - 1)) {
        return false;
      }
    }
    return true;
  }
}
