package muster.api.print;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import muster.client.read.Evidence;
import muster.client.read.ProtectedJson;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.proof.crypto.Hash;
import muster.proof.log.RecordId;

/** Fetches the candidates that a hub has omitted from a {@code set} value. */
final class OmittedCandidates {
  /** A row is held in memory to be printed, so any past this stay omitted. */
  private static final long MAX_ROW_BYTES = 16 << 20;

  private static final List<String> FIELDS =
      List.of(
          "value",
          "blob_bytes",
          "blob_sha256",
          "blob",
          "attachments",
          ProtectedJson.PROTECTION,
          ProtectedJson.UNOPENED,
          ProtectedJson.CIPHERTEXT);

  private OmittedCandidates() {}

  /** A list of contested keys has two candidates of each. This is that key's whole value. */
  static JsonNode wholeValue(JsonNode contested, Reading page, PageSource hub, boolean blobs)
      throws IOException {
    var subject =
        new Question.Keyed(
            contested.path("kind").asText(), contested.path("key").asText(), true, false);
    return hub.query(new Question(subject, 1, blobs, true, null), atProofOf(page))
        .results()
        .getFirst();
  }

  /** An export has no proof, and only one frontier. */
  private static ReadOptions atProofOf(Reading page) {
    return page.evidence() == null
        ? ReadOptions.RECENT
        : ReadOptions.RECENT.citing(Hash.fromHex(page.evidence().proofHash()));
  }

  /** Fills in a result of a page, from the same proof. */
  static void fill(JsonNode result, Reading page, PageSource hub, boolean blobs)
      throws IOException {
    long bytes = 0;
    for (JsonNode candidate : result.path("candidates")) {
      if (candidate.has("omitted")
          && candidate instanceof ObjectNode gap
          && bytes < MAX_ROW_BYTES) {
        var subject =
            new Question.OneCandidate(
                result.path("kind").asText(),
                result.path("key").asText(),
                RecordId.parse(gap.path("record_id").asText()));

        Reading found = hub.query(new Question(subject, 0, blobs, true, null), atProofOf(page));
        for (JsonNode record : found.results()) {
          gap.remove("omitted");
          gap.setAll(((ObjectNode) record).retain(FIELDS));
        }
        Evidence signed = found.evidence();
        bytes += signed == null || signed.answer() == null ? 0 : signed.answer().length;
      }
    }
  }
}
