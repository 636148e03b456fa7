package muster.client.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.proof.crypto.Hash;
import muster.proof.log.Op;
import muster.proof.merge.Page;
import org.jspecify.annotations.Nullable;

/**
 * A hub doubts protected records that share a name, since their ciphertexts differ. A reader can
 * see if they agree.
 */
final class SharedNames {
  private SharedNames() {}

  /** The page without the doubts that opening settles. */
  static Reading settle(Reading page, HubClient hub) throws IOException {
    Evidence evidence = page.evidence();
    if (page.doubts() == null
        || evidence == null
        || page.results().stream().noneMatch(ProtectedJson::isProtected)) {
      return page;
    }
    ReadOptions same = ReadOptions.RECENT.citing(Hash.fromHex(evidence.proofHash()));
    List<KeyDoubt> doubts = new ArrayList<>(page.doubts());
    for (Question history :
        doubts.stream()
            .map(SharedNames::historyBehind)
            .filter(Objects::nonNull)
            .distinct()
            .toList()) {
      Reading records = hub.query(history, same);
      if (allAgree(records)) {
        listAllFiles(page, records);
        doubts.removeIf(doubt -> history.equals(historyBehind(doubt)));
      }
    }
    return page.withDoubts(doubts);
  }

  private static @Nullable Question historyBehind(KeyDoubt doubt) {
    return doubt.cause() == KeyDoubt.Cause.NAME_CONFLICT
        ? Question.historyOf(doubt.kind(), doubt.key()).withLimit(Page.MAX_LIMIT)
        : null;
  }

  /** Each unit encrypted the files for itself, and any one of them may have failed to send them. */
  private static void listAllFiles(Reading page, Reading history) {
    Map<String, JsonNode> entries = new HashMap<>();
    page.results().stream()
        .filter(result -> result.path("op").asText().equals(Op.LOG.text()))
        .flatMap(log -> log.has("record_id") ? Stream.of(log) : log.path("value").valueStream())
        .forEach(entry -> entries.put(entry.path("record_id").asText(), entry));
    for (List<JsonNode> namesakes : byName(history)) {
      for (JsonNode record : namesakes) {
        if (entries.get(record.path("record_id").asText()) instanceof ObjectNode entry
            && entry.has("attachments")) {
          Stream<JsonNode> files =
              namesakes.stream().flatMap(each -> each.path("attachments").valueStream());
          entry.putArray("attachments").addAll(files.distinct().toList());
        }
      }
    }
  }

  private static Collection<List<JsonNode>> byName(Reading history) {
    return history.results().stream()
        .filter(record ->
            record.has("name")
                // A superseded amount may still count, and a superseded entry never does.
                && (!record.path("superseded").asBoolean()
                    || record.path("op").asText().equals(Op.ADD.text()))
                && Set.of("counted", "duplicate").contains(record.path("state").asText()))
        .collect(Collectors.groupingBy(record -> List.of(record.path("op"), record.path("name"))))
        .values();
  }

  private static boolean allAgree(Reading history) {
    return history.cursor() == null
        && history.evidence() != null
        && byName(history).stream()
            .allMatch(namesakes ->
                ProtectedJson.agree(namesakes)
                    && namesakes.stream().map(SharedNames::filesOf).distinct().count() == 1);
  }

  private static List<String> filesOf(JsonNode record) {
    return record
        .path("attachments")
        .valueStream()
        .map(file -> file.path("plain_sha256").asText(file.path("sha256").asText()))
        .toList();
  }
}
