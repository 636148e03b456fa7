package muster.client.read;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import muster.api.secret.ProtectedJson;
import muster.merge.Page;
import muster.proof.crypto.Hash;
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
      if (allAgree(hub.query(history, same))) {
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

  private static boolean allAgree(Reading history) {
    return history.cursor() == null
        && history.evidence() != null
        && history.results().stream()
            .filter(record ->
                record.has("name")
                    && Set.of("counted", "duplicate").contains(record.path("state").asText()))
            .collect(Collectors.groupingBy(record -> record.path("name").asText()))
            .values()
            .stream()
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
