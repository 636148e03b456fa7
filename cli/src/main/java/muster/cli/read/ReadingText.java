package muster.cli.read;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import muster.cli.Exit;
import muster.client.read.ApiJson;
import muster.client.read.Reading;
import muster.client.read.Words;

/** A reading's label as text, as JSON and as an exit code. */
final class ReadingText {
  private ReadingText() {}

  /** Anything but a known good label is "not yet". */
  static int exitCode(Reading reading) {
    boolean good = reading.complete() || reading.status().equals(Reading.HISTORICAL);
    return good ? Exit.DONE : Exit.NOT_YET;
  }

  static List<String> lines(Reading reading) {
    List<String> lines = new ArrayList<>();
    lines.add(
        switch (reading.status()) {
          case Reading.COMPLETE ->
              "copy complete, checked " + Words.ago(reading.ageMillis()) + " at " + reading.hub();
          case Reading.HISTORICAL ->
              "historical: complete at root " + reading.root() + ", which may not be current";
          default -> "PROVISIONAL: the copy at " + reading.hub() + " may lack saved records";
        });
    lines.addAll(warnings(reading));
    List<String> unoffered = reading.unoffered().stream().map(Reading.Range::text).toList();
    lines.addAll(unheard(reading.silent(), reading.silentCount(), unoffered));
    return lines;
  }

  /** News that may not have reached any hub. {@code silent} may be only the first names. */
  static List<String> unheard(List<String> silent, int silentCount, List<String> unoffered) {
    List<String> lines = new ArrayList<>();
    if (silentCount > 0) {
      lines.add(
          "%s silent, and may have news: %s"
              .formatted(Words.count(silentCount, "unit"), Words.some(silent, silentCount)));
    }
    if (!unoffered.isEmpty()) {
      lines.add("Signed by a unit, but at no hub yet: " + Words.some(unoffered));
    }
    return lines;
  }

  /** What must stay with the answer's rows wherever they go. */
  static List<String> warnings(Reading reading) {
    List<String> warnings = new ArrayList<>(reading.reasons());
    if (reading.declaredLoss() != null) {
      warnings.add(reading.declaredLoss());
    }
    if (reading.refusals() != null) {
      warnings.addAll(reading.refusals());
    }
    warnings.addAll(doubts(reading));
    return warnings;
  }

  static List<String> doubts(Reading reading) {
    List<String> lines = new ArrayList<>();
    if (reading.doubts() != null) {
      reading.doubts().forEach(doubt -> lines.add("IN DOUBT: " + doubt.text()));
      lines.add("Nothing in doubt is a go.");
    }
    return lines;
  }

  /** Every field but the results, with the proof's hash in place of the bulky evidence. */
  static ObjectNode json(Reading reading) {
    ObjectNode json = ApiJson.MAPPER.valueToTree(reading.label());
    json.remove("results");
    return reading.evidence() == null ? json : json.put("proof", reading.evidence().proofHash());
  }
}
