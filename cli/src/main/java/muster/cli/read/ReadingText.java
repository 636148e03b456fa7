package muster.cli.read;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import muster.api.Words;
import muster.api.print.AnswerLabel;
import muster.cli.shell.Exit;
import muster.client.read.Reading;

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
    if (reading.provisional()) {
      lines.add(Words.lastComplete(reading.completeAsOf(), Instant.now()));
    }
    lines.addAll(AnswerLabel.warnings(reading));
    List<String> unoffered = reading.gaps().unoffered().stream().map(Reading.Range::text).toList();
    lines.addAll(unheard(reading.gaps().silent(), reading.gaps().silentCount(), unoffered));
    return lines;
  }

  /** News that the answer may lack. {@code silent} may be only the first names. */
  static List<String> unheard(List<String> silent, int silentCount, List<String> unoffered) {
    List<String> lines = new ArrayList<>();
    if (silentCount > 0) {
      lines.add(
          "%s silent, and may have news: %s"
              .formatted(Words.count(silentCount, "unit"), Words.some(silent, silentCount)));
    }
    if (!unoffered.isEmpty()) {
      lines.add("Written, but not in this answer yet: " + Words.some(unoffered));
    }
    return lines;
  }
}
