package muster.cli.serve;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Function;
import muster.api.ApiJson;
import muster.io.json.CanonicalJson;
import muster.proof.codec.MalformedException;
import muster.proof.codec.Utf8Text;
import org.jspecify.annotations.Nullable;

/**
 * The JSON object of a request. It converts nothing, so that {@code "override": false} is refused,
 * and not taken for a reason. Each method throws {@link MalformedException}.
 */
final class RequestFields {
  private static final int MAX_BYTES = 2 << 20;

  private final JsonNode object;

  RequestFields(InputStream body, String... known) throws IOException {
    this(read(body), known);
  }

  private static JsonNode read(InputStream body) throws IOException {
    byte[] bytes = body.readNBytes(MAX_BYTES + 1);
    MalformedException.require(bytes.length <= MAX_BYTES, "this request may be at most 2 MiB");
    try {
      return ApiJson.MAPPER
          .reader()
          .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .readTree(Utf8Text.decode(bytes));
    } catch (JsonProcessingException e) {
      throw CanonicalJson.notJson(e);
    }
  }

  private RequestFields(JsonNode object, String... known) {
    this.object = object;
    MalformedException.require(object.isObject(), "the body must be a JSON object");
    for (var field : object.properties()) {
      MalformedException.require(
          List.of(known).contains(field.getKey()),
          field.getKey() + " is not one of the fields " + String.join(", ", known));
    }
  }

  String json(String name) {
    MalformedException.require(object.has(name), name + " is missing");
    return object.path(name).toString();
  }

  String text(String name) {
    MalformedException.require(object.path(name).isTextual(), name + " must be a string");
    return object.path(name).asText();
  }

  @Nullable String optionalText(String name) {
    return object.hasNonNull(name) ? text(name) : null;
  }

  /** False if the field is absent. */
  boolean flag(String name) {
    MalformedException.require(
        !object.hasNonNull(name) || object.path(name).isBoolean(), name + " must be true or false");
    return object.path(name).asBoolean();
  }

  /** Empty if the field is absent. */
  List<String> texts(String name) {
    JsonNode list = object.path(name);
    MalformedException.require(
        !object.hasNonNull(name)
            || (list.isArray() && list.valueStream().allMatch(JsonNode::isTextual)),
        name + " must be a list of strings");
    return list.valueStream().map(JsonNode::asText).toList();
  }

  /**
   * The same, but all may be given in parts: each as an object, which {@code joined} makes a text
   * of.
   */
  List<String> texts(String name, Function<RequestFields, String> joined, String... parts) {
    JsonNode list = object.path(name);
    return list.isArray() && list.valueStream().allMatch(JsonNode::isObject)
        ? list.valueStream().map(one -> joined.apply(new RequestFields(one, parts))).toList()
        : texts(name);
  }
}
