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
import muster.api.ApiJson;
import muster.client.read.Reading;

/** A JSON value that is already UTF-8. It can be written only to a stream of bytes. */
@SuppressWarnings("ArrayRecordComponent") // Up to a megabyte, passed on uncopied; never compared.
public record WrittenJson(byte[] utf8) implements JsonSerializable {
  /** A hub's own page, with {@link TableResults}. */
  public static Reading forTable(Reading page) {
    return page.withPage(new TableResults(page.results()), page.cursor());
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
