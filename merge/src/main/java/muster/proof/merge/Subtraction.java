package muster.proof.merge;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/**
 * What a decision took from a sum. Its request id makes a second one a repeat, but {@link OldTakes}
 * have none.
 *
 * @param decisionId the request id of the decision, and a colon
 * @param old whether Muster 0.2 wrote it
 */
public record Subtraction(long unit, String decisionId, boolean old) {
  private static final Pattern DECISION = Pattern.compile("take:[0-9a-f]{16,}+:");

  /** Null if the record is none. {@code oldTakeId} is what {@link OldTakes#next} gave for it. */
  public static @Nullable Subtraction of(
      long unit, Op op, String requestId, @Nullable String oldTakeId) {
    String id = oldTakeId == null ? requestId : oldTakeId;
    if (op != Op.ADD || !id.startsWith("take:")) {
      return null;
    }
    Matcher decision = DECISION.matcher(id);
    return decision.lookingAt() ? new Subtraction(unit, decision.group(), oldTakeId != null) : null;
  }

  /** Of the counted records of one sum, those that a ref of 0.2 has taken more than once. */
  public static <T> List<T> doubledAmong(Map<T, Subtraction> counted) {
    return counted.entrySet().stream()
        .collect(Collectors.groupingBy(one -> one.getValue().ref()))
        .values()
        .stream()
        .filter(same -> same.size() > 1 && same.stream().anyMatch(one -> one.getValue().old))
        .flatMap(Collection::stream)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** The same for all that one unit takes under one ref. */
  public String ref() {
    return unit + " " + decisionId;
  }
}
