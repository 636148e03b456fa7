package muster.cli.phone;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import muster.api.secret.Encrypter;
import muster.proof.codec.Encoder;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;

/**
 * What a unit wrote for one version of a submission, so that a retry need write nothing and an edit
 * can replace it.
 *
 * @param xmlTag a keyed hash of the answers, which tells a retry from other answers under the same
 *     id
 * @param files the hash of each file that had come, by its name
 * @param replaced the records that these supersede
 * @param kept the records of earlier versions that still stand
 */
record SubmissionNote(
    String id,
    Original original,
    long xmlTag,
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

  /**
   * A record that was written.
   *
   * @param tag for a {@code set}, a keyed hash of all that its version said of that key
   */
  record Written(
      String kind, String key, Op op, String name, long tag, boolean hasFiles, String id) {
    long position() {
      return RecordId.parse(id).position();
    }

    FormRules.Target target() {
      return new FormRules.Target(kind, key, op);
    }
  }

  /**
   * The note of a new version, with no records yet. It keeps each earlier {@code set} that it does
   * not change. Written again, that would contest what has since replaced or settled it.
   */
  static SubmissionNote after(
      List<SubmissionNote> versions,
      String id,
      Original original,
      long xmlTag,
      Map<String, String> files,
      int facts,
      Map<FormRules.Target, Long> tags) {

    List<Written> replaced = new ArrayList<>();
    if (!versions.isEmpty()) {
      replaced.addAll(versions.getLast().kept);
      replaced.addAll(versions.getLast().records);
    }
    List<Written> kept =
        replaced.stream().filter(old -> Objects.equals(tags.get(old.target()), old.tag)).toList();
    if (kept.size() == facts && kept.size() < replaced.size()) {
      // Only a new record can withdraw those that this version drops.
      FormRules.Target again = kept.getLast().target();
      kept = kept.stream().filter(old -> !old.target().equals(again)).toList();
    }
    replaced.removeAll(kept);
    return new SubmissionNote(id, original, xmlTag, files, replaced, kept, new ArrayList<>());
  }

  /**
   * What a version says of each key that it sets, as a keyed hash. A note never holds a value,
   * since that may be protected.
   */
  static Map<FormRules.Target, Long> tagsOf(
      List<FormRules.Fact> facts,
      Original original,
      long finishedMillis,
      Map<String, String> files,
      Encrypter writer) {
    Map<FormRules.Target, Long> tags = new HashMap<>();
    for (FormRules.Fact fact : facts) {
      if (fact.op() == Op.SET) {
        Encoder said =
            new Encoder()
                .text(original.id)
                .text(fact.kind())
                .text(fact.key())
                .i64(tags.getOrDefault(fact.target(), 0L))
                .i64(original.dated(fact, finishedMillis).timeMillis())
                .text(fact.value());
        fact.files().stream().map(files::get).filter(Objects::nonNull).forEach(said::text);
        tags.put(fact.target(), writer.tag(said));
      }
    }
    return tags;
  }

  /** Notes the next record of this version. */
  void add(FieldRecord record, RecordId written, Map<FormRules.Target, Long> tags) {
    long tag =
        tags.getOrDefault(new FormRules.Target(record.kind(), record.key(), record.op()), 0L);
    records.add(
        new Written(
            record.kind(),
            record.key(),
            record.op(),
            record.details().name(),
            tag,
            !record.details().attachments().isEmpty(),
            written.text()));
  }

  /** Whether this is the same submission, perhaps with more or fewer of its files. */
  boolean agreesWith(long otherXmlTag, Map<String, String> otherFiles) {
    return otherXmlTag == xmlTag
        && otherFiles.entrySet().stream()
            .allMatch(
                file -> files.getOrDefault(file.getKey(), file.getValue()).equals(file.getValue()));
  }

  /** The unit's log just after the records of this version, or those that it keeps. */
  Entry end() {
    RecordId last = RecordId.parse((records.isEmpty() ? kept : records).getLast().id());
    return new Entry(last.unit(), last.position() + 1, last.root());
  }
}
