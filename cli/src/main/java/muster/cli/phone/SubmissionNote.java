package muster.cli.phone;

import java.util.List;
import java.util.Map;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;

/**
 * What a unit wrote for one version of a submission, so that a retry need write nothing and an edit
 * can replace it.
 *
 * @param xmlHash tells a retry from other answers under the same id
 * @param files the hash of each file that had come, by its name
 * @param replaced the records that these supersede
 * @param records its own, and then any reports of others that it restated
 */
record SubmissionNote(
    String id,
    Original original,
    String xmlHash,
    Map<String, String> files,
    List<Written> replaced,
    List<Written> records) {
  /**
   * The first version, whose id and time all edits keep.
   *
   * @param clockAhead whether it was dated well after it arrived, so that its true time is unknown
   */
  record Original(String id, long timeMillis, boolean clockAhead) {}

  /** Only a {@code set} has its value here. */
  record Written(
      String kind,
      String key,
      Op op,
      String name,
      long timeMillis,
      String value,
      String requestId,
      String id) {
    static final String DISPUTE = "/dispute";

    static Written of(FieldRecord record, RecordId id) {
      return new Written(
          record.kind(),
          record.key(),
          record.op(),
          record.details().name(),
          record.timeMillis(),
          record.op() == Op.SET ? record.valueText() : "",
          record.requestId(),
          id.text());
    }

    FormRules.Target target() {
      return new FormRules.Target(kind, key, op);
    }

    /** Whether this is a copy of a report, dated so as to put its key in doubt. */
    boolean isDispute() {
      return name.endsWith(DISPUTE);
    }

    boolean isOf(Original original) {
      return (name + "/").startsWith(original.id + "/");
    }
  }

  /** Whether this is the same submission, perhaps with more or fewer of its files. */
  boolean agreesWith(String otherXmlHash, Map<String, String> otherFiles) {
    return xmlHash.equals(otherXmlHash)
        && otherFiles.entrySet().stream()
            .allMatch(
                file -> files.getOrDefault(file.getKey(), file.getValue()).equals(file.getValue()));
  }

  List<Written> ownRecords() {
    return records.stream().filter(record -> record.isOf(original)).toList();
  }

  /** The unit's log just after these records. */
  Entry end() {
    RecordId last = RecordId.parse(records.getLast().id());
    return new Entry(last.unit(), last.position() + 1, last.root());
  }
}
