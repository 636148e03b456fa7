package muster.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.Writer;
import muster.proof.field.ValueFields;

/** How the API's records map to JSON: snake case, no null fields, exact numbers. */
public final class ApiJson {
  /** Takes unknown fields and causes, so that a client can read from a newer hub. */
  public static final ObjectMapper MAPPER =
      JsonMapper.builder(
              // The default is a pool for each thread, and a virtual thread lives for one request.
              JsonFactory.builder()
                  .recyclerPool(JsonRecyclerPools.newBoundedPool(16))
                  // So one parser reads both strings and bytes, and they cannot disagree.
                  .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                  .streamReadConstraints(ValueFields.ANY_VALUE)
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

  private ApiJson() {}

  /** For a long text, which goes out only as its buffers fill. */
  public static JsonGenerator generatorTo(Writer out) throws IOException {
    return MAPPER.createGenerator(out).disable(JsonGenerator.Feature.FLUSH_PASSED_TO_STREAM);
  }

  /** See {@link ValueFields#parse}. */
  public static JsonNode valueOf(String text) {
    return ValueFields.parse(text);
  }
}
