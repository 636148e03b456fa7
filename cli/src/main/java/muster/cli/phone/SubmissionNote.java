package muster.cli.phone;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;

/**
 * What a unit wrote for one version of a submission, so that a retry need write nothing and an edit
 * can replace it.
 *
 * @param xmlHash the hash of the answers, or its start, which tells a retry from other answers
 *     under the same id
 * @param files the hash of each file that had come, by its name
 * @param replaced the records that these supersede
 * @param kept the records of earlier versions that still stand
 */
record SubmissionNote(
    String id,
    Original original,
    String xmlHash,
    Map<String, String> files,
    List<Written> replaced,
    List<Written> kept,
    List<Written> records) {
  /**
   * The first version, whose id and time all edits keep.
   *
   * @param timeMillis no later than its arrival
   * @param clockMillis as the phone gave it
   */
  record Original(String id, long timeMillis, long clockMillis) {
    /** When a fact of a version that was finished then was first made, by the phone's clock. */
    long clockOf(FormRules.Fact fact, long finishedMillis) {
      return fact.timeMillis() < finishedMillis
          ? Math.min(fact.timeMillis(), clockMillis)
          : clockMillis;
    }

    /** That fact, with the time of its record. */
    FormRules.Fact dated(FormRules.Fact fact, long finishedMillis) {
      return fact.at(Math.min(clockOf(fact, finishedMillis), timeMillis));
    }
  }

  /** Only a plain {@code set} with no files has its value here. */
  record Written(
      String kind,
      String key,
      Op op,
      String name,
      long timeMillis,
      String value,
      String requestId,
      String id) {
    /** In place of a protected value. It is no JSON, so it equals none. */
    private static final String HIDDEN = "?";

    static Written of(FieldRecord record, RecordId id, boolean hidden) {
      return new Written(
          record.kind(),
          record.key(),
          record.op(),
          record.details().name(),
          record.timeMillis(),
          record.op() == Op.SET && record.details().attachments().isEmpty()
              ? (hidden ? HIDDEN : record.valueText())
              : "",
          record.requestId(),
          id.text());
    }

    FormRules.Target target() {
      return new FormRules.Target(kind, key, op);
    }

    FormRules.Fact fact() {
      return new FormRules.Fact(kind, key, op, "", timeMillis, value, List.of());
    }
  }

  /** The note of a new version, with no records yet. */
  static SubmissionNote after(
      List<SubmissionNote> versions,
      String id,
      Original given,
      String xmlHash,
      Map<String, String> files,
      List<FormRules.Fact> facts) {
    Original original = versions.isEmpty() ? given : versions.getFirst().original;
    List<Written> replaced = new ArrayList<>();
    if (!versions.isEmpty()) {
      replaced.addAll(versions.getLast().kept);
      replaced.addAll(versions.getLast().records);
    }
    List<Written> kept =
        unchanged(
            facts.stream().map(fact -> original.dated(fact, given.clockMillis)).toList(),
            replaced,
            !versions.isEmpty() && versions.getLast().id.equals(id));
    replaced.removeAll(kept);
    return new SubmissionNote(id, original, xmlHash, files, replaced, kept, new ArrayList<>());
  }

  /**
   * The earlier {@code set} records that a new version leaves as they are. Written again, they
   * would contest what has since replaced or settled them.
   */
  private static List<Written> unchanged(
      List<FormRules.Fact> facts, List<Written> earlier, boolean sameAnswers) {
    Map<FormRules.Target, List<FormRules.Fact>> byTarget =
        facts.stream().collect(Collectors.groupingBy(FormRules.Fact::target));
    List<Written> same = new ArrayList<>();
    earlier.stream()
        .filter(old -> old.op() == Op.SET)
        .collect(Collectors.groupingBy(Written::target))
        .forEach((target, old) -> {
          if (old.stream().map(Written::fact).toList().equals(byTarget.get(target))
              || (sameAnswers && old.stream().allMatch(one -> one.value.equals(Written.HIDDEN)))) {
            same.addAll(old);
          }
        });
    // Each version needs a record, by which the log shows that it was written.
    return same.size() == facts.size() ? List.of() : same;
  }

  /** Whether this is the same submission, perhaps with more or fewer of its files. */
  boolean agreesWith(String otherXmlHash, Map<String, String> otherFiles) {
    return otherXmlHash.startsWith(xmlHash)
        && otherFiles.entrySet().stream()
            .allMatch(
                file -> files.getOrDefault(file.getKey(), file.getValue()).equals(file.getValue()));
  }

  /** The unit's log just after these records. */
  Entry end() {
    RecordId last = RecordId.parse(records.getLast().id());
    return new Entry(last.unit(), last.position() + 1, last.root());
  }
}
