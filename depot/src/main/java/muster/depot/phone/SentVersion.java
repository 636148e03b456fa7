package muster.depot.phone;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import muster.proof.log.Attachment;
import org.jspecify.annotations.Nullable;

/**
 * A version of a submission, as a phone has just sent it.
 *
 * @param note what the unit has written for that submission so far
 * @param number how many edits led to this version
 * @param keptNumber that of the newest version which stands under an earlier key of the unit, or -1
 * @param files those that have come, by the names that the phone gave them
 */
record SentVersion(
    Form form, SubmissionNote note, int number, int keptNumber, Map<String, Attachment> files) {
  /**
   * A filled form, read by its rules.
   *
   * @param editOf the id of the version that it replaces, or nothing
   * @param finishedMillis by the phone's clock, if the form notes that
   */
  record Form(
      String phone,
      String id,
      String editOf,
      String rules,
      @Nullable Long finishedMillis,
      long arrivedMillis,
      List<FormRules.Fact> facts) {
    /** The latest time that it shows by the phone's clock, or else its arrival. */
    long clockMillis() {
      return finishedMillis != null
          ? finishedMillis
          : facts.stream()
              .map(FormRules.Fact::time)
              .filter(Objects::nonNull)
              .mapToLong(FormRules.AnsweredTime::millis)
              .reduce(arrivedMillis, Math::max);
    }

    SubmissionNote.Original asOriginal() {
      return SubmissionNote.Original.of(id, clockMillis(), arrivedMillis);
    }

    List<String> fileNames() {
      return facts.stream().flatMap(fact -> fact.files().stream()).distinct().toList();
    }
  }

  /** How it was last sent, if this is a retry. */
  SubmissionNote.@Nullable Step earlier() {
    return note.lastStepOf(form.id);
  }

  /** Whether an edit has replaced it. */
  boolean isPast() {
    return number < Math.max(note.newest(), keptNumber);
  }

  int missingFiles() {
    return form.fileNames().size() - files.size();
  }

  List<Attachment> filesOf(FormRules.Fact fact) {
    return fact.files().stream().map(files::get).filter(Objects::nonNull).distinct().toList();
  }
}
