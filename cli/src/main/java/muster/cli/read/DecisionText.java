package muster.cli.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import muster.api.ApiJson;
import muster.api.Words;
import muster.client.decision.Decision;
import muster.client.decision.Grounds;
import muster.client.decision.Ruling;
import muster.client.read.Reading;

/** A decision as {@code decide}, {@code verify} and a unit's API show it. */
public final class DecisionText {
  private static final int MAX_REPORT_LINES = 20;

  /** The ref of a dry run that has none of its own. */
  public static final String NO_REF = "(no ref)";

  private DecisionText() {}

  public static ObjectNode dryRunJson(Ruling ruling) {
    return json(ruling).put("dry_run", true);
  }

  static List<String> dryRunLines(Ruling ruling, Instant now) {
    List<String> lines = findings(ruling, now);
    lines.set(0, "DRY RUN, would be " + lines.getFirst());
    if (ruling.decision().tookStock()) {
      lines.add("Would take: " + String.join(", ", ruling.decision().take()));
    }
    lines.add("Nothing was recorded or taken. Decide without --dry-run before anything leaves.");
    return lines;
  }

  public static ObjectNode json(Ruling ruling) {
    ObjectNode json = ApiJson.MAPPER.valueToTree(ruling.decision());
    if (json.remove("unheard") instanceof ObjectNode unheard) {
      json.setAll(unheard);
    }
    json.putArray("results").addAll(ruling.results());
    json.putArray("overruled").addAll(ruling.overruled());
    json.putArray("denied").addAll(ruling.denied());
    return ruling.followsDeclaredLoss() ? json.put("declared_loss", Words.DECLARED_LOSS) : json;
  }

  private static List<String> signers(Ruling ruling) {
    Decision decision = ruling.decision();
    Grounds grounds = ruling.grounds();
    List<String> lines = new ArrayList<>();
    if (!decision.confirmedBy().isEmpty()) {
      lines.add("confirmed by " + String.join(", ", decision.confirmedBy()));
    } else if (decision.oneHub()) {
      lines.add("ONE HUB'S WORD: the dispatcher asked for no confirmation (--one-hub)");
    } else if (grounds != null && grounds.verdict().lacksConfirmation()) {
      lines.add("one hub's word: no other hub confirmed it");
    }
    if (grounds != null && grounds.laterRecordCount() > 0) {
      lines.add(
          "with %s of this unit that other hubs did not hold yet"
              .formatted(Words.count(grounds.laterRecordCount(), "record")));
    }
    return lines;
  }

  static List<String> lines(Ruling ruling, Instant now) {
    List<String> lines = findings(ruling, now);
    if (ruling.decision().tookStock()) {
      lines.add("Taken: " + String.join(", ", ruling.decision().take()));
      lines.add("Another unit that decides before this is saved can take the same stock.");
    }
    return lines;
  }

  private static List<String> setAside(
      List<JsonNode> reports, String lead, String how, ResultText text) {
    List<String> lines = new ArrayList<>();
    reports.stream()
        .limit(MAX_REPORT_LINES)
        .forEach(report -> lines.add(lead + text.lines(report).getFirst()));
    if (reports.size() > MAX_REPORT_LINES) {
      lines.add("More reports were " + how + "; --json lists them all.");
    }
    return lines;
  }

  private static List<String> findings(Ruling ruling, Instant now) {
    Decision decision = ruling.decision();
    List<String> lines = new ArrayList<>();
    lines.add(
        switch (decision.verdict()) {
          case Decision.GO -> "GO: " + decision.ref();
          case Decision.OVERRIDE ->
              "OVERRIDE: " + decision.ref() + " goes ahead, because: " + decision.override();
          default -> "NO-GO: " + decision.ref();
        });
    ResultText text = new ResultText(now);
    ruling.results().forEach(result -> lines.addAll(text.lines(result)));
    lines.addAll(setAside(ruling.overruled(), "Overruled by another unit: ", "overruled", text));
    lines.addAll(
        setAside(ruling.denied(), "Outside its unit's grant, so not counted: ", "denied", text));
    if (decision.ageMillis() != null) {
      lines.add(
          "copy complete at %s, checked %s before deciding"
              .formatted(decision.hub(), Words.duration(decision.ageMillis())));
    }
    if (decision.status().equals(Reading.PROVISIONAL)) {
      lines.add("PROVISIONAL: the copy at " + decision.hub() + " may lack saved records");
      lines.add(Words.lastComplete(decision.completeAsOf(), now));
    }
    lines.addAll(signers(ruling));
    Decision.Unheard unheard = decision.unheard();
    if (unheard != null) {
      lines.addAll(
          ReadingText.unheard(unheard.silent(), unheard.silentCount(), unheard.unoffered()));
      lines.addAll(Objects.requireNonNullElse(unheard.refusals(), List.of()));
    }
    if (ruling.followsDeclaredLoss()) {
      lines.add(Words.DECLARED_LOSS);
    }
    String lead = decision.override() == null ? "Not met: " : "Overridden: ";
    decision.unmet().forEach(unmet -> lines.add(lead + unmet.what() + ": " + unmet.why()));
    decision.refuted().forEach(one -> lines.add(refusal(decision, one)));
    return lines;
  }

  private static String refusal(Decision decision, Decision.Unmet refuted) {
    String lead = refuted.wasJudged() ? "Known to be false" : "Cannot be checked";
    return (decision.despite().contains(refuted.what())
            ? "%s, and waived by name: %s: %s"
            : "%1$s: %2$s: %3$s. An override waives that only with --despite '%2$s'")
        .formatted(lead, refuted.what(), refuted.why());
  }
}
