package muster.client.decision;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import muster.api.print.ResultJson;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * A decision with what it rests on.
 *
 * @param timeMillis the dispatcher's clock
 * @param grounds null if no hub gave a proof that would do
 * @param results the values that were read, from the signed answers
 * @param overruled units' latest reports on those keys that another unit has superseded
 * @param denied units' latest records on those keys that their grants do not allow
 */
public record Ruling(
    Decision decision,
    long timeMillis,
    @Nullable Grounds grounds,
    List<JsonNode> results,
    List<JsonNode> overruled,
    List<JsonNode> denied) {

  /** The decision when nothing could be read, which is never a go. */
  static Ruling unread(Terms terms, Occasion occasion, String cause) {
    return new Ruling(
        terms.decide(null, occasion, cause, null),
        occasion.timeMillis(),
        null,
        List.of(),
        List.of(),
        List.of());
  }

  /** Throws {@link MalformedException} if the grounds lack an answer. */
  static Ruling of(
      Terms terms,
      Occasion occasion,
      Grounds grounds,
      String advice,
      Decision.@Nullable Unheard unheard) {
    Decision decision = terms.decide(grounds, occasion, advice, unheard);
    ResultJson json = new ResultJson(grounds.verdict().roster(), false);
    List<JsonNode> results = new ArrayList<>();
    List<JsonNode> overruled = new ArrayList<>();
    List<JsonNode> denied = new ArrayList<>();
    for (Item item : terms.items()) {
      results.addAll(json.of(grounds.opened().shown(grounds.values(item))));
      if (!occasion.isFirstVersion()) {
        for (Result row : grounds.overruled(item).results()) {
          if (row instanceof Report) {
            denied.add(json.of(row));
          } else {
            overruled.addAll(reportsIn(json.of(row)));
          }
        }
      }
    }

    List.of(results, overruled, denied).forEach(grounds.opened()::openToShow);
    return new Ruling(decision, occasion.timeMillis(), grounds, results, overruled, denied);
  }

  /** Whether the authority has declared that saved records may have been lost. */
  public boolean followsDeclaredLoss() {
    return grounds != null && grounds.verdict().currency().forced();
  }

  /** Whether a later roster has a change of hubs that is dated before it, and its proof lacks. */
  public boolean missedAChangeOfHubs(Roster later) {
    return grounds != null
        && IntStream.range((int) grounds.verdict().roster().size(), (int) later.size())
            .filter(position -> later.epochAt(position + 1L) > later.epochAt(position))
            .anyMatch(position -> later.records().get(position).timeMillis() < timeMillis);
  }

  Ruling with(Decision other) {
    return new Ruling(other, timeMillis, grounds, results, overruled, denied);
  }

  private static List<JsonNode> reportsIn(JsonNode value) {
    return value
        .path("candidates")
        .valueStream()
        .<JsonNode>map(report ->
            ((ObjectNode) report)
                .put("kind", value.path("kind").asText())
                .put("key", value.path("key").asText()))
        .toList();
  }
}
