package muster.hub.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.POJONode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import muster.api.ApiJson;
import muster.api.secret.Opening;
import muster.api.secret.RecordOpener;
import muster.client.read.ApiException;
import muster.client.read.ProtectedJson;
import muster.client.read.Question;
import muster.protocol.view.HubView;
import org.jspecify.annotations.Nullable;

/**
 * Opens erasable records in a page's JSON as it leaves, so that a browser or a spreadsheet can read
 * them. What is signed, cached or indexed has only their ciphertexts.
 */
final class ErasableResults {
  private static final String ENCRYPTED = markOf(Opening.Unopened.ENCRYPTED);
  private static final String SEALED = markOf(Opening.Unopened.SEALED);

  /** Of results that are parsed at once, which can take thirty times their size. */
  private static final int MAX_PARSED_BYTES = 2 << 20;

  private final Semaphore parsing = new Semaphore(MAX_PARSED_BYTES, true);

  /** {@code asked} is null for a page of changes. */
  List<JsonNode> opened(List<JsonNode> written, @Nullable Question asked, HubView view)
      throws ApiException {
    KeyReader keys = KeyReader.ofHub(view);
    List<String> marks = new ArrayList<>();
    if (view.roster().protectionChanges().stream().anyMatch(rule -> rule.key() == null)) {
      marks.add(ENCRYPTED);
    }
    // A hub cannot open a sealed record, but can tell that it has been erased.
    if (!view.roster().erasures().isEmpty()) {
      marks.add(SEALED);
    }
    if (!keys.givesKeys() || marks.isEmpty()) {
      return written;
    }
    RecordOpener opener = keys.opener(null);
    List<JsonNode> results = new ArrayList<>();
    for (JsonNode result : written) {
      results.add(
          result instanceof POJONode node
                  && node.getPojo() instanceof WrittenJson json
                  && marks.stream()
                      .anyMatch(new String(json.utf8(), StandardCharsets.ISO_8859_1)::contains)
              ? opened(result, Math.min(json.utf8().length, MAX_PARSED_BYTES), asked, opener)
              : result);
    }
    return results;
  }

  private static String markOf(Opening.Unopened state) {
    return "\"%s\":\"%s\"".formatted(ProtectedJson.UNOPENED, state.text());
  }

  private JsonNode opened(
      JsonNode written, int bytes, @Nullable Question asked, RecordOpener opener)
      throws ApiException {
    parsing.acquireUninterruptibly(bytes);
    try {
      List<JsonNode> one = List.of(WrittenJson.readable(written));
      ProtectedJson.open(one, opener);
      if (asked != null) {
        ProtectedJson.compareAgain(one, asked);
      }
      return new POJONode(new WrittenJson(ApiJson.MAPPER.writeValueAsBytes(one.getFirst())));
    } catch (IOException e) {
      throw new ApiException(503, String.valueOf(e.getMessage()));
    } finally {
      parsing.release(bytes);
    }
  }
}
