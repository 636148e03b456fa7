package muster.cli.phone;

import java.util.List;
import java.util.Map;
import muster.proof.log.Entry;
import muster.proof.log.Op;
import muster.proof.log.RecordId;

/**
 * What a unit wrote for a submission, so that a retry need write nothing and an edit can replace
 * it.
 *
 * @param name the id of the submission, or of the first one in its line of edits
 * @param xmlHash tells a retry from other answers under the same id
 * @param files the hash of each file that had come, by its name
 * @param replaced the records that these supersede
 */
record SubmissionNote(
    String name,
    String xmlHash,
    Map<String, String> files,
    List<Written> replaced,
    List<Written> records) {
  record Written(String kind, String key, Op op, String name, String id) {
    boolean isInSeriesOf(FormRules.Fact fact) {
      return kind.equals(fact.kind()) && key.equals(fact.key()) && op == fact.op();
    }
  }

  /** Whether this is the same submission, perhaps with more or fewer of its files. */
  boolean agreesWith(String otherXmlHash, Map<String, String> otherFiles) {
    return xmlHash.equals(otherXmlHash)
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
