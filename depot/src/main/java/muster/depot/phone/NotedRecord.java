package muster.depot.phone;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.proof.crypto.Hash;
import muster.proof.log.Attachment;
import muster.proof.log.Details;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import org.jspecify.annotations.Nullable;

/**
 * A phone's record, in brief. It is made from the record as the log has it, so it gives away
 * nothing that encryption hides.
 *
 * @param origin the id of the record that this is a copy of
 * @param valueSha256 null if the value is hidden
 * @param files how many it has
 * @param filesSha256 null if they are hidden
 * @param isRough whether it is known only from a note of release 0.4.0, which lacks some of these
 */
record NotedRecord(
    FormRules.Target target,
    String name,
    long timeMillis,
    String requestId,
    String id,
    @Nullable String origin,
    List<String> supersedes,
    @Nullable String valueSha256,
    int files,
    @Nullable List<String> filesSha256,
    boolean isRough) {
  static NotedRecord of(FieldRecord stored, RecordId id) {
    Details details = stored.details();
    return new NotedRecord(
        new FormRules.Target(stored.kind(), stored.key(), stored.op()),
        details.name(),
        stored.timeMillis(),
        stored.requestId(),
        id.text(),
        details.origin() == null ? null : details.origin().text(),
        stored.supersedes().stream().map(RecordId::text).toList(),
        stored.isProtected() && stored.op() != Op.ADD ? null : hashOf(stored.valueText()),
        details.attachments().size(),
        stored.isProtected() ? null : hashesOf(details.attachments()),
        false);
  }

  static String hashOf(String value) {
    return Hash.of(value.getBytes(UTF_8)).hex();
  }

  static List<String> hashesOf(List<Attachment> files) {
    return files.stream().map(file -> file.hash().hex()).toList();
  }

  long position() {
    return RecordId.parse(id).position();
  }

  boolean supersedes(NotedRecord other) {
    return other.isAmong(namesIn(supersedes.stream()));
  }

  /** Whether it is one of those that {@link #namesIn} has given. */
  boolean isAmong(Set<String> names) {
    return isAmong(id, names) || (origin != null && isAmong(origin, names));
  }

  static boolean isAmong(String id, Set<String> names) {
    return names.contains(id) || names.contains(placeOf(id));
  }

  /**
   * The ids, and the places of the masked ones. A note keeps the id that a record was queued with,
   * which later records list by its masked origin once the unit has encrypted it.
   */
  static Set<String> namesIn(Stream<String> ids) {
    return ids.flatMap(
            id -> RecordId.parse(id).isMasked() ? Stream.of(id, placeOf(id)) : Stream.of(id))
        .collect(Collectors.toSet());
  }

  private static String placeOf(String id) {
    return id.substring(0, id.lastIndexOf('-'));
  }

  /** The unit's log just after it. */
  Entry end() {
    RecordId parsed = RecordId.parse(id);
    return new Entry(parsed.unit(), parsed.position() + 1, parsed.root());
  }

  /** False if even its own content may compare as different. A copy has another key's digest. */
  boolean isComparable() {
    return origin == null && !isRough;
  }

  /** Whether it only shows that its version came. */
  boolean isMark() {
    return target.kind().equals(SubmissionRecords.UNCHANGED);
  }

  /** Among the records of its version, from 1. */
  int index() {
    PhoneRequestId request = PhoneRequestId.parse(requestId);
    return request == null ? 0 : request.index();
  }

  boolean addsNothing() {
    return target.op() == Op.ADD && hashOf("0").equals(valueSha256);
  }

  boolean statesZero() {
    return addsNothing() && statesFact();
  }

  boolean statesFact() {
    return !requestId.endsWith(PhoneRequestId.CARRIER_ENDING);
  }

  /** What the unit was given for this record, if it had that content. */
  FieldRecord having(String value, List<Attachment> attached) {
    return FieldRecord.of(
            target.kind(),
            target.key(),
            target.op(),
            timeMillis,
            requestId,
            supersedes.stream().map(RecordId::parse).toList(),
            value.getBytes(UTF_8),
            new byte[0])
        .with(Details.NONE.withName(name).withAttachments(attached));
  }
}
