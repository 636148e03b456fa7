package muster.depot.mirror;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Set;
import muster.api.print.AnswerLabel;
import muster.client.read.Reading;
import muster.proof.codec.Bytes;
import muster.proof.file.ShortProof;
import org.jspecify.annotations.Nullable;

/**
 * What a mirror says of some keys.
 *
 * @param reading always provisional. It has no evidence, so nothing can be decided on it.
 * @param unknown whether the mirror lists nothing on those keys, which does not show that there is
 *     nothing
 * @param unmerged the unit's own records on them that the answer does not include
 * @param withdrawn the ids of the records in either list that the unit has since superseded
 * @param edition null if there is none yet
 * @param queries those of the edition that show the answer, and no other key
 */
public record MirrorAnswer(
    Reading reading,
    boolean unknown,
    List<JsonNode> unmerged,
    List<String> withdrawn,
    @Nullable Edition edition,
    Set<Bytes> queries) {
  /** For an outsider. Null if there is no answer to prove. */
  public @Nullable ShortProof proof() {
    return edition == null || queries.isEmpty() ? null : edition.proof().only(queries::contains);
  }

  public ObjectNode json() {
    ObjectNode json = AnswerLabel.json(reading).put("unknown", unknown);
    json.putPOJO("signed_by", edition == null ? List.of() : edition.signers());
    json.putArray("results").addAll(reading.results());
    json.putArray("unmerged").addAll(unmerged);
    withdrawn.forEach(json.putArray("withdrawn")::add);
    return json;
  }
}
