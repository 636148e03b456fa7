package muster.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import muster.lab.history.Observation.OfFile;
import org.junit.jupiter.api.Test;

class FileFatesTest {
  @Test
  void anAttachmentMustBeSavedAndThenReadBack() {
    assertThat(violationsAfter(1)).containsExactly(Violation.Kind.NOT_SAVED);
    assertThat(violationsAfter(2)).containsExactly(Violation.Kind.LOST);
    assertThat(violationsAfter(3)).isEmpty();
  }

  private static List<Violation.Kind> violationsAfter(int steps) {
    List<OfFile> seen =
        Stream.of(OfFile.Step.values())
            .limit(steps)
            .map(step -> new OfFile(5, 0, 7, step))
            .toList();
    Violations violations = new Violations();
    FileFates files = new FileFates(seen, List.of());
    Conditions sound =
        new Conditions(List.of(Conditions.Unit.HEALTHY), List.of(), Spans.NEVER, true);
    files.checkSaved(sound, violations);
    files.checkReadBack(sound, violations);
    return violations.list().stream().map(Violation::kind).toList();
  }
}
