package muster.hub.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.POJONode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import muster.client.read.ApiException;
import muster.client.secret.Opening;
import muster.client.secret.ProtectedJson;
import muster.protocol.view.Holdings;

/**
 * Opens erasable records in a page's JSON as it leaves, so that a browser or a spreadsheet can read
 * them. What is signed, cached or indexed has only their ciphertexts.
 */
final class ErasableResults {
  private static final String MARK =
      "\"%s\":\"%s\"".formatted(ProtectedJson.UNOPENED, Opening.Unopened.ENCRYPTED.text());

  private ErasableResults() {}

  static List<JsonNode> opened(List<JsonNode> written, Holdings held) throws ApiException {
    if (held.roster().protections().isEmpty()) {
      return written;
    }
    List<JsonNode> results =
        written.stream()
            .map(result -> mayHaveAny(result) ? WrittenJson.readable(result) : result)
            .toList();
    try {
      ProtectedJson.open(results, new KeyReader(held).opener(null));
    } catch (IOException e) {
      throw new ApiException(503, String.valueOf(e.getMessage()));
    }
    return results;
  }

  private static boolean mayHaveAny(JsonNode result) {
    return result instanceof POJONode node
        && node.getPojo() instanceof WrittenJson json
        && new String(json.utf8(), StandardCharsets.ISO_8859_1).contains(MARK);
  }
}
