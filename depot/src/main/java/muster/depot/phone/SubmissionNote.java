package muster.depot.phone;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/**
 * What a unit has written for a submission and its edits, so that a retry need write nothing and an
 * edit only what it changes.
 *
 * @param key by which the request ids of its edits name it
 * @param steps in the order of the log
 */
record SubmissionNote(String key, Original original, List<Step> steps) {
  /**
   * The first version, whose id and time all edits keep.
   *
   * @param timeMillis no later than its arrival
   * @param clockMillis as the phone gave it
   * @param isAhead whether that clock was far ahead of the unit's
   */
  record Original(String id, long timeMillis, long clockMillis, boolean isAhead) {
    private static final Duration CLOCK_SLACK = Duration.ofMinutes(10);

    static Original of(String id, long clockMillis, long arrivedMillis) {
      boolean isAhead = clockMillis - arrivedMillis > CLOCK_SLACK.toMillis();
      return new Original(id, Math.min(clockMillis, arrivedMillis), clockMillis, isAhead);
    }

    /** When a fact was first made, by the phone's clock. */
    long madeMillis(FormRules.Fact fact) {
      return fact.time() == null ? clockMillis : Math.min(fact.time().millis(), clockMillis);
    }

    /**
     * A {@code set} keeps a date that is ahead, which passes no limit on age. An amount does not,
     * since a count would never see that it came late.
     */
    long recordMillis(FormRules.Fact fact, Op op) {
      return op == Op.SET ? madeMillis(fact) : Math.min(madeMillis(fact), timeMillis);
    }
  }

  /**
   * What came of one sending of a version.
   *
   * @param number how many edits led to that version
   * @param rules a hash of the form and rules that made all of the version's records, if that is
   *     known
   */
  record Step(
      String version,
      int number,
      int missingFiles,
      @Nullable String rules,
      List<NotedRecord> records) {}

  /** For a sending that was read by those rules. */
  Step nextStep(
      String version,
      int number,
      int missingFiles,
      @Nullable String rules,
      List<NotedRecord> records) {
    Step earlier = lastStepOf(version);
    boolean isByThese = earlier == null ? number >= newest() : Objects.equals(rules, earlier.rules);
    return new Step(version, number, missingFiles, isByThese ? rules : null, records);
  }

  SubmissionNote plus(Step step) {
    return with(Stream.concat(steps.stream(), Stream.of(step)).toList());
  }

  SubmissionNote with(List<Step> others) {
    return new SubmissionNote(key, original, others);
  }

  SubmissionNote with(Original other) {
    return new SubmissionNote(key, other, steps);
  }

  @Nullable Step lastStepOf(String version) {
    return steps.reversed().stream()
        .filter(step -> step.version.equals(version))
        .findFirst()
        .orElse(null);
  }

  boolean hasVersion(int number) {
    return steps.stream().anyMatch(step -> step.number == number);
  }

  /**
   * Whether it has a record of every fact, as an edit needs. A unit that was left only the later
   * records has that once the phone has sent it the first version, and then the newest.
   */
  boolean isWhole() {
    boolean hasFirst = false;
    int newest = 0;
    for (Step step : steps) {
      hasFirst |= step.number == 0;
      newest = Math.max(newest, step.number);
      boolean tellsAll =
          step.records.isEmpty() || (step.number == 0 && step.records.getFirst().index() == 1);
      if (hasFirst && step.number == newest && tellsAll) {
        return true;
      }
    }
    return false;
  }

  /** The number of its newest version, or -1 if it has none. */
  int newest() {
    return steps.stream().mapToInt(Step::number).max().orElse(-1);
  }

  /** What the versions with numbers in this range wrote. */
  List<NotedRecord> writtenBy(int first, int last) {
    return steps.stream()
        .filter(step -> step.number >= first && step.number <= last)
        .flatMap(step -> step.records.stream())
        .toList();
  }

  /** The records that make up a version: its own, and the earlier ones that it left alone. */
  List<NotedRecord> standing(int number) {
    return standing(number, _ -> false);
  }

  /** The same, with those that only a denied record supersedes, since they still count. */
  List<NotedRecord> standing(int number, LongPredicate isDenied) {
    List<NotedRecord> all = writtenBy(0, number);
    Set<String> ended =
        NotedRecord.namesIn(
            all.stream()
                .filter(
                    record -> !record.supersedes().isEmpty() && !isDenied.test(record.position()))
                .flatMap(record -> record.supersedes().stream()));
    return all.stream().filter(record -> !record.isAmong(ended)).toList();
  }
}
