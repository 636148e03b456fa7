package muster.client.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.util.HashMap;
import java.util.Map;
import muster.api.ApiJson;

/** A hub's server-sent events, as pages of changes. */
final class HubChangeStream implements ChangeStream {
  private final BufferedReader lines;

  HubChangeStream(InputStream events) {
    this.lines = new BufferedReader(new InputStreamReader(events, UTF_8));
  }

  @Override
  public Changes next() throws IOException {
    Map<String, String> event = new HashMap<>();
    for (String line = lines.readLine(); !"".equals(line); line = lines.readLine()) {
      if (line == null) {
        throw new IOException("The hub ended the stream. Follow again from the last cursor.");
      }
      int colon = line.indexOf(": ");
      event.put(line.substring(0, Math.max(0, colon)), line.substring(colon + 1).stripLeading());
    }
    String data = event.getOrDefault("data", "");
    if ("refused".equals(event.get("event"))) {
      JsonNode refusal = ApiJson.MAPPER.readTree(data);
      throw new ApiException(refusal.path("code").asInt(), refusal.path("error").asText());
    }
    return ApiJson.MAPPER.readValue(data, Changes.class).withCursor(event.get("id"));
  }

  @Override
  public void close() throws IOException {
    lines.close();
  }
}
