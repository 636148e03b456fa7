package muster.hub.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.POJONode;
import java.util.AbstractList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The results of a hub's own page, so that they can be looked into. Each is parsed as it is taken,
 * but for the small ones of a bulk read, which another thread parses a little way ahead. It is for
 * one thread.
 */
final class TableResults extends AbstractList<JsonNode> {
  private static final int SLICE_RESULTS = 256;

  private final List<JsonNode> written;
  private int slice = -1;
  private List<JsonNode> parsed = List.of();
  private @Nullable CompletableFuture<List<JsonNode>> next;

  TableResults(List<JsonNode> written) {
    this.written = written;
  }

  @Override
  public JsonNode get(int index) {
    int wanted = index / SLICE_RESULTS;
    if (wanted != slice) {
      parsed = next != null && wanted == slice + 1 ? next.join() : parse(wanted);
      slice = wanted;
      next =
          (wanted + 1) * SLICE_RESULTS < written.size()
              ? CompletableFuture.supplyAsync(() -> parse(wanted + 1), Thread::startVirtualThread)
              : null;
    }
    return WrittenJson.readable(parsed.get(index % SLICE_RESULTS));
  }

  @Override
  public int size() {
    return written.size();
  }

  private List<JsonNode> parse(int number) {
    int start = number * SLICE_RESULTS;
    return written.subList(start, Math.min(start + SLICE_RESULTS, written.size())).stream()
        .map(one ->
            one instanceof POJONode node && node.getPojo() instanceof DeferredJson json
                ? json.render().forTable(json.result())
                : one)
        .toList();
  }
}
