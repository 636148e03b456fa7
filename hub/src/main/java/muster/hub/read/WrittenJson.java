package muster.hub.read;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializable;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.node.POJONode;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.List;
import muster.api.ApiJson;
import muster.client.read.Reading;

/** A JSON value that is already UTF-8. It can be written only to a stream of bytes. */
@SuppressWarnings("ArrayRecordComponent") // Up to a megabyte, passed on uncopied; never compared.
public record WrittenJson(byte[] utf8) implements JsonSerializable {
  /** A hub's own page, with results that can be looked into. Each is parsed as it is taken. */
  public static Reading forTable(Reading page) {
    List<JsonNode> written = page.results();
    return page.withPage(
        new AbstractList<>() {
          @Override
          public JsonNode get(int index) {
            return written.get(index) instanceof POJONode node
                    && node.getPojo() instanceof DeferredJson json
                ? json.render().forTable(json.result())
                : readable(written.get(index));
          }

          @Override
          public int size() {
            return written.size();
          }
        },
        page.cursor());
  }

  /** The most JSON that {@link #forTable} parses at once for this page. */
  public static int largestResultBytes(Reading page) {
    return page.results().stream()
        .mapToInt(result ->
            result instanceof POJONode node && node.getPojo() instanceof WrittenJson json
                ? json.utf8.length
                : 0)
        .max()
        .orElse(0);
  }

  static JsonNode readable(JsonNode result) {
    return switch (result instanceof POJONode node ? node.getPojo() : result) {
      case WrittenJson json -> json.parse();
      case DeferredJson json -> json.render().of(json.result());
      default -> result;
    };
  }

  private JsonNode parse() {
    try {
      return ApiJson.MAPPER.readTree(utf8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void serialize(JsonGenerator out, SerializerProvider provider) throws IOException {
    // An empty value makes the generator write the comma or colon that goes before this one.
    out.writeRawValue("");
    out.flush();
    ((OutputStream) out.getOutputTarget()).write(utf8);
  }

  @Override
  public void serializeWithType(JsonGenerator out, SerializerProvider provider, TypeSerializer type)
      throws IOException {
    serialize(out, provider);
  }
}
