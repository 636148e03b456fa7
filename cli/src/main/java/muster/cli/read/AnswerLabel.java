package muster.cli.read;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import muster.client.read.KeyDoubt;
import muster.client.read.Reading;
import muster.proof.merge.Spelling;

/** The label of an answer: that of its first page, with the doubts of all pages so far. */
final class AnswerLabel {
  private final Reading first;
  private final Set<KeyDoubt> doubts = new LinkedHashSet<>();
  private final Map<String, List<KeyDoubt>> byFoldedKey = new HashMap<>();
  private boolean cutShort;

  AnswerLabel(Reading first) {
    this.first = first;
  }

  void add(Reading page) {
    for (KeyDoubt doubt : page.doubts() == null ? List.<KeyDoubt>of() : page.doubts()) {
      cutShort |= doubt.cause() == KeyDoubt.Cause.MORE;
      if (doubts.add(doubt) && doubt.cause() != KeyDoubt.Cause.MORE) {
        byFoldedKey.computeIfAbsent(Spelling.fold(doubt.key()), _ -> new ArrayList<>()).add(doubt);
      }
    }
  }

  Reading reading() {
    return first.withDoubts(List.copyOf(doubts));
  }

  /** What must stay with a row of that key: its own doubts, and only a word of any others. */
  List<String> warningsOn(String key) {
    List<KeyDoubt> own = byFoldedKey.getOrDefault(Spelling.fold(key), List.of());
    List<String> warnings = ReadingText.warnings(first.withDoubts(own));
    if (own.isEmpty() && !doubts.isEmpty()) {
      warnings.add(
          cutShort
              ? "Other keys are in doubt, and this one may be too."
              : "Other keys are in doubt.");
    }
    return warnings;
  }
}
