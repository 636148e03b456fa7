package muster.api.print;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import muster.api.ApiJson;
import muster.client.read.KeyDoubt;
import muster.client.read.Question;
import muster.client.read.Reading;
import muster.proof.merge.Spelling;
import org.jspecify.annotations.Nullable;

/** The label of an answer: that of its first page, with the doubts of all pages so far. */
public final class AnswerLabel {
  private final Reading first;
  private final Set<KeyDoubt> doubts = new LinkedHashSet<>();
  private final Map<String, List<KeyDoubt>> byFoldedKey = new HashMap<>();
  private final boolean ofACount;
  private boolean cutShort;

  /** Of a list of rows. */
  public AnswerLabel(Reading first) {
    this(first, null);
  }

  public AnswerLabel(Reading first, Question.@Nullable Subject asked) {
    this.ofACount = asked instanceof Question.Selected some && some.grouping() != null;
    this.first = first.withPage(List.of(), null);
  }

  public void add(Reading page) {
    for (KeyDoubt doubt : page.doubts() == null ? List.<KeyDoubt>of() : page.doubts()) {
      cutShort |= doubt.cause() == KeyDoubt.Cause.MORE;
      if (doubts.add(doubt) && doubt.cause() != KeyDoubt.Cause.MORE) {
        byFoldedKey
            .computeIfAbsent(Spelling.stemOfKey(doubt.key()), _ -> new ArrayList<>())
            .add(doubt);
      }
    }
  }

  public Reading reading() {
    return first.withDoubts(List.copyOf(doubts));
  }

  boolean hasDoubts() {
    return !doubts.isEmpty();
  }

  boolean isOfACount() {
    return ofACount;
  }

  /** With only a word of the doubts, since their texts would be repeated for each group. */
  List<String> warningsOnGroups() {
    List<String> warnings = warnings(first.withDoubts(List.of()));
    if (!doubts.isEmpty()) {
      warnings.add("Some keys are IN DOUBT.");
    }
    return warnings;
  }

  /** What must stay with a row of that key: its own doubts, and only a word of any others. */
  List<String> warningsOn(String key) {
    List<KeyDoubt> own =
        byFoldedKey.isEmpty()
            ? List.of()
            : byFoldedKey.getOrDefault(Spelling.stemOfKey(key), List.of());
    List<String> warnings = warnings(first.withDoubts(own));
    if (own.isEmpty() && !doubts.isEmpty()) {
      warnings.add(
          cutShort
              ? "Other keys are in doubt, and this one may be too."
              : "Other keys are in doubt.");
    }
    return warnings;
  }

  /** What must stay with the answer's rows wherever they go. */
  public static List<String> warnings(Reading reading) {
    List<String> warnings = new ArrayList<>(reading.reasons());
    if (reading.gaps().declaredLoss() != null) {
      warnings.add(reading.gaps().declaredLoss());
    }
    if (reading.gaps().refusals() != null) {
      warnings.addAll(reading.gaps().refusals());
    }
    if (reading.summary() != null) {
      warnings.addAll(reading.summary().warnings());
    }
    warnings.addAll(doubts(reading));
    return warnings;
  }

  public static List<String> doubts(Reading reading) {
    List<String> lines = new ArrayList<>();
    if (reading.doubts() != null) {
      reading.doubts().forEach(doubt -> lines.add("IN DOUBT: " + doubt.text()));
      lines.add("Nothing in doubt is a go.");
    }
    return lines;
  }

  /** Every field but the results, with the proof's hash in place of the bulky evidence. */
  public static ObjectNode json(Reading reading) {
    ObjectNode json = ApiJson.MAPPER.valueToTree(reading.label());
    json.remove("results");
    return reading.evidence() == null ? json : json.put("proof", reading.evidence().proofHash());
  }
}
